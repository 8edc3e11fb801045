package precedence

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// link is what a node knows of one at another site.
type link struct {
	site     mesh.Site
	node     string
	shards   shardSet // that both host
	last     notice
	lead     time.Duration // from an instant here to the other's clock, when what is sent at that instant arrives
	measured bool

	// The least that a notice has taken to come here, from an instant there to one here: in this window, and in the one before.
	// The least leaves out queues.
	transits [2]time.Duration
	windowAt mesh.Instant
}

const window = time.Second

func (l *link) hear(m *notice, now mesh.Instant) {
	transit := now.Sub(m.sentAt)
	switch {
	case m.from != l.last.from:
		l.transits, l.windowAt = [2]time.Duration{transit, transit}, now
	case now.Sub(l.windowAt) >= window:
		l.transits, l.windowAt = [2]time.Duration{transit, l.transits[0]}, now
	default:
		l.transits[0] = min(l.transits[0], transit)
	}
	l.last = *m
}

func (l *link) transit() time.Duration { return min(l.transits[0], l.transits[1]) }

// arrival is the stamp for what is sent now. It is zero on a link that is unknown, or not yet measured.
func (l *link) arrival(now mesh.Instant) Stamp {
	switch {
	case l == nil || !l.measured:
		return 0
	case l.last.yield:
		now = now.Add(yieldBy)
	}
	return stampOf(now.Add(l.lead).Sub(0))
}
