package express

import (
	"crypto/tls"
	"net"
	"sync"
	"time"
)

// giveBack has net/http accept the connection as if it were new.
func (c *conn) giveBack() {
	s := c.server
	s.returns.serving.Do(func() { go s.Serve(&s.returns) })
	c.socket.SetDeadline(time.Time{})
	r := &returned{c.socket, c.unread}
	var socket net.Conn = r
	if c.secure != nil {
		socket = returnedSecure{r, c.secure}
	}
	select {
	case s.returns.conns <- socket:
	case <-s.returns.closed:
		socket.Close()
	}
}

// returns is the listener on which connections go back.
type returns struct {
	conns            chan net.Conn
	closed           chan struct{}
	serving, closing sync.Once
}

func (r *returns) Accept() (net.Conn, error) {
	select {
	case c := <-r.conns:
		return c, nil
	case <-r.closed:
		return nil, net.ErrClosed
	}
}

func (r *returns) Close() error {
	r.closing.Do(func() { close(r.closed) })
	return nil
}

func (r *returns) Addr() net.Addr { return &net.TCPAddr{} }

// returned is a connection, and what was read from it but not served.
type returned struct {
	net.Conn
	unread []byte
}

func (r *returned) unwrap() *returned { return r }

func (r *returned) Read(b []byte) (int, error) {
	if len(r.unread) == 0 {
		return r.Conn.Read(b)
	}
	n := copy(b, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// CloseWrite lets net/http see a refusal delivered before it hangs up on a client that is still sending.
func (r *returned) CloseWrite() error {
	if c, ok := r.Conn.(interface{ CloseWrite() error }); ok {
		return c.CloseWrite()
	}
	return nil
}

// returnedSecure tells net/http that its requests came over TLS.
type returnedSecure struct {
	*returned
	state *tls.ConnectionState
}

func (r returnedSecure) ConnectionState() tls.ConnectionState { return *r.state }
