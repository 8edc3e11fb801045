package replica

import (
	"quillmesh.dev/quillmesh/internal/mesh"
)

func (r *Replica) probed(site mesh.Site, status *Status, sentAt mesh.Instant) {
	if !r.hear(site, &status.Progress) {
		return
	}
	r.health.Answered(site, r.view.HealthOf(site, &status.Progress, &status.State, sentAt))
	r.sleep.answers[site] = answer{status, sentAt}
	r.learnFrom(site, status, sentAt)
}

// learnFrom takes in what an answer says of the view, and what it proves of freshness.
func (r *Replica) learnFrom(site mesh.Site, status *Status, sentAt mesh.Instant) {
	r.fail(r.view.Probed(site, &status.Progress, &status.State, sentAt))
	r.probedForFreshness(site, status, sentAt)
}

// hear records a peer's progress, unless it belongs to another cluster.
func (r *Replica) hear(site mesh.Site, progress *Progress) bool {
	if r.peers.Record(site, progress) {
		r.logs.Count(site, progress.Votes())
	}
	if r.peers.Foreign().Has(site) {
		return false
	}
	if progress.Installed {
		r.fresh.Confirm(progress.Committed)
	}
	return true
}
