package sim

import (
	"io"
	"testing"
	"time"
)

// starve stops all the links together a few times, and some of the nodes, as on one machine with no core to spare.
func (g *groups) starve() {
	for range 2 + g.rand.IntN(3) {
		together, stagger := time.Second+g.upTo(2*time.Second), g.upTo(time.Second)
		g.tracef("every link stops for %v, and up to %v more", together, stagger)
		for i, m := range g.machines {
			for j := range i {
				from, to := g.machines[i:i+1], g.machines[j:j+1]
				g.block(from, to, true, 1)
				g.after(together+g.upTo(stagger), func() { g.block(from, to, true, -1) })
			}
			if g.chance(0.2) {
				m.node.paused = true
				g.after(together+g.upTo(stagger), m.node.resumeInOrder)
			}
		}
		g.run(together + stagger + g.upTo(2*time.Second))
		g.chooseEntries()
		g.act()
	}
}

// No disk is lost, so no operator may be needed afterwards.
func TestStarvedNodeGroupsRecoverByThemselves(t *testing.T) {
	t.Parallel()
	eachSeed(t, (*groupSeeds+3)/4, func(seed uint64, trace io.Writer) error {
		g := newGroups(seed, trace)
		begin := g.settle
		if seed%4 == 0 {
			begin = func() { g.run(time.Second + g.upTo(2*time.Second)) } // They starve amid the founding.
		}
		return g.play(seed, begin, g.starve, g.settle, g.auditGroups)
	})
}
