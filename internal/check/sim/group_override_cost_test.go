package sim

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// C is retired. A node of A is cut off, hangs or dies, so its neighbours may take over with B. B is then lost for good, as C returns,
// and nodes of A may restart on their own disks, on old ones or on none. Every node is asked what an override would cost.
func TestAnOverrideOfNodeGroupsThatIsCalledFreeLosesNothing(t *testing.T) {
	t.Parallel()
	var free, dear, overridden atomic.Int64
	count := eachSeed(t, max(*groupSeeds/2, 3), func(seed uint64, trace io.Writer) error {
		g := newGroups(seed, trace)
		g.setup.Seals = seed%3 == 0
		judge := func() {
			if g.judgeCosts(&free, &dear) {
				overridden.Add(1)
				g.overrideAtA()
			}
		}
		return g.play(seed, g.settle, func() { g.loseThePartnerOfATakeover(seed%3 == 1) }, judge)
	})
	t.Logf("%d answers of no cost, %d of some, and %d overrides", free.Load(), dear.Load(), overridden.Load())
	if count >= 20 && (free.Load() == 0 || dear.Load() == 0 || overridden.Load() == 0) {
		t.Error("a kind of answer was never reached")
	}
}

// With isForgotten, a takeover does happen, and no disk at A shows it afterwards.
func (g *groups) loseThePartnerOfATakeover(isForgotten bool) {
	g.editFor(time.Second)
	backups := map[*machine]diskCopy{}
	for _, m := range g.at(0) {
		backups[m] = diskCopy{m.disk.Clone(), m.table}
	}
	if g.chance(0.5) {
		g.retireSite(2)
	} else {
		g.block(g.at(2), slices.Concat(g.at(0), g.at(1)), true, 1)
		g.run(g.setup.Tuning.RetireAfter + 2*time.Second)
	}
	ailing := pick(g.World, g.at(0)...)
	isolate := func() { g.block([]*machine{ailing}, g.machines, true, 1) }
	if isForgotten {
		isolate()
		g.expectEditsAt(1, "after the takeover")
	} else {
		pick(g.World, func() {}, ailing.hang, func() { g.stop(ailing) }, isolate, isolate)()
		g.editFor(g.upTo(8 * time.Second))
	}

	for _, m := range g.at(1) {
		g.stop(m)
	}
	restarts := isForgotten || g.chance(0.3)
	for _, m := range g.at(0) {
		if m.node == nil || !m.node.stalled && (m == ailing || !restarts) {
			continue
		}
		g.stop(m)
		if isForgotten || g.chance(0.5) {
			old := pick(g.World, backups[m], diskCopy{disk: newDisk()})
			m.disk, m.table, g.losesEdits = old.disk, old.table, true
		}
	}
	g.run(10 * time.Second) // until nothing that the stopped have sent is repeated
	clear(g.blocked)
	for _, m := range slices.Concat(g.at(0), g.at(2)) {
		if m.node == nil {
			g.start(m)
		}
	}
	g.run(6 * time.Second)
}

// judgeCosts wants every committed entry at the sites that any node says have them all. It reports whether a node of A calls every shard free.
func (g *groups) judgeCosts(free, dear *atomic.Int64) (isFree bool) {
	for _, m := range slices.Concat(g.at(0), g.at(2)) {
		all := true
		for shard := range placement.All.Each() {
			survivors := m.node.directory.Survivors(shard, m.node.directory.Layout(), m.node.replicas.Current(shard) != nil)
			covering := view.CostOfOverride(survivors, m.node.directory.Layout().Table.Forks[shard]).Covering
			if covering == 0 {
				all = all && !m.node.directory.Layout().Mine.Has(shard)
				dear.Add(1)
				continue
			}
			free.Add(1)
			var held mesh.Vector
			for site := range covering.All() {
				held = held.Join(survivors[site].Progress.Held)
			}
			if !held.Includes(g.committed[shard]) {
				g.failf("dear: %v calls an override of shard %d free, though %v was committed, and the sites %03b hold %v", m, shard, g.committed[shard], covering, held)
			}
		}
		isFree = m == g.at(0)[0] && all || isFree && (all || m.site != 0)
	}
	return isFree && g.failure == nil
}

// overrideAtA leaves the judging to the oracle, which fails any view that starts without a committed entry.
func (g *groups) overrideAtA() {
	g.override(0, 1)
}
