package sim

import (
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
