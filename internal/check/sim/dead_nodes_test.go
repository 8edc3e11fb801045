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

// A rebooted disk may be an old copy, and the silent machine may then have the only copy of an edit.
func TestTheShardsOfADeadMachineWaitBesideARebootUntilAnOverride(t *testing.T) {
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
				g.run(time.Minute)
				for _, m := range g.at(0) {
					if m == dead {
						continue
					}
					if m.node.directory.Layout().HostOf(0, shard) != dead.String() {
						g.failf("hasty: the shard has moved, and no operator has said that its host is gone")
					}
					m.node.replicas.Force()
				}
				g.expectEverySite(10 * time.Second)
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

// B is cut off while A and C acknowledge edits. C then returns on unmarked copies from before, and a machine of A is late.
func TestAMachineThatBootsLateBesideAnOldDiskLosesNoEdit(t *testing.T) {
	t.Parallel()
	t.Run("all lose power", func(t *testing.T) { bootSlowlyBesideAnOldDisk(t, 0, 1, 2) })
	t.Run("B keeps running", func(t *testing.T) { bootSlowlyBesideAnOldDisk(t, 0, 2) })
}

func bootSlowlyBesideAnOldDisk(t *testing.T, losePower ...mesh.Site) {
	g := newGroups(1, nil)
	faults := func() {
		g.expectEditsAtA("at first")
		g.run(time.Second)
		copies := g.copyDisks(2)
		g.block(g.at(1), slices.Concat(g.at(0), g.at(2)), true, 1)
		g.expectEditsAtA("without B")
		slow := g.hostAt(0, mesh.ShardOf(g.setup.Docs[0]))
		for _, site := range losePower {
			g.stopAll(g.at(site)...)
		}
		g.putBack(copies)
		g.run(10 * time.Second) // until nothing that the stopped have sent is repeated
		clear(g.blocked)
		g.startAllBut(slow)
		g.run(time.Minute)
	}
	if err := g.play(1, g.settle, faults, g.startTheStopped, g.settle, g.auditGroups); err != nil {
		t.Error(err)
	}
}

func (g *groups) copyDisks(site mesh.Site) map[*machine]diskCopy {
	copies := map[*machine]diskCopy{}
	for _, m := range g.at(site) {
		copies[m] = diskCopy{m.disk.Clone(), m.table}
	}
	return copies
}

func (g *groups) putBack(copies map[*machine]diskCopy) {
	for m, old := range copies {
		m.disk, m.table = old.disk, old.table
	}
}

func (g *groups) startAllBut(late *machine) {
	for _, m := range g.machines {
		if m != late && m.node == nil {
			g.start(m)
		}
	}
}
