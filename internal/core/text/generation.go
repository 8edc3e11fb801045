package text

import (
	"slices"
	"sync/atomic"
)

// generation counts a Doc's freezes. Leaves and pages bear the one in which they were made.
type generation uint64

// borrowed is the generation of a leaf whose memory is not its own.
const borrowed generation = 0

// generations knows what a Frozen may still be reading, which must be copied before it is changed.
type generations struct {
	now    generation
	shared generation // nothing later is in any Frozen that is in use
	leases []*lease   // oldest first
}

// lease is one Frozen's claim on its generation and all earlier ones.
type lease struct {
	generation generation
	released   atomic.Bool
}

// maxLeases bounds the list. The claim of a lease that falls off it never ends.
const maxLeases = 64

func (g *generations) owns(made generation) bool { return made > g.shared }

func (g *generations) lease() *lease {
	g.leases = slices.DeleteFunc(g.leases, func(l *lease) bool { return l.released.Load() })
	if len(g.leases) == maxLeases {
		g.leases = slices.Replace(g.leases, 0, 2, &lease{generation: g.leases[1].generation})
	}
	l := &lease{generation: g.now}
	g.leases, g.shared, g.now = append(g.leases, l), g.now, g.now+1
	return l
}

// reclaim takes back what only released readers shared.
func (g *generations) reclaim() {
	for n := len(g.leases); n > 0 && g.leases[n-1].released.Load(); n-- {
		if g.leases, g.shared = g.leases[:n-1], borrowed; n > 1 {
			g.shared = g.leases[n-2].generation
		}
	}
}
