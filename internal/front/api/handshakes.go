package api

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
)

// maxHello is four times a browser's. A hello stays in memory, parsed, while it waits for its turn.
const maxHello = 8 << 10

var errLongHello = errors.New("the TLS hello is too long")

// TakeTurns keeps clients' TLS handshakes to a quarter of the cores. When a site fails or returns, thousands
// of clients dial at once, and the replicas and links that they are waiting for would queue behind them.
//
// A turn lasts from the client's hello to the node's answer. That is all computing, so a slow client cannot hold one.
func TakeTurns(listener net.Listener, config *tls.Config) (net.Listener, *tls.Config) {
	config = config.Clone()
	// The larger curves cost a node milliseconds, and a stranger who replays one hello nothing.
	config.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if c, ok := hello.Conn.(*turnTaker); ok {
			return nil, c.await()
		}
		return nil, nil
	}
	return &turnstile{listener, make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))}, config
}

type turnstile struct {
	net.Listener
	turns chan struct{}
}

func (t *turnstile) Accept() (net.Conn, error) {
	conn, err := t.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &turnTaker{Conn: conn, turns: t.turns}
	c.life, c.end = context.WithCancel(context.Background())
	return c, nil
}

// turnTaker gives up its turn at anything that could block, and when it is closed.
type turnTaker struct {
	net.Conn
	turns   chan struct{}
	hasTurn atomic.Bool
	hello   int // the bytes read until greeted
	greeted bool
	life    context.Context
	end     context.CancelFunc
}

// await ends when the connection is closed, so the bound on connections also bounds the queue.
func (c *turnTaker) await() error {
	c.greeted = true
	select {
	case c.turns <- struct{}{}:
		c.hasTurn.Store(true)
	case <-c.life.Done():
	}
	if c.life.Err() != nil {
		c.yield()
		return net.ErrClosed
	}
	return nil
}

func (c *turnTaker) yield() {
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		<-c.turns
	}
}

func (c *turnTaker) Read(b []byte) (int, error) {
	c.yield()
	n, err := c.Conn.Read(b)
	if !c.greeted {
		if c.hello += n; c.hello > maxHello {
			return 0, errLongHello
		}
	}
	return n, err
}

func (c *turnTaker) Write(b []byte) (int, error) { c.yield(); return c.Conn.Write(b) }
func (c *turnTaker) Close() error                { c.end(); c.yield(); return c.Conn.Close() }
