// Package eager lets a connection's writes return at once for a while, whatever its reader does,
// so that one goroutine can write to many. It lies below TLS and HTTP, which need not know.
package eager

import (
	"net"
	"net/http"
	"sync"
	"syscall"
)

// Listen makes a listener's TCP connections Conns.
func Listen(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok && canHurry {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &Conn{Conn: tcp, tcp: tcp, raw: raw}, nil
		}
	}
	return conn, err
}

// Conn is an ordinary connection, except during Hurry.
type Conn struct {
	net.Conn
	tcp *net.TCPConn
	raw syscall.RawConn

	mu      sync.Mutex
	hurried bool
	kept    []byte // what the kernel had no room for
	failure error
}

// address carries a Conn up through the layers that wrap it, which all pass on its address.
type address struct {
	net.Addr
	conn *Conn
}

func (c *Conn) LocalAddr() net.Addr { return address{c.Conn.LocalAddr(), c} }

// CloseWrite lets net/http see a refusal delivered before it hangs up.
func (c *Conn) CloseWrite() error { return c.tcp.CloseWrite() }

// Under returns the Conn that a request has to itself, or nil.
func Under(r *http.Request) *Conn {
	if a, ok := r.Context().Value(http.LocalAddrContextKey).(address); ok && r.ProtoMajor == 1 {
		return a.conn
	}
	return nil
}

// Hurry calls f, during which no Write blocks: what cannot be sent is kept. Afterwards it waits to send that.
// Whoever writes must stop once KeepsUp is false, for nothing else bounds what is kept.
func (c *Conn) Hurry(f func()) error {
	c.mu.Lock()
	c.hurried = true
	c.mu.Unlock()
	f()
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.kept) > 0 && c.failure == nil {
		_, c.failure = c.Conn.Write(c.kept)
	}
	c.hurried, c.kept = false, nil
	return c.failure
}

// KeepsUp reports whether all that was written has been sent. Call it only during Hurry.
func (c *Conn) KeepsUp() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.kept) == 0
}

func (c *Conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	sent := 0
	switch {
	case c.failure != nil:
	case !c.hurried:
		return c.Conn.Write(b)
	case len(c.kept) == 0:
		sent, c.failure = writeNow(c.raw, b)
	}
	if c.failure != nil {
		return 0, c.failure // The stream has a hole, so nothing may follow.
	}
	c.kept = append(c.kept, b[sent:]...)
	return len(b), nil
}
