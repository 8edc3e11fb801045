package sim

import (
	"math/rand/v2"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// checkDisk opens a second replica on what a power cut would leave now, and holds it against
// what the first has told others. So a claim that runs ahead of a sync needs no crash to be caught.
func (p *process) checkDisk(h *hosted) {
	w, claimed := p.w, &h.status
	found, err := p.statusOnDisk(p.site.id, p.disk, h.shard)
	if err != nil {
		w.failf("unsynced: %s could not restart now: %v", p.name(), err)
		return
	}
	vouched := claimed.Voted
	vouched[p.site.id] = max(vouched[p.site.id], h.Condition().Applied[p.site.id])
	switch {
	case found.State.Promised.Less(claimed.State.Promised):
		w.failf("unsynced: %s shows a promise that is not on its disk", p.name())
	case !claimed.Installed || claimed.View.Less(found.View):
	case found.View != claimed.View:
		w.failf("unsynced: %s votes in a view that is not on its disk", p.name())
	case !found.Held.Includes(vouched):
		w.failf("unsynced: %s vouches for %v, and its disk has %v", p.name(), vouched, found.Held)
	case claimed.Pledged && found.State.Pledge == 0:
		w.failf("unsynced: %s shows a pledge that is not on its disk", p.name())
	}
}

// statusOnDisk is what a replica would say that started on a disk now.
func (p *process) statusOnDisk(site mesh.Site, d *disk, shard mesh.Shard) (replica.Status, error) {
	shadow, err := replica.Open(replica.Config{
		Site: site, Shard: shard, Disk: d, Board: p.board, Shared: p.newShared(), Limit: p.w.setup.Limit,
		Rand: rand.NewPCG(1, 1), Tuning: p.w.setup.Tuning, Learner: true,
	})
	if err != nil {
		return replica.Status{}, err
	}
	return shadow.Ready(p.Clock()).Status, nil
}

// checkErasure wants the committed entries of a copy that has voted on other disks of two sites, before it is erased. It reads the disks, and takes nobody's word.
// A disk that lacks the payload of an entry in its log cannot be opened.
func (g *groups) checkErasure(n *node, shard mesh.Shard) {
	if g.losesEdits || !slices.Contains(g.shards, shard) {
		return
	}
	read := func(m *machine) replica.Status {
		reader := &process{w: g.World, site: g.sites[m.site], board: pool.NewBoard(m.site, g.setup.Limit), gate: pool.NewGate(m.site, g.setup.Period)}
		status, _ := reader.statusOnDisk(m.site, m.disk, shard)
		return status
	}
	erased := read(n.machine)
	if erased.State.DiskInstalled != erased.View {
		return // It has only followed its last view.
	}
	needed, holders := erased.Held.Meet(g.committed[shard]), mesh.SiteSet(0)
	for _, m := range g.machines {
		if other := read(m); m != n.machine && !other.HasGaps && other.Held.Includes(needed) {
			holders = holders.With(m.site)
		}
	}
	if holders.Len() < 2 {
		g.failf("erased: %v erases shard %d, and only the sites %03b hold %v", n.machine, shard, holders, needed)
	}
}

// worthChecking picks the steps at which to check the disk, since that costs as much as a restart.
func (h *hosted) worthChecking(was *replica.Status) bool {
	if !h.slot.Writing() {
		return false
	}
	h.unchecked++
	return h.unchecked%128 == 0 || h.status.Installed && !was.Installed || h.status.Pledged && !was.Pledged
}

func (p *process) checkPromise(h *hosted, message []byte) {
	if ballot := view.ReadPromises(wire.NewReader(message[1:])).Proposal.Ballot; h.status.State.Promised.Less(ballot) {
		p.w.failf("unsynced: %s sends a promise that is not on its disk", p.name())
	}
}
