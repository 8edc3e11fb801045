package replica

import (
	"quillmesh.dev/quillmesh/internal/core/freshness"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// probedForFreshness counts a probe's answer if the two processes are a quorum.
func (r *Replica) probedForFreshness(site mesh.Site, status *Status, sentAt mesh.Instant) {
	if !r.view.IsQuorumWith(site, &status.State) {
		return
	}
	theirs := freshness.Tally{Installed: status.State.Installed, Voted: status.Voted, Committed: status.Committed, Recovering: !status.Sound}
	r.fresh.Probed(site, sentAt, r.tally(), theirs)
}

func (r *Replica) tally() freshness.Tally {
	return freshness.Tally{Installed: r.view.LastInstalled(), Voted: r.logs.Voted(), Committed: r.logs.Committed(), Recovering: !r.serving}
}

func (r *Replica) freshen(tick bool) {
	if tick && !r.view.LastInstalled().IsZero() {
		r.fresh.Sample(r.clock.Now, r.tally())
	}
	if r.fresh.Applied(r.state.applied) {
		r.stirred = true
	}
}

// vouchedFor reports whether a committed entry may be acknowledged here. A process speaks for its site only in
// an epoch that it installed: any successor starts from all of that, but knows nothing of what a zombie has caught up with.
func (r *Replica) vouchedFor(dot shardlog.Dot) bool {
	return r.view.Installed() && r.fresh.MayAcknowledge(dot)
}

// sureFor reports whether every entry committed before the call arrived is applied here.
// If not, it asks for a probe.
func (r *Replica) sureFor(c *call) bool {
	if r.fresh.SureAfter(c.arrived) {
		return true
	}
	if !c.probed {
		c.probed, r.out.Probe = true, true
	}
	return false
}
