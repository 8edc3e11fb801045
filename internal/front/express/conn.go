package express

import (
	"bytes"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"time"
)

// restWithin is how long the rest of a request may take, once it has begun. A slower one is net/http's to time.
const restWithin = 250 * time.Millisecond

var (
	longAgo     = time.Unix(1, 0)
	errStopping = errors.New("the server is stopping")
)

// conn is a connection in the lane.
type conn struct {
	server *Server
	socket net.Conn
	secure *tls.ConnectionState
	remote string

	unread   []byte
	extended time.Time // when the idle deadline was last set; zero if another is in force
	request  request
	answer   answer
	out      bytes.Buffer
}

// serve begins with the answer to the request that net/http read.
func (c *conn) serve() {
	defer c.server.forget(c)
	defer c.survive()
	for {
		err := c.write()
		if err == nil {
			err = c.read()
		}
		if err == errUnusual {
			c.giveBack()
			return
		} else if err != nil {
			c.socket.Close()
			return
		}
		c.request.TLS, c.request.RemoteAddr = c.secure, c.remote
		c.server.handler.ServeHTTP(&c.answer, &c.request.Request)
		c.unread = c.unread[:copy(c.unread, c.unread[c.request.size:])]
	}
}

// survive does what net/http does about a handler's panic.
func (c *conn) survive() {
	if why := recover(); why != nil {
		c.socket.Close()
		if why != http.ErrAbortHandler {
			slog.Error("a handler panicked", "why", why, "stack", string(debug.Stack()))
		}
	}
}

func (c *conn) write() error {
	now := time.Now()
	if idle := c.server.idleTimeout; now.Sub(c.extended) > idle/8 {
		c.socket.SetDeadline(now.Add(idle))
		c.extended = now
	}
	c.out.Reset()
	c.answer.moveTo(&c.out, now)
	_, err := c.socket.Write(c.out.Bytes())
	if c.out.Cap() > maxBody { // A rare answer quotes a long passage, and an idle connection must not keep the room for that.
		c.out, c.answer.body = bytes.Buffer{}, nil
	}
	return err
}

// read waits until unread begins with a whole request.
func (c *conn) read() error {
	for begun := false; ; {
		if rest := bytes.TrimLeft(c.unread, "\r\n"); len(rest) < len(c.unread) { // net/http too allows this after a POST
			c.unread = c.unread[:copy(c.unread, rest)]
		}
		err := c.request.parse(c.unread)
		if err == nil && !c.server.takes(c.request.URL.Path) {
			return errUnusual
		} else if err != errIncomplete {
			return err
		}
		if len(c.unread) > 0 && !begun {
			begun, c.extended = true, time.Time{}
			c.socket.SetReadDeadline(time.Now().Add(restWithin))
		}
		if err := c.fill(); begun && errors.Is(err, os.ErrDeadlineExceeded) {
			return errUnusual
		} else if err != nil {
			return err
		}
	}
}

func (c *conn) fill() error {
	if c.server.stopping.Load() { // Asked after setting any deadline, which might undo Shutdown's.
		return errStopping
	}
	c.unread = slices.Grow(c.unread, 512)
	n, err := c.socket.Read(c.unread[len(c.unread):cap(c.unread)])
	c.unread = c.unread[:len(c.unread)+n]
	if n > 0 {
		return nil
	}
	return err
}
