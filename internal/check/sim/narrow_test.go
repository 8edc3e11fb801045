package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// newGroupsOfLargeEdits has every edit go ahead of its entry, as a payload.
func newGroupsOfLargeEdits(seed uint64, trace io.Writer) *groups {
	g := newGroups(seed, trace)
	g.setup.Tuning.PayloadBytes = 1
	return g
}

// narrowAround leaves one site a wide line only to its partner, which can pass nothing on, nor back.
func (g *groups) narrowAround(site, partner mesh.Site, takes time.Duration) {
	third := mesh.Third(site, partner)
	g.narrow[site][third], g.narrow[partner][third], g.narrow[partner][site] = takes, takes, takes
}

func (g *groups) widen() { clear(g.narrow[:]) }

// hostAtA is the machine that has the first document, as site C sees it.
func (g *groups) hostAtA() *machine {
	return g.named(g.at(2)[0].node.directory.Layout().HostOf(0, mesh.ShardOf(g.setup.Docs[0])))
}

func (g *groups) loseDisks(machines ...*machine) {
	for _, m := range machines {
		g.stop(m)
		m.disk, m.table = newDisk(), placement.Table{}
	}
}

func (g *groups) startTheStopped() {
	for _, m := range g.machines {
		if m.node == nil {
			g.start(m)
		}
	}
}

// failOverAfterAPaste has an edit acknowledged that only A's host and B hold, and then kills that host.
func (g *groups) failOverAfterAPaste() (killed *machine) {
	doc, host := g.setup.Docs[0], g.hostAtA()
	g.narrowAround(0, 1, time.Hour)
	if a := g.call(host.node.process, doc, g.compose(doc, g.newID(), 1).pending()); a.Err != nil {
		g.failf("the paste is refused: %v", a.Err)
	}
	g.stop(host)
	if !g.await(10*time.Second, func() bool { return g.hostAtA() != host }) {
		g.failf("stuck: the shard does not fail over")
	}
	return host
}

// With and without seals.
var stagedSeeds = []uint64{1, sealSeeds + 2}

func TestANodeThatReturnsKeepsWhatOnlyOneOtherSiteHas(t *testing.T) {
	for _, seed := range stagedSeeds {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(seed, " its neighbour restarts ", restarts), func(t *testing.T) {
				t.Parallel()
				g := newGroupsOfLargeEdits(seed, nil)
				faults := func() {
					g.start(g.failOverAfterAPaste())
					g.run(8 * time.Second)
					if restarts {
						g.stop(g.hostAtA())
					}
					g.loseDisks(g.at(1)...)
				}
				if err := g.play(seed, g.settle, faults, g.widen, g.startTheStopped, g.settle, g.auditGroups); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// The neighbour may have worked before it lost its disk, so nobody may go on unasked. But an override must find the paste.
func TestACopyThatMayBeOldIsUsedButWaitsForAnOverride(t *testing.T) {
	t.Parallel()
	g := newGroupsOfLargeEdits(1, nil)
	faults := func() {
		host, shard := g.failOverAfterAPaste(), mesh.ShardOf(g.setup.Docs[0])
		g.loseDisks(append(g.at(1), g.hostAtA())...)
		g.widen()
		g.startTheStopped()
		g.run(10 * time.Second)
		if m := host.node.replicas.Current(shard); m == nil || !m.Condition().LacksGoodDisks() || !m.status.Held.Includes(g.committed[shard]) {
			g.failf("%v does not host the paste, and wait", host)
		}
	}
	if err := g.play(1, g.settle, faults); err != nil {
		t.Error(err)
	}
}

func TestACopyThatMayBeOldIsMarkedBeforeItsShardIsClaimed(t *testing.T) {
	t.Parallel()
	g := newGroupsOfLargeEdits(1, nil)
	faults := func() {
		host, shard := g.failOverAfterAPaste(), mesh.ShardOf(g.setup.Docs[0])
		g.loseDisks(append(g.at(1), g.hostAtA())...)
		g.widen()
		g.startTheStopped()
		hosts := func() bool { return host.node.directory.Layout().Mine.Has(shard) }
		if !g.runUntil(10*time.Second, func() bool { return !hosts() }) || !g.runUntil(10*time.Second, hosts) {
			g.failf("stuck: %v does not take the shard back", host)
		}
		if state, _ := replica.StateOnDisk(host.disk, shard); !state.Old {
			g.failf("%v has claimed the shard, and would forget in a crash that its copy may be old", host)
		}
	}
	if err := g.play(1, g.settle, faults); err != nil {
		t.Error(err)
	}
}

// A's stand-in promises a view, and stops before it has installed that. B and C go on without it, and B then loses its disk.
func TestOneLostDiskBesideAStandInThatNeverInstalledStopsNothing(t *testing.T) {
	t.Parallel()
	g := newGroupsOfLargeEdits(1, nil)
	faults := func() {
		shard, host := mesh.ShardOf(g.setup.Docs[0]), g.hostAtA()
		stateAt := func(site mesh.Site) (state view.State) {
			for _, m := range g.at(site) {
				if m.node != nil && m.node.replicas.Current(shard) != nil {
					state = m.node.replicas.Current(shard).status.State
				}
			}
			return state
		}
		g.stop(host)
		if !g.runUntil(10*time.Second, func() bool { return !stateAt(0).Promised.IsZero() }) {
			g.failf("stuck: the shard does not fail over")
		}
		standIn, disk := g.hostAtA(), stateAt(0).Disk
		g.run(5 * time.Millisecond)
		g.stop(standIn)
		g.run(3 * time.Second)
		if stored, _ := replica.StateOnDisk(standIn.disk, shard); stored.Whole || stateAt(2).Disks[0] != disk {
			g.failf("the case is not staged")
		}
		g.loseDisks(g.at(1)...)
		g.start(standIn)
	}
	if err := g.play(1, g.settle, faults, g.startTheStopped, g.settle, g.auditGroups); err != nil {
		t.Error(err)
	}
}

func TestAHandoffBringsThePayloadsOfItsEntries(t *testing.T) {
	for _, seed := range stagedSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := newGroupsOfLargeEdits(seed, nil)
			g.setup.Tuning.PayloadWait = 0
			if err := g.play(seed, g.settle, g.handOverAfterAPaste, g.startTheStopped, g.settle, g.auditGroups); err != nil {
				t.Error(err)
			}
		})
	}
}

// handOverAfterAPaste loses B just as A hands over an edit that only its old host and B hold. A and C must go on.
func (g *groups) handOverAfterAPaste() {
	doc, host := g.setup.Docs[0], g.hostAtA()
	shard, n := mesh.ShardOf(doc), host.node
	n.replicas.Drain(true)
	g.runUntil(10*time.Second, func() bool {
		successor := n.directory.Neighbour(n.replicas.Planned(shard))
		return successor != nil && successor.News().Learned.Has(shard)
	})
	g.narrowAround(0, 1, time.Hour)
	if a := g.call(n.process, doc, g.compose(doc, g.newID(), 1).pending()); a.Err != nil {
		g.failf("the paste is refused: %v", a.Err)
	}
	if !g.runUntil(time.Second, func() bool { return n.replicas.Current(shard) == nil }) {
		g.failf("stuck: the shard is not handed over")
	}
	g.loseDisks(g.at(1)...)
	g.run(3 * time.Second)
	n.replicas.Drain(false)
	g.widen()
	g.chooseEntries()
	acknowledged := false
	g.keepTrying(g.sites[2], doc, func() bool { return !acknowledged }, func() { acknowledged = true })
	if !g.await(10*time.Second, func() bool { return acknowledged }) {
		g.failf("stuck: two sites acknowledge nothing")
	}
}

func TestNodeGroupsOnNarrowLinesEraseNoCopyThatIsNeeded(t *testing.T) {
	t.Parallel()
	eachSeed(t, (*groupSeeds+1)/2, func(seed uint64, trace io.Writer) error {
		g := newGroupsOfLargeEdits(seed, trace)
		narrow := func() {
			site := g.anySite()
			g.after(g.upTo(3*time.Second), func() {
				g.narrowAround(site, (site+pick[mesh.Site](g.World, 1, 2))%mesh.Sites, 2*time.Second+g.upTo(20*time.Second))
			})
			g.after(4*time.Second, func() { g.crash(pick(g.World, g.at(site)...)) })
		}
		return g.play(seed, g.settle, narrow, g.chaos, g.widen, g.settle, g.auditGroups)
	})
}
