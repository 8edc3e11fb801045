package replica

import (
	"quillmesh.dev/quillmesh/internal/core/freshness"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// probedForFreshness counts a probe's answer if the two processes are a quorum.
func (r *Replica) probedForFreshness(site mesh.Site, status *Status, sentAt mesh.Instant) {
	if !r.view.IsQuorumWith(site, &status.State) {
		return
	}
	theirs := freshness.Tally{Installed: status.State.Installed, Voted: status.Voted, Committed: status.Committed, Decided: status.Decided, Recovering: !status.Sound}
	r.fresh.Probed(site, sentAt, r.tally(), theirs)
}

func (r *Replica) tally() freshness.Tally {
	return freshness.Tally{Installed: r.view.LastInstalled(), Voted: r.logs.Voted(), Committed: r.logs.Committed(), Recovering: !r.serving}
}

func (r *Replica) freshen(tick bool) {
	if tick && !r.view.LastInstalled().IsZero() {
		r.fresh.Sample(r.clock.Now, r.tally())
	}
	if r.fresh.Applied(r.state.Applied()) {
		r.service.Changed()
	}
}

func (l serviceLog) AcknowledgedBefore(entries mesh.Vector, ownVote *mesh.Vector) (bound mesh.Vector, isKnown bool) {
	logs := l.r.logs
	votes := freshness.Votes{Site: l.r.config.Site, Committed: logs.KnownCommitted()}
	for s := range l.r.others().All() {
		votes.Cast[s] = logs.VoteOf(s)
	}
	if votes.Cast[votes.Site] = logs.Voted(); ownVote != nil {
		votes.Cast[votes.Site] = ownVote.Meet(logs.Voted()) // It may be from a view that has been cut.
	}
	return votes.AcknowledgedBefore(entries)
}
