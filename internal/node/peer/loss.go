package peer

import (
	"math/rand/v2"
	"time"

	"quillmesh.dev/quillmesh/internal/node/congestion"
)

// Each round trip with a loss halves a connection's window, and three in quick succession leave too little.
// Only the kernel's word counts: mere lateness may be a busy machine's, and more work is no cure for that.
const (
	lossyStreak = 3
	// A streak is broken by this many packets, or this long, without a loss.
	cleanPackets = 1000
	cleanTime    = 10 * time.Second
	// lossyFor is how long a link counts as lossy after a streak.
	lossyFor = 20 * time.Second
	// delayedAck is how long Linux may put off an acknowledgement. A longer delay is a queue's.
	delayedAck = 40 * time.Millisecond
)

// packets counts what a connection has sent: in all, for a second time, and so needlessly that both copies came.
type packets struct{ sent, resent, needless uint32 }

// losses judges whether a link loses packets.
type losses struct {
	streak     int
	clean      uint32 // packets since lostAt
	lostAt     time.Duration
	lossyUntil time.Duration
	proven     bool // repeated messages have got through since it became lossy

	quickest congestion.Least // of the round trips on the link's connections
}

func (s *losses) lossy(now time.Duration) bool { return now < s.lossyUntil }

// oneShort is the time to dial redundant connections: once the link is lossy, every round trip adds to what waits behind the control connection.
func (s *losses) oneShort() bool { return s.streak == lossyStreak-1 }

// note takes two readings of one connection.
func (s *losses) note(before, after packets, roundTrip, now time.Duration) {
	s.clean += after.sent - before.sent
	if s.clean > cleanPackets || now-s.lostAt > cleanTime {
		s.streak, s.clean = 0, 0
	}
	switch resent, needless := after.resent-before.resent, after.needless-before.needless; {
	case resent < needless:
		s.streak = max(0, s.streak-1) // An earlier one was only late.
	case resent > needless && now-s.lostAt >= roundTrip:
		s.streak, s.clean, s.lostAt = min(s.streak+1, lossyStreak), 0, now
		if s.streak == lossyStreak {
			s.lossyUntil = now + lossyFor
		}
	}
}

// isQueued judges a connection's round trips. One that was opened behind a queue has never seen the line without it, so the link remembers that.
func (s *losses) isQueued(lately, least, now time.Duration) bool {
	return s.quickest.Excess(least, lately, now) > delayedAck
}

// noteLosses reads the control connection and one redundant connection. Within a site, a loss costs too little to matter.
func (l *link) noteLosses(now time.Duration) {
	if l.controlConn() == nil || l.isLocal() {
		return
	}
	was, conns := l.losses.lossy(now), []*conn{l.controlConn()}
	if ours := l.redundantConns.ours; len(ours) > 0 {
		conns = append(conns, ours[rand.IntN(len(ours))])
	}
	for _, c := range conns {
		if after, ok := l.mesh.config.countPackets(c.socket.tcp); ok {
			lately, least := roundTrips(c.socket.tcp)
			if l.policy.Direct() && !l.losses.isQueued(lately, least, now) { // or it is a cut, or a full line that repeating would only make fuller
				l.losses.note(c.packets, after, l.policy.RoundTrip(), now)
			}
			c.packets = after
		}
	}
	if !was && l.losses.lossy(now) {
		l.mesh.config.Log.Warn("link loses packets, so its messages are repeated over several connections", "peer", l.name)
	}
}
