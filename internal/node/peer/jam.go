package peer

import (
	"net"
	"slices"
	"time"
)

// On a narrow line most bulk connections are late, though none is broken. TCP goes on sending their chunks,
// so to send those again on others, and then again, would fill the line with copies for ever.

// jammedFrom is how many crowded connections show that the line is at fault, and not one of them.
const jammedFrom = maxBulkConns / 4

// tookLate follows the delivery of a chunk that had been recalled, which proves that its connection was only slow.
func (l *link) tookLate(late *conn, now time.Duration) {
	l.queue.deleteIf(func(k chunk) bool { return *k.taken })
	crowded := 0
	for _, c := range l.bulkConns {
		if c.crowded && c.inFlight > 0 {
			crowded++
		}
	}
	if late.crowded && crowded >= jammedFrom && l.pacing.window != nil {
		l.clearJam(now)
	}
}

// noteSpacing follows the delivery of a chunk. A line trickles if it cannot bring each bulk connection one chunk in time.
// The few chunks that a ceiling allows can overflow its queue, and what is lost then makes every link to that site look broken.
func (l *link) noteSpacing(k *chunk, now time.Duration) {
	p := &l.pacing
	if l.queue.bytes == 0 || now-l.takenAt <= l.patience()/maxBulkConns {
		p.farApart = max(p.farApart-1, 0)
	} else if !k.isCopy() && !l.isLocal() {
		p.farApart = min(p.farApart+1, maxBulkConns)
	}
	if p.farApart == 0 {
		p.trickles = false
	} else if p.farApart >= jammedFrom && !p.trickles && p.window != nil {
		p.window.Restart()
		p.trickles, p.since = true, now
	}
}

// usefulConns is few on a line that trickles, where the handshakes of more would take the place of chunks.
func (l *link) usefulConns() int {
	if l.pacing.trickles {
		return maxBulkConns / 8
	}
	return maxBulkConns
}

// clearJam empties the line, and sends what was on it again, from a slow start.
func (l *link) clearJam(now time.Duration) {
	for _, c := range slices.Clone(l.bulkConns) {
		if c.inFlight > 0 {
			c.abandonUnsent()
			l.drop(c)
		}
	}
	l.pacing.window.Restart()
	l.pacing.narrow, l.pacing.since = true, now
}

// abandonUnsent keeps the kernel from sending a connection's chunks after it is closed. They have gone to others.
func (c *conn) abandonUnsent() {
	if tcp, ok := c.socket.tcp.(*net.TCPConn); ok && c.inFlight > 0 {
		_ = tcp.SetLinger(0)
	}
}
