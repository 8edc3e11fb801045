package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// One site is retired. The others' nodes then part into two sides, each with some of both sites.
// The oracle fails the run if both go on with a shard.
func TestOfTwoTakeoversBesideARetiredSiteOnlyOneGoesOn(t *testing.T) {
	t.Parallel()
	eachSeed(t, max(*groupSeeds/2, 2), func(seed uint64, trace io.Writer) error {
		g := newGroups(seed, trace)
		return g.play(seed, g.settle, g.partBesideARetiredSite, g.settle, g.auditGroups)
	})
}

func (g *groups) partBesideARetiredSite() {
	retired := g.anySite()
	for _, m := range g.at(retired) {
		g.stop(m)
	}
	g.run(g.setup.Tuning.RetireAfter + 2*time.Second)
	var sides [2][]*machine
	for site := range mesh.Everyone.Without(retired).All() {
		first := g.rand.IntN(2)
		for i, m := range g.at(site) {
			sides[(first+i)%2] = append(sides[(first+i)%2], m)
		}
	}
	if g.chance(0.4) { // The retired site returns, on one side.
		side := g.rand.IntN(2)
		sides[side] = slices.Concat(sides[side], g.at(retired))
		g.after(g.upTo(6*time.Second), g.startTheStopped)
	}
	g.block(sides[0], sides[1], true, 1)
	for g.chaosEnds = g.now + 12*time.Second; g.now < g.chaosEnds && g.failure == nil; g.run(30 * time.Millisecond) {
		g.chooseEntries()
		g.act()
	}
	g.block(sides[0], sides[1], true, -1)
	g.startTheStopped()
}

// C is retired, and A's shards fail over on B's word. B then loses its disks, and A's new hosts are the last to come back.
func TestACopyThatWasReplacedBesideARetiredSiteFoundsNoViewWithALostDisk(t *testing.T) {
	for _, oldHostRuns := range []bool{false, true} {
		t.Run(fmt.Sprint("the old host runs ", oldHostRuns), func(t *testing.T) {
			t.Parallel()
			g := newGroups(1, nil)
			faults := func() {
				old, doc := g.hostAtA(), g.setup.Docs[0]
				for _, m := range g.at(2) {
					g.stop(m)
				}
				g.run(g.setup.Tuning.RetireAfter + 2*time.Second)
				g.block([]*machine{old}, g.machines, true, 1)
				g.chooseEntries()
				acknowledged := false
				g.keepTrying(g.sites[1], doc, func() bool { return !acknowledged }, func() { acknowledged = true })
				if !g.await(15*time.Second, func() bool { return acknowledged }) {
					g.failf("stuck: the shard does not fail over")
				}
				for _, m := range g.at(0) {
					if m != old || !oldHostRuns {
						g.stop(m)
					}
				}
				g.loseDisks(g.at(1)...)
				g.block([]*machine{old}, g.machines, true, -1)
				for _, m := range slices.Concat(g.at(1), g.at(2), []*machine{old}) {
					if m.node == nil {
						g.start(m)
					}
				}
				g.run(8 * time.Second)
			}
			if err := g.play(1, g.settle, faults, g.startTheStopped, g.settle, g.auditGroups); err != nil {
				t.Error(err)
			}
		})
	}
}
