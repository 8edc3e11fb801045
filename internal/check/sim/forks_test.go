package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func (g *groups) override(at, gone mesh.Site) {
	g.orderOverride(at, gone)
	g.expectEditsAt(at, "after the override")
}

// orderOverride gives the operator's command at every node of a site.
func (g *groups) orderOverride(at, gone mesh.Site) {
	for _, m := range g.at(at) {
		for shard := range m.node.directory.Layout().Mine.Each() {
			if h := m.node.replicas.Current(shard); h != nil {
				h.Do(func(r *replica.Replica) { r.Override(gone) })
			}
		}
	}
	g.run(3 * time.Second)
}

// leaveOutARunningSite has A and C retire B. A is then cut off as B returns, and an override that loses nothing leaves it out.
func (g *groups) leaveOutARunningSite() {
	g.retireSite(1)
	g.editFor(time.Second)
	g.block(g.at(0), slices.Concat(g.at(1), g.at(2)), true, 1)
	g.editFor(time.Second)
	g.startTheStopped()
	g.run(5 * time.Second)
	g.leftOut = mesh.SiteSetOf(0)
	g.override(2, 0)
	g.run(time.Second)
}

func (g *groups) stopAll(machines ...*machine) {
	for _, m := range machines {
		if m.node != nil {
			g.stop(m)
		}
	}
}

func (g *groups) healEverything() {
	clear(g.blocked)
	g.startTheStopped()
}

// A's links mend while B is down, and a node of C has just failed. Its neighbour has no copy of those shards.
func TestNoShardIsTakenOverOnTheWordOfASiteThatAnOverrideLeftOut(t *testing.T) {
	t.Parallel()
	g := newGroups(1, nil)
	faults := func() {
		g.stopAll(g.at(1)...)
		g.run(3 * time.Second)
		shard := mesh.ShardOf(g.setup.Docs[0])
		g.stop(g.hostAt(2, shard))
		clear(g.blocked)
		g.editFor(10 * time.Second)
		for _, m := range g.at(2) {
			if m.node != nil && m.node.directory.Layout().Mine.Has(shard) {
				g.failf("forked: %v has taken shard %d over on A's word", m, shard)
			}
		}
	}
	if err := g.play(1, g.settle, g.leaveOutARunningSite, faults, g.healEverything, g.settle, g.auditGroups); err != nil {
		t.Error(err)
	}
}

// B and C are down when A's links mend, and the operator starts B on other disks. C's have edits that A lacks.
func TestAnOverrideIsNotCalledFreeOnTheWordOfASiteThatAnEarlierOneLeftOut(t *testing.T) {
	t.Parallel()
	t.Run("empty disks", func(t *testing.T) { askBesideASiteThatWasLeftOut(t, false) })
	t.Run("old copies", func(t *testing.T) { askBesideASiteThatWasLeftOut(t, true) })
}

func askBesideASiteThatWasLeftOut(t *testing.T, onOldCopies bool) {
	g := newGroups(1, nil)
	var copies map[*machine]diskCopy
	copyDisks := func() {
		if onOldCopies {
			copies = g.copyDisks(1)
		}
	}
	faults := func() {
		g.stopAll(g.at(2)...)
		g.loseDisks(g.at(1)...)
		g.putBack(copies)
		g.run(10 * time.Second) // until nothing that the stopped have sent is repeated
		clear(g.blocked)
		for _, m := range g.at(1) {
			g.start(m)
		}
		g.run(6 * time.Second)
		for _, m := range g.at(0) {
			layout := m.node.directory.Layout()
			for shard := range layout.Mine.Each() {
				if cost := view.CostOfOverride(m.node.directory.Survivors(shard, layout, true), layout.Table.Forks[shard]); cost.Covering != 0 {
					g.failf("dear: %v calls an override of shard %d free", m, shard)
				}
			}
		}
	}
	if err := g.play(1, g.settle, copyDisks, g.leaveOutARunningSite, faults); err != nil {
		t.Error(err)
	}
}

// A's disks hold entries that it logged while it was cut off. No site has kept running when they return.
func TestDisksThatAnOverrideLeftOutAreSetAsideThoughAllSitesBootTogether(t *testing.T) {
	t.Parallel()
	g := newGroups(1, nil)
	faults := func() {
		g.reboot(g.machines...)
		clear(g.blocked)
	}
	if err := g.play(1, g.settle, g.leaveOutARunningSite, faults, g.settle, g.auditGroups); err != nil {
		t.Error(err)
	}
}

// The disks that were left out are no reason to give up a machine of C that boots late.
func TestNoMachineIsGivenUpBesideDisksThatAnOverrideLeftOut(t *testing.T) {
	t.Parallel()
	g := newGroups(1, nil)
	faults := func() {
		late := g.hostAt(2, mesh.ShardOf(g.setup.Docs[0]))
		g.stopAll(g.machines...)
		clear(g.blocked)
		g.startAllBut(late)
		g.run(50 * time.Second)
	}
	if err := g.play(1, g.settle, g.leaveOutARunningSite, faults, g.startTheStopped, g.settle, g.auditGroups); err != nil {
		t.Error(err)
	}
}

// After the override, nodes and whole sites stop, start and are cut off in any order, and the operator takes any further override that is called free.
// No disk is lost, so no edit may be, and no operator is needed at the end.
func TestASiteThatAnOverrideLeftOutMayReturnAtAnyTime(t *testing.T) {
	t.Parallel()
	eachSeed(t, max(*groupSeeds/4, 2), func(seed uint64, trace io.Writer) error {
		g := newGroups(seed, trace)
		g.setup.Seals = seed%2 == 1
		faults := func() {
			for range 3 + g.rand.IntN(6) {
				g.drawLastingFault()
				g.editFor(pick(g.World, 0, g.upTo(time.Second), g.upTo(6*time.Second), g.upTo(20*time.Second)))
				g.overrideIfFree(g.anySite())
			}
		}
		return g.play(seed, g.settle, g.leaveOutARunningSite, faults, g.healEverything, g.settle, g.auditGroups)
	})
}

// drawLastingFault begins or ends one that does not end by itself.
func (g *groups) drawLastingFault() {
	some := pick(g.World, g.at(g.anySite()), []*machine{g.anyMachine()})
	switch g.rand.IntN(8) {
	case 0, 1, 2:
		g.tracef("%v stop", some)
		g.stopAll(some...)
	case 3:
		g.tracef("%v are cut off", some)
		g.block(some, slices.DeleteFunc(slices.Clone(g.machines), func(m *machine) bool { return slices.Contains(some, m) }), true, 1)
	case 4, 5:
		g.tracef("%v start", some)
		for _, m := range some {
			if m.node == nil {
				g.start(m)
			}
		}
	default:
		g.tracef("the links mend")
		clear(g.blocked)
	}
}

// overrideIfFree acts only if all of a site's nodes run, miss the same site, and call every shard free.
func (g *groups) overrideIfFree(at mesh.Site) {
	var silent mesh.SiteSet
	for _, m := range g.at(at) {
		if m.node == nil {
			return
		}
		layout := m.node.directory.Layout()
		for shard := range layout.Mine.Each() {
			survivors := m.node.directory.Survivors(shard, layout, true)
			if view.CostOfOverride(survivors, layout.Table.Forks[shard]).Covering == 0 {
				return
			}
			for site := range mesh.Everyone.All() {
				if survivors[site] == nil {
					silent = silent.With(site)
				}
			}
		}
	}
	if silent.Len() == 1 {
		g.tracef("%s overrides %s", siteName(at), siteName(silent.First()))
		g.leftOut |= silent
		g.orderOverride(at, silent.First())
	}
}
