package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func (g *groups) hostAt(site mesh.Site, shard mesh.Shard) *machine {
	return g.at(site)[slices.IndexFunc(g.at(site), func(m *machine) bool { return m.node != nil && m.node.replicas.Current(shard) != nil })]
}

func (g *groups) reboot(machines ...*machine) {
	for _, m := range machines {
		g.stop(m)
		delete(g.seals, m.disk)
		g.start(m)
	}
}

// A rebooted site is not sound until it has had a view with the dead machine's site, which needs the takeover.
func TestTheShardsOfADeadMachineMoveThoughOthersHaveRebooted(t *testing.T) {
	for _, isPowerCut := range []bool{false, true} {
		t.Run(fmt.Sprint("all lose power ", isPowerCut), func(t *testing.T) {
			t.Parallel()
			g := newGroups(1, nil)
			faults := func() {
				g.editFor(time.Second)
				shard := mesh.ShardOf(g.setup.Docs[0])
				dead, rebooted := g.hostAt(0, shard), []*machine{g.hostAt(1, shard)}
				if isPowerCut {
					rebooted = slices.DeleteFunc(slices.Clone(g.machines), func(m *machine) bool { return m == dead })
				}
				g.stop(dead)
				g.reboot(rebooted...)
				g.run(10 * time.Second)
				if layout := rebooted[0].node.directory.Layout(); layout.HostOf(0, shard) != dead.String() && rebooted[0].site != 0 {
					g.failf("hasty: the shard has moved before its host had time to boot")
				}
				g.expectEverySite(15 * time.Second)
			}
			if err := g.play(1, g.settle, faults, g.startTheStopped, g.settle, g.auditGroups); err != nil {
				t.Error(err)
			}
		})
	}
}

// A node crashes as it claims a neighbour's shards, and the neighbour returns. The node starts again while site B is silent.
func TestAClaimThatNobodyHeardDisplacesNoHostLater(t *testing.T) {
	t.Parallel()
	g := newGroups(1, nil)
	for next := uint64(2); len(g.at(0)) != 2; next++ {
		g = newGroups(next, nil)
	}
	faults := func() {
		shard := mesh.ShardOf(g.setup.Docs[0])
		host := g.hostAt(0, shard)
		claimant := g.at(0)[1-slices.Index(g.at(0), host)]
		g.stop(host)
		g.awaitClaim(claimant, shard)
		claimant.table = claimant.node.directory.Layout().Table
		g.stop(claimant)
		g.start(host)
		g.run(10 * time.Second)
		g.expectEditsAtA("once the host is back")

		g.block(g.at(1), g.machines, true, 1)
		g.run(3 * time.Second)
		g.start(claimant)
		g.run(3 * time.Second)
		g.expectEditsAtA("after a node that hosts nothing has started")
	}
	if err := g.play(1, g.settle, faults, g.healEverything, g.settle, g.auditGroups); err != nil {
		t.Error(err)
	}
}
