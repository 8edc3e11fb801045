package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The loads are written in the table, since the simulator cannot carry a firm's. Its clients edit the shards that are called busiest.
func TestBusyNodeGroupsEvenOutTheirWorkUnderFaults(t *testing.T) {
	t.Parallel()
	eachSeed(t, max(2, *groupSeeds/4), func(seed uint64, trace io.Writer) error {
		g := newGroups(seed, trace)
		g.placesIn = wire.NewestFormat
		if err := g.play(0, g.settle, g.reportLoadsNodeByNode, g.settle, g.expectNoMoves, g.chaos, g.settle, g.loseNode, g.settle, g.auditGroups); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
		return nil
	})
}

// reportLoadsNodeByNode has the first site's nodes speak a second apart. No shard may move on half of the news.
func (g *groups) reportLoadsNodeByNode() {
	claims, nodes := g.machines[0].node.directory.Layout().Table.Claims, g.at(0)
	for _, m := range nodes {
		mine := m.node.directory.Layout().Mine
		m.node.directory.Amend(func(t *placement.Table) {
			for shard := range mine.Each() {
				t.Loads[shard] = placement.Load{Generation: 1, Units: 1}
				if shard%6 == 0 && shard < 24 { // These begin on the first node, of two or of three.
					t.Loads[shard].Units = 10
				}
			}
		})
		g.run(time.Second)
	}
	if nodes[0].node.directory.Layout().Table.Claims != claims {
		g.failf("needless move: a shard has moved as soon as the loads were heard")
	} else if g.hostsItsShare(nodes[0]) {
		g.failf("the loads are even already")
	}
}

func (g *groups) expectNoMoves() {
	claims := g.machines[0].node.directory.Layout().Table.Claims
	if g.run(8 * time.Second); g.machines[0].node.directory.Layout().Table.Claims != claims {
		g.failf("needless move: the loads have not changed")
	}
}

func TestALateNodeGivesShardsAwayUnlessItsNeighboursAreLateToo(t *testing.T) {
	t.Parallel()
	g := newGroups(1, nil)
	g.placesIn = wire.NewestFormat
	err := g.play(0, g.settle, g.reportLoadsNodeByNode, g.settle, func() {
		slow := g.at(0)[0].node
		before, claims := slow.directory.Layout().Mine, slow.directory.Layout().Table.Claims
		for _, m := range append(g.at(1), g.at(0)[0]) {
			m.node.replicas.SetLate(true)
		}
		relieved := g.await(time.Minute, func() bool { return before&^slow.directory.Layout().Mine != 0 })
		if slow.replicas.SetLate(false); !relieved {
			g.failf("the late node keeps all its shards")
		}
		if g.run(5 * time.Second); slow.directory.Layout().Table.Claims[1] != claims[1] {
			g.failf("needless move: all the nodes of that site are late")
		}
		g.expectEverySite(3 * time.Second)
	}, g.auditGroups)
	if err != nil {
		t.Error(err)
	}
}

func TestNodesThatAreAllLateMoveNoShardToEvenOutASmallDifference(t *testing.T) {
	t.Parallel()
	g := newGroups(1, nil)
	g.placesIn = wire.NewestFormat
	setLate := func(isLate bool) {
		for _, m := range g.machines {
			m.node.replicas.SetLate(isLate)
		}
	}
	report := func() {
		first := g.machines[0].node.directory
		first.Amend(func(t *placement.Table) {
			for shard := range placement.All.Each() {
				if t.Loads[shard] = (placement.Load{Generation: 1, Units: 4}); first.Layout().Mine.Has(shard) {
					t.Loads[shard].Units = 6
				}
			}
		})
		if g.run(time.Second); g.hostsItsShare(g.machines[0]) {
			g.failf("the loads are even already")
		}
	}
	noneAnnounced := func() {
		first := g.machines[0]
		for shard := range first.node.directory.Layout().Mine.Each() {
			if to := first.node.replicas.Planned(shard); to != first.Name {
				g.failf("the status would say that shard %d is moving to %s", shard, to)
			}
		}
	}
	if err := g.play(0, g.settle, func() { setLate(true) }, report, g.expectNoMoves, noneAnnounced, func() { setLate(false) }, g.settle); err != nil {
		t.Error(err)
	}
}

// Late neighbours put up with a node that falters, but not once its site is retired for it: the next loss would then need a person.
func TestLateNodesTakeOverFromANeighbourThatHasGotTheirSiteRetired(t *testing.T) {
	t.Parallel()
	g := newGroups(1, nil)
	g.placesIn = wire.NewestFormat
	beBusy := func() {
		g.machines[0].node.directory.Amend(func(t *placement.Table) {
			for shard := range placement.All.Each() {
				t.Loads[shard] = placement.Load{Generation: 1, Units: 4}
			}
		})
		for _, m := range g.machines {
			m.node.replicas.SetLate(true)
		}
		g.run(time.Second)
	}
	falter := func() {
		weak := g.at(0)[0]
		for end := g.now + 2*g.setup.Tuning.RetireAfter; !g.worksWithout(weak) && g.failure == nil; g.run(100 * time.Millisecond) {
			if g.now > end {
				g.failf("kept: the neighbours of %v do not serve all shards", weak)
			}
			weak.node.paused = true
			g.run(900 * time.Millisecond)
			weak.node.resumeInOrder()
		}
		g.expectEverySite(3 * time.Second)
	}
	if err := g.play(0, g.settle, beBusy, falter); err != nil {
		t.Error(err)
	}
}
