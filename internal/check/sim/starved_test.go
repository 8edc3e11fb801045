package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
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

// slowDown leaves every process short of CPU, from whenever it starts, until the returned function is called.
// Its steps take time, and it is stopped at random moments. The nodes are alike, though not the same.
func (g *groups) slowDown() (end func()) {
	step, pause, run := g.upTo(15*time.Millisecond), g.upTo(2*time.Second), 100*time.Millisecond+g.upTo(2*time.Second)
	g.tracef("steps take %v, and processes stop for up to %v after up to %v", step, pause, run)
	ended := false
	for _, m := range g.machines {
		pause := pause*3/4 + g.upTo(pause/2)
		var again func()
		again = func() {
			stop := g.upTo(pause)
			if n := m.node; n != nil && ended {
				n.stepCost = 0
			} else if n != nil && !n.paused {
				n.stepCost, n.paused = step, true
				g.after(stop, n.resumeInOrder)
			}
			if !ended {
				g.after(stop+g.upTo(run), again)
			}
		}
		again()
	}
	return func() { ended = true }
}

// unsound names a shard that has no sound host in a view of three at some site, or is empty.
func (g *groups) unsound() string {
	for site := range mesh.Everyone.All() {
		var sound placement.Set
		for _, m := range g.at(site) {
			for shard := range m.node.directory.Layout().Mine.Each() {
				if status := m.node.directory.OwnStatus(shard); status.Sound && status.Active && status.Members == mesh.Everyone {
					sound = sound.With(shard)
				}
			}
		}
		for shard := range (placement.All &^ sound).Each() {
			return fmt.Sprintf("shard %d is not sound at %s", shard, siteName(site))
		}
	}
	return ""
}

// expectLastingRest lets the faults run out. The cluster must then come to a rest in which no view changes and no copy is erased.
// Its shards need not be even, since a handoff waits for timely news.
func (g *groups) expectLastingRest() {
	const within, lasting = 2 * time.Minute, 30 * time.Second
	g.await(time.Minute, func() bool { return g.faults == 0 })
	changes, since := -1, g.now
	rests := func() bool {
		if g.Views+g.Erasures != changes || g.unsound() != "" {
			changes, since = g.Views+g.Erasures, g.now
		}
		return g.now-since >= lasting
	}
	if !g.await(within+lasting, rests) {
		g.failf("restless: the last change was %v ago (%s)", g.now-since, g.unsound())
	}
}

// The law: once faults and load end, a cluster whose nodes are all slow settles as it is, and stays so.
func TestSlowNodeGroupsComeToRest(t *testing.T) {
	t.Parallel()
	eachSeed(t, (*groupSeeds+7)/8, func(seed uint64, trace io.Writer) error {
		g := newGroups(seed, trace)
		var speedUp func()
		return g.play(seed, g.settle, func() { speedUp = g.slowDown() }, g.chaos, g.expectLastingRest, func() { speedUp(); g.run(5 * time.Second) }, g.settle, g.auditGroups)
	})
}

// The node stalls only while it hosts shards, as one does whose machine is too small for its share.
func TestANodeThatFaltersUnderItsShardsGetsThemEverLessOften(t *testing.T) {
	t.Parallel()
	g := newGroups(1, nil)
	err := g.play(1, g.settle, func() {
		weak, hosted := g.at(0)[0].node, true
		var returns []time.Duration
		for end := g.now + 150*time.Second; g.now < end && g.failure == nil; g.run(100 * time.Millisecond) {
			hosts := weak.directory.Layout().Mine != 0
			if hosts && !hosted {
				returns = append(returns, g.now)
			}
			if hosted = hosts; hosts {
				weak.paused = true
				g.run(900 * time.Millisecond)
				weak.resumeInOrder()
			}
		}
		if t.Logf("it got shards back at %v", returns); len(returns) < 1 || len(returns) > 3 {
			g.failf("it got shards back %d times", len(returns))
		}
		g.expectEverySite(3 * time.Second)
	}, g.auditGroups)
	if err != nil {
		t.Error(err)
	}
}
