package api

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync/atomic"
)

// TakeTurns keeps clients' TLS handshakes to a quarter of the cores. When a site fails or returns, thousands
// of clients dial at once, and the replicas and links that they are waiting for would queue behind them.
//
// A turn lasts from the client's hello to the node's answer. That is all computing, so a slow client cannot hold one.
func TakeTurns(listener net.Listener, config *tls.Config) (net.Listener, *tls.Config) {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if c, ok := hello.Conn.(*turnTaker); ok {
			c.turns <- struct{}{}
			c.hasTurn.Store(true)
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
	return &turnTaker{Conn: conn, turns: t.turns}, nil
}

// turnTaker gives up its turn at anything that could block, and when it is closed.
type turnTaker struct {
	net.Conn
	turns   chan struct{}
	hasTurn atomic.Bool
}

func (c *turnTaker) yield() {
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		<-c.turns
	}
}

func (c *turnTaker) Read(b []byte) (int, error)  { c.yield(); return c.Conn.Read(b) }
func (c *turnTaker) Write(b []byte) (int, error) { c.yield(); return c.Conn.Write(b) }
func (c *turnTaker) Close() error                { c.yield(); return c.Conn.Close() }
