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

// Attempts overlap, because a SYN or a hello sent into a cut is not repeated soon enough.
// Most are given up quickly, and one at a time waits long enough for a very slow link.
const (
	dialEvery    = 250 * time.Millisecond
	quickDial    = 2 * time.Second
	patientDial  = 8 * time.Second
	refusedPause = time.Second
	// dialsPerSecond is shared by all of a node's links, or handshakes could starve a busy machine.
	// It is enough to dial a whole site of 16 nodes at the full rate.
	dialsPerSecond = 64
	// Links that have never worked get less. When many nodes start together, haste only makes
	// handshakes time out; and a node that starts later, or knew this one before, dials promptly.
	firstDialsPerSecond = 16
)

// redial is a link's timer for new trunks.
type redial struct {
	attempts    uint64
	nextAt      time.Duration
	nextPatient time.Duration
}

func (l *link) dialIfDue(now time.Duration) {
	if l.sound || l.addr == "" || now < l.nextAt {
		return
	}
	budget := time.Duration(dialsPerSecond)
	if l.directAt == 0 {
		budget = firstDialsPerSecond
	}
	pause := max(dialEvery, time.Duration(l.mesh.cut)*time.Second/budget)
	limit := max(quickDial, 3*pause)
	if now >= l.nextPatient {
		limit, l.nextPatient = patientDial, now+patientDial
	}
	l.attempts++
	l.nextAt = now + pause - tick/2
	addr, number := l.addr, l.attempts
	l.mesh.running.Go(func() { l.dial(addr, forTrunk, number, limit) })
}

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
	writtenOff := p == forLane && number != l.spell
	switch {
	case writtenOff && err != nil:
		return nil
	case p == forLane && !writtenOff:
		l.dialling--
	case p == forStrand:
		l.strands.dialling--
		l.mesh.strandDials--
	}
	if err != nil {
		if _, bad := errors.AsType[*tls.CertificateVerificationError](err); bad || errors.Is(err, errImpostor) {
			l.refuse(err)
		}
		l.dialFailed(p)
		return nil
	}
	if l.removed || writtenOff && len(l.lanes) >= maxLanes {
		s.Close()
		return nil
	}
	if p == forTrunk && l.mesh.config.TLS != nil {
		l.expectTrunk(began, l.mesh.now())
	}
	c := l.newConn(s, p, true, number)
	l.attach(c)
	return c
}

// expectTrunk puts off the next dial: bytes have gone both ways, so this one will do, unless they were slow.
func (l *link) expectTrunk(began, now time.Duration) {
	l.nextAt = max(l.nextAt, min(now+suspectAfter, began+quickDial))
}

// answered reports whether the other end's hello is acceptable.
func (l *link) answered(c *conn, h hello) bool {
	l.mesh.mu.Lock()
	defer l.mesh.mu.Unlock()
	if err := l.mesh.checkAnswer(h, l.name); err != nil {
		l.refuse(err)
		return false
	}
	c.greet(h)
	c.heardBack = true
	switch c.purpose {
	case forTrunk:
		c.roundTrip.Store(int64(l.mesh.now() - c.opened))
		l.review()
	case forLane:
		l.dialsFail, c.stalled = false, c.stalled && c.inFlight > 0
		l.dispatch(l.mesh.now())
	}
	return true
}

func (c *conn) greet(h hello) {
	c.greeted, c.peerBorn = true, h.born
	c.noteFrame()
	if c.link.refusal != nil {
		c.link.refusal = nil
		nudge(c.link.mesh.changed)
	}
}

// refuse records a failure that dialling again will not mend.
func (l *link) refuse(err error) {
	l.refusal, l.nextAt = err, l.mesh.now()+refusedPause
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
	if c.purpose == forTrunk {
		l.review()
	} else if !c.greeted && !suspected {
		l.dialFailed(c.purpose)
	}
}

func (l *link) dialFailed(p purpose) {
	switch now := l.mesh.now(); p {
	case forLane:
		l.laneFailed(now)
	case forStrand:
		l.strands.nextDialAt = now + refusedPause
	}
}
