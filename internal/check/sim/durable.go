package sim

import (
	"math/rand/v2"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/wire"
)

// checkDisk opens a second replica on what a power cut would leave now, and holds it against
// what the first has told others. So a claim that runs ahead of a sync needs no crash to be caught.
func (p *process) checkDisk(h *hosted) {
	w, claimed := p.w, &h.status
	shadow, err := replica.Open(replica.Config{
		Site: p.site.id, Shard: h.shard, Disk: p.disk, Board: p.board, Shared: p.newShared(), Limit: w.setup.Limit,
		Rand: rand.NewPCG(1, 1), Tuning: w.setup.Tuning, Learner: true,
	})
	if err != nil {
		w.failf("unsynced: %s could not restart now: %v", p.name(), err)
		return
	}
	found := shadow.Ready(p.Clock()).Status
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
