package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"time"

	"quillmesh.dev/quillmesh/internal/wire"
)

// refusedPause follows a failure that dialling again soon will not mend.
const refusedPause = time.Second

// dial makes one connection, and serves it until it ends. limit is for the handshake.
func (l *link) dial(addr string, p purpose, number uint64, limit time.Duration) {
	m := l.mesh
	ctx, cancel := context.WithTimeout(m.ctx, limit)
	defer cancel()
	began := m.now()
	s, err := m.connect(ctx, l.name, addr)
	c := l.connected(s, p, number, began, err)
	if c == nil {
		return
	}
	keep := context.AfterFunc(ctx, func() { s.Close() })
	h, in, err := readHello(s)
	if keep(); err == nil && l.answered(c, h) {
		err = c.readAll(in)
	}
	l.ended(c, err)
}

// connect returns a socket whose other end, with TLS, has proved its name.
func (m *Mesh) connect(ctx context.Context, name, addr string) (socket, error) {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		useReno(socket)
		return nil
	}}
	tcp, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil || m.config.TLS == nil {
		return socket{tcp, tcp}, err
	}
	secure := tls.Client(tcp, m.config.TLS)
	s := socket{secure, tcp}
	if err = secure.HandshakeContext(ctx); err == nil {
		err = s.proves(name)
	}
	if err != nil {
		tcp.Close()
	}
	return s, err
}

// connected returns nil if the attempt is over.
func (l *link) connected(s socket, p purpose, number uint64, began time.Duration, err error) *conn {
	l.mesh.mu.Lock()
	defer l.mesh.mu.Unlock()
	writtenOff := p == forBulk && number != l.dialGeneration
	switch {
	case writtenOff && err != nil:
		return nil
	case p == forBulk && !writtenOff:
		l.dialling--
	case p == forRedundant:
		l.redundantConns.dialling--
		l.mesh.redundantDials--
	}
	if err != nil {
		if _, bad := errors.AsType[*tls.CertificateVerificationError](err); bad || errors.Is(err, errImpostor) {
			l.refuse(err)
		}
		l.dialFailed(p)
		return nil
	}
	if l.removed || writtenOff && len(l.bulkConns) >= maxBulkConns {
		s.Close()
		return nil
	}
	if p == forControl && l.mesh.config.TLS != nil {
		l.policy.Expect(began, l.mesh.now())
	}
	c := l.newConn(s, p, true, number)
	l.attach(c)
	return c
}

// answered reports whether the other end's hello is acceptable.
func (l *link) answered(c *conn, h hello) bool {
	l.mesh.mu.Lock()
	defer l.mesh.mu.Unlock()
	if err := l.mesh.checkAnswer(h, l.name); err != nil {
		l.refuse(err)
		return false
	}
	if err := l.checkNamesake(h); err != nil {
		l.mesh.complain(c.socket.RemoteAddr(), err) // The next dial need not wait, since the earlier process may just have ended.
		return false
	}
	c.greet(h)
	switch c.purpose {
	case forControl:
		l.review()
	case forBulk:
		l.dialsFail, c.stalled = false, c.stalled && c.inFlight > 0
		l.dispatch(l.mesh.now())
	}
	return true
}

func (c *conn) greet(h hello) {
	c.Greet(h.started, c.link.mesh.now())
	c.link.dropOldCopies(h.started)
	if c.link.refusal != nil {
		c.link.refusal = nil
		nudge(c.link.mesh.changed)
	}
}

// refuse records a failure that dialling again will not mend.
func (l *link) refuse(err error) {
	l.refusal = err
	l.policy.DialAt(l.mesh.now() + refusedPause)
	nudge(l.mesh.changed)
}

func (l *link) ended(c *conn, err error) {
	m := l.mesh
	if errors.Is(err, errBadFrame) || errors.Is(err, wire.ErrMalformed) {
		m.config.Log.Warn("closed a connection", "peer", l.name, "error", err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	suspected := c.stalled // and counted as a failure then
	l.drop(c)
	if c.purpose == forControl {
		l.review()
	} else if !c.Greeted() && !suspected {
		l.dialFailed(c.purpose)
	}
}

func (l *link) dialFailed(p purpose) {
	switch now := l.mesh.now(); p {
	case forBulk:
		l.bulkConnFailed(now)
	case forRedundant:
		l.redundantConns.nextDialAt = now + refusedPause
	}
}
