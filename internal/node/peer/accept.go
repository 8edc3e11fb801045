package peer

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxArrivals is above the bulk connections of 48 nodes at once.
	maxArrivals = 2048
	// maxConns bounds the connections of one link.
	maxConns = 8 * maxBulkConns
)

// arrivals holds the connections that have not yet said who they are. When it is full the oldest
// goes, so that strangers who hold the port open cannot keep out a peer, which is quick.
type arrivals struct {
	mu       sync.Mutex
	waiting  list.List
	loggedAt atomic.Int64
}

func (a *arrivals) add(tcp net.Conn) (remove func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waiting.Len() == maxArrivals {
		a.waiting.Remove(a.waiting.Front()).(net.Conn).Close()
	}
	place := a.waiting.PushBack(tcp)
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.waiting.Remove(place)
	}
}

func (m *Mesh) acceptAll() {
	if listener, ok := m.config.Listener.(syscall.Conn); ok {
		if socket, err := listener.SyscallConn(); err == nil {
			useReno(socket) // and so do the connections that it accepts
		}
	}
	for {
		tcp, err := m.config.Listener.Accept()
		if err == nil {
			m.running.Go(func() { m.accept(tcp) })
		} else if errors.Is(err, net.ErrClosed) || m.ctx.Err() != nil {
			return
		} else {
			m.complain(m.config.Listener.Addr(), err)
			time.Sleep(tick) // probably out of file descriptors
		}
	}
}

func (m *Mesh) accept(tcp net.Conn) {
	s, h, in, err := m.identify(tcp)
	if err == nil && h.purpose == forStream {
		err = m.acceptStream(s, h, in)
	} else if err == nil {
		err = m.acceptConn(s, h, in)
	}
	if err != nil {
		tcp.Close()
		m.complain(tcp.RemoteAddr(), err)
	}
}

// identify reads a hello and checks it. Only a node that has proved its name is told why it is refused.
func (m *Mesh) identify(tcp net.Conn) (s socket, h hello, in *unframer, err error) {
	defer m.arrivals.add(tcp)()
	ctx, cancel := context.WithTimeout(m.ctx, patientDial)
	defer cancel()
	defer context.AfterFunc(ctx, func() { tcp.Close() })()

	s = socket{tcp, tcp}
	if m.config.TLS != nil {
		s.Conn = tls.Server(tcp, m.config.TLS)
	}
	if h, in, err = readHello(s); err != nil {
		return s, h, nil, err
	}
	if err = s.proves(h.from); err != nil {
		return s, h, nil, err
	}
	if err = m.agree(h); err != nil {
		m.noteMismatch(h.from, err)
		s.Write(m.hello(h.from, h.purpose, h.number).encode(new(framer)))
		io.CopyN(io.Discard, s, maxQueued) // closing first could reset the connection, and lose the answer
	}
	return s, h, in, err
}

func (m *Mesh) noteMismatch(name string, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, mismatch := errors.AsType[*MismatchError](err); mismatch && m.links[name] != nil && !m.links[name].policy.Direct() {
		m.links[name].refuse(err)
	}
}

// acceptConn serves a control, bulk or redundant connection until it ends.
func (m *Mesh) acceptConn(s socket, h hello, in *unframer) error {
	m.mu.Lock()
	l := m.admit(h.from)
	if l == nil || len(l.controlConns())+len(l.bulkConns)+len(l.redundantConns.theirs) >= maxConns {
		m.mu.Unlock()
		return fmt.Errorf("%s is not a peer of this node, or has too many connections", h.from)
	}
	if err := l.checkNamesake(h); err != nil {
		m.mu.Unlock()
		return err
	}
	c := l.newConn(s, h.purpose, false, h.number)
	c.greet(h)
	l.attach(c)
	m.mu.Unlock()
	l.ended(c, c.readAll(in))
	return nil
}

// complain logs once a second at most, and not about attempts that were merely given up.
func (m *Mesh) complain(from net.Addr, err error) {
	if errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) {
		return
	}
	if now := time.Now().Unix(); m.arrivals.loggedAt.Swap(now) != now {
		m.config.Log.Warn("refused a connection to the peer port", "from", from.String(), "error", err)
	}
}
