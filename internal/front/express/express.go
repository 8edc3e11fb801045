// Package express serves runs of small POSTs on an HTTP/1.1 connection, for less than net/http asks.
//
// net/http starts and stops a goroutine and moves three timers for every request, which is most of
// what an edit costs. Once it has served one small POST on a connection, this package takes the
// connection over, and calls the same handler for each that follows. At the first request that is
// anything but plain, it gives the connection back unread. So it refuses nothing by itself.
package express

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Server is an http.Server with an express lane.
type Server struct {
	*http.Server
	handler     http.Handler
	takes       func(path string) bool
	idleTimeout time.Duration

	returns  returns
	stopping atomic.Bool
	running  sync.WaitGroup

	mu    sync.Mutex
	conns map[*conn]struct{}
}

// New adds the lane to a server that has an IdleTimeout. For the paths that it takes, the handler
// must give a short answer with a body, must not keep the request, and is not told when a client hangs up.
func New(server *http.Server, takes func(path string) bool) *Server {
	s := &Server{Server: server, handler: server.Handler, takes: takes, idleTimeout: server.IdleTimeout, conns: map[*conn]struct{}{}}
	s.returns = returns{conns: make(chan net.Conn), closed: make(chan struct{})}
	server.Handler = http.HandlerFunc(s.serveFirst)
	return s
}

// serveFirst sees every request that net/http has read.
func (s *Server) serveFirst(w http.ResponseWriter, r *http.Request) {
	if !s.suits(r) {
		s.handler.ServeHTTP(w, r)
		return
	}
	c := &conn{server: s, secure: r.TLS, remote: r.RemoteAddr, answer: answer{header: http.Header{}, under: w}}
	s.handler.ServeHTTP(&c.answer, r)
	if _, err := io.Copy(io.Discard, r.Body); err != nil || !s.takeOver(c, w) {
		c.answer.copyTo(w)
		return
	}
	go c.serve()
}

func (s *Server) suits(r *http.Request) bool {
	return r.Method == http.MethodPost && r.Proto == "HTTP/1.1" && !r.Close && r.Header["Expect"] == nil &&
		0 < r.ContentLength && r.ContentLength <= maxBody && s.takes(r.URL.Path)
}

func (s *Server) takeOver(c *conn, w http.ResponseWriter) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopping.Load() {
		return false
	}
	socket, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return false
	}
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	c.socket, c.answer.under, c.unread = socket, nil, append(make([]byte, 0, 1024), early...)
	if r, again := socket.(interface{ unwrap() *returned }); again {
		c.socket, c.unread = r.unwrap().Conn, append(c.unread, r.unwrap().unread...)
	}
	s.conns[c] = struct{}{}
	s.running.Add(1)
	return true
}

func (s *Server) forget(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
	s.running.Done()
}

// stop takes over no more connections, and does something to those that it has.
func (s *Server) stop(each func(net.Conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopping.Store(true)
	for c := range s.conns {
		each(c.socket)
	}
}

// Shutdown closes the idle connections, and waits for the others' answers.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stop(func(socket net.Conn) { socket.SetReadDeadline(longAgo) })
	err := s.Server.Shutdown(ctx)
	done := make(chan struct{})
	go func() { s.running.Wait(); close(done) }()
	select {
	case <-done:
		return err
	case <-ctx.Done():
		return errors.Join(err, ctx.Err())
	}
}

// Close closes every connection.
func (s *Server) Close() error {
	s.stop(func(socket net.Conn) { socket.Close() })
	return s.Server.Close()
}
