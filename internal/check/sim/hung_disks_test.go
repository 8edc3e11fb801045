package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// hang is a disk that has finished no write for so long that its node is out of service. The node still answers.
func (m *machine) hang() {
	m.node.stalled = true
	m.node.directory.SetOutOfService(true)
}

func (g *groups) retireSite(s mesh.Site) {
	for _, m := range g.at(s) {
		g.stop(m)
	}
	g.run(g.setup.Tuning.RetireAfter + 2*time.Second)
}

func (g *groups) editFor(d time.Duration) {
	for g.chaosEnds = g.now + d; g.now < g.chaosEnds && g.failure == nil; g.run(30 * time.Millisecond) {
		g.chooseEntries()
		g.act()
	}
}

// C is retired. A host at A hangs, and its neighbour claims its shards just as A is cut from B. The host reboots without
// that claim on its disk, and goes on with B. The neighbour must not then be a partner on whose word B's shards can be taken over.
func TestANeighbourOfAHungHostIsNoPartnerUntilItIsAttested(t *testing.T) {
	t.Parallel()
	eachSeed(t, 4, func(seed uint64, trace io.Writer) error {
		g := newGroups(seed, trace)
		for next := seed << 32; len(g.at(0)) != 2 || len(g.at(1)) != 2; next++ {
			g = newGroups(next, trace)
		}
		return g.play(seed, g.settle, g.claimFromAHungHostUnheard, g.settle, g.auditGroups)
	})
}

func (g *groups) claimFromAHungHostUnheard() {
	g.retireSite(2)
	g.editFor(time.Second)
	neighbour, hung := g.at(0)[0], g.at(0)[1]
	shard := g.shards[slices.IndexFunc(g.shards, hung.node.directory.Layout().Mine.Has)]
	hung.hang()
	g.awaitClaim(neighbour, shard)
	g.block(g.at(0), g.at(1), true, 1)
	g.run(time.Second)

	g.stop(hung)
	g.run(10 * time.Second) // until nothing that it sent is repeated
	others := slices.Concat([]*machine{hung}, g.at(1))
	g.block([]*machine{neighbour}, others, true, 1)
	g.block(g.at(0), g.at(1), true, -1)
	g.start(hung)
	g.editFor(5 * time.Second)

	partner := g.named(hung.node.directory.Layout().HostOf(1, shard))
	g.loseDisks(partner)
	g.start(partner)
	g.block([]*machine{hung}, g.machines, true, 1)
	g.block([]*machine{neighbour}, others, true, -1)
	g.editFor(8 * time.Second)
	g.block([]*machine{hung}, g.machines, true, -1)
	g.startTheStopped()
}

// awaitClaim returns before the claim has been told to anybody.
func (g *groups) awaitClaim(m *machine, shard mesh.Shard) {
	for limit := g.now + 10*time.Second; !m.node.directory.Layout().Mine.Has(shard) && g.failure == nil; g.run(100 * time.Microsecond) {
		if g.now > limit {
			g.failf("stuck: %v does not claim shard %d", m, shard)
		}
	}
}
