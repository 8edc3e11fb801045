package peer

import "time"

// A line that lost packets before a cut or a restart mostly does so after it, just when there is most to send. To find that out again
// and then dial takes two seconds, and all that is sent meanwhile waits on one connection. So a link remembers, tells the other end,
// and sends again whatever the control connection still holds once there are redundant ones.

const (
	// knownLossy is the number in the hello of a redundant connection whose dialler has already had to repeat its messages.
	knownLossy = 1
	// healingFor is how long a new control connection counts as new, and a piece as worth sending again.
	healingFor = 2 * time.Second
)

// rememberLosses stops the clock of a lossy link while it is cut. A cut looks like loss at first, so repetition must have been seen to work.
func (l *link) rememberLosses(now time.Duration) {
	s := &l.losses
	if s.proven = s.proven && s.lossy(now); s.proven && !l.policy.Direct() {
		s.lossyUntil = now + lossyFor
	}
}

// isHealing reports whether the link's control connection is new, though it may not work yet.
func (l *link) isHealing(now time.Duration) bool {
	return l.controlConn() != nil && now-l.controlConn().Opened() < healingFor
}

// heedLosses takes the other end's word, which a process that has just started cannot do without. Later only its own kernel's counts,
// or two ends could keep each other lossy for ever.
func (l *link) heedLosses(c *conn, now time.Duration) {
	if c.Number() == knownLossy && l.isHealing(now) && !l.losses.lossy(now) {
		l.losses.lossyUntil = now + lossyFor
	}
}

// sendAndKeep gives a piece to the control connection, for want of a redundant one.
func (l *link) sendAndKeep(p piece, now time.Duration) {
	if c := l.controlConn(); c != nil && c.sendPieces(p.record(), now) {
		c.kept = append(c.kept, keptPiece{p, now})
	}
}

type keptPiece struct {
	piece
	sentAt time.Duration
}

// sendKept repeats what control connections have not delivered. The receiver uses the first copy.
func (l *link) sendKept(now time.Duration) {
	for _, c := range l.controlConns() {
		for _, k := range c.kept {
			if now-k.sentAt < healingFor {
				l.repeater.room.Sending()
				l.sendPiece(k.piece, now)
			}
		}
		c.kept = nil
	}
}
