package peer

import (
	"cmp"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/node/routes"
)

const (
	// maxRedundantConns is twice the batches in flight at 240 ms.
	maxRedundantConns = 96
	// spareRedundantConns are kept beyond one for each write in flight, so a quiet link has fewer.
	spareRedundantConns = 16
	// maxRedundantDials is for all of a node's links together, since loss may strike them all at once.
	maxRedundantDials = 64
)

// redundantConns is the connections that carry a link's repeated pieces. Each carries its dialler's pieces
// one way, and nothing but answers the other, so that a write waits for no other packet.
type redundantConns struct {
	ours, theirs []*conn
	writes       int
	dialling     int
	nextDialAt   time.Duration
	roundTrip    time.Duration // of the quickest
	answeredAt   time.Duration
}

// redundantConn is the extra state of a connection that carries pieces.
type redundantConn struct {
	unanswered []time.Duration // when each was written
	lastWrite  int             // counts the link's
	answeredIn time.Duration
	kept       []keptPiece // a control connection's last unanswered writes, while there is no redundant connection
}

// waited is the age of the oldest unanswered write.
func (s *redundantConn) waited(now time.Duration) time.Duration {
	if len(s.unanswered) == 0 {
		return 0
	}
	return now - s.unanswered[0]
}

// bestRedundantConn is the one that is least likely to be waiting for a lost packet.
func (l *link) bestRedundantConn(now time.Duration) *conn {
	s := &l.redundantConns
	if len(s.ours) == 0 {
		return nil
	}
	hasNoCopy := func(c *conn) bool { return c.lastWrite == 0 || s.writes-c.lastWrite >= len(l.repeater.earlier) }
	onTime := func(c *conn) bool { return c.waited(now) <= s.roundTrip*5/4 }
	return slices.MaxFunc(s.ours, func(a, b *conn) int {
		return cmp.Or(
			routes.Prefer(a.Greeted(), b.Greeted()),
			routes.Prefer(hasNoCopy(a), hasNoCopy(b)),
			routes.Prefer(onTime(a), onTime(b)),
			cmp.Compare(len(b.unanswered), len(a.unanswered)),
			cmp.Compare(b.lastWrite, a.lastWrite),
		)
	})
}

func (c *conn) sendPieces(record []byte, now time.Duration) (sent bool) {
	if sent = c.enqueue(record, nil); sent {
		c.unanswered = append(c.unanswered, now)
	}
	return sent
}

func (c *conn) piecesTaken(now time.Duration) {
	if len(c.unanswered) == 0 {
		return
	}
	if l := c.link; l.repeater.on.Load() { // Until then, lateness tells of the control connection and not of the line.
		l.repeater.room.Answered(c.unanswered[0], now)
		l.redundantConns.answeredAt, l.losses.proven = now, true
	}
	c.answeredIn, c.unanswered = c.waited(now), c.unanswered[1:]
	c.kept = c.kept[max(0, len(c.kept)-len(c.unanswered)):]
}

// repetitionWorks keeps a link from being taken for cut whenever its control connection loses a packet twice.
func (l *link) repetitionWorks(now time.Duration) bool {
	return l.repeater.on.Load() && now-l.redundantConns.answeredAt < suspectAfter
}

// maintainRedundantConns runs on each tick.
func (l *link) maintainRedundantConns(now time.Duration) {
	s := &l.redundantConns
	for _, c := range slices.Concat(s.ours, s.theirs) {
		restarted := c.Greeted() && l.policy.Direct() && c.PeerStarted() != l.policy.PeerStarted()
		if restarted || c.waited(now) > closeAfter || now-c.LastSign() > bulkIdleTime {
			l.drop(c)
		}
	}
	l.rememberLosses(now)
	if l.noteLosses(now); l.pacing.pacesAll() {
		l.losses.streak, l.losses.lossyUntil = 0, 0 // They are of our own making, and repeating would add to them.
	}
	busy, working, quickest := 0, false, closeAfter
	for _, c := range s.ours {
		busy += len(c.unanswered)
		working = working || c.Greeted() && c.waited(now) < suspectAfter
		quickest = min(quickest, cmp.Or(c.answeredIn, l.policy.RoundTrip()))
	}
	if len(s.ours) > 0 {
		s.roundTrip = quickest
	}
	if roundTrip := l.policy.RoundTrip(); roundTrip > 0 && l.policy.Direct() {
		l.repeater.room.Measured(roundTrip, now)
	}
	lossy := l.losses.lossy(now)
	l.repeater.on.Store(lossy && working)
	l.repeater.gathers.Store(lossy)
	if lossy && working {
		l.sendKept(now)
	}
	l.repeatLast(now)
	switch {
	case lossy && !working && l.isHealing(now):
		l.openRedundantConns(2*spareRedundantConns, now)
	case l.policy.Direct() && (lossy || l.losses.oneShort()):
		l.openRedundantConns(min(busy+spareRedundantConns, maxRedundantConns), now)
	}
}

func (l *link) openRedundantConns(count int, now time.Duration) {
	m, s, addr := l.mesh, &l.redundantConns, l.addr
	var number uint64
	if l.losses.proven {
		number = knownLossy
	}
	for addr != "" && now >= s.nextDialAt && len(s.ours)+s.dialling < count && m.redundantDials < maxRedundantDials {
		s.dialling++
		m.redundantDials++
		m.running.Go(func() { l.dial(addr, forRedundant, number, closeAfter) })
	}
}
