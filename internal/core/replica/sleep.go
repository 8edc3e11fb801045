package replica

import (
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Most of a node's shards have nothing to do, and every answer to a probe would step them all. So a replica that is
// idle sleeps: it takes a step only for an input, for an answer that brings news, and once in every SleepTick.
//
// An answer that repeats the last one is still a proof of freshness. The sleeper has applied all that it and that site
// have voted for, and casts no vote while it sleeps. So package freshness would accept the answer at once, and does when it wakes.
// Nothing is agreed with the other sites, which cannot tell a sleeper from any other idle replica.

// sleep is what a replica needs in order to take answers without a step.
type sleep struct {
	asleep  bool
	freshAt mesh.Instant
	answers [mesh.Sites]answer
}

// answer is a site's last answer to a probe.
type answer struct {
	status *Status
	sentAt mesh.Instant
}

// Reassure is Probed for a replica that may be asleep. If it reports true, the replica needs no step,
// and the FreshAt of its last Ready has moved on to freshAt. Otherwise the caller must call Probed.
func (r *Replica) Reassure(clock *Clock, site mesh.Site, status *Status, sentAt mesh.Instant) (freshAt mesh.Instant, ok bool) {
	s := &r.sleep
	if !s.asleep || len(r.inputs) > 0 || !r.config.Shared.follows() {
		return 0, false
	}
	last := &s.answers[site]
	repeats := status == last.status || *status == *last.status
	if !repeats || sentAt < last.sentAt || !r.state.Account.Idle(r.config.Board, clock.Today) {
		return 0, false
	}
	r.health.SetTime(clock.Now)
	r.health.Answered(site, r.view.HealthOf(site, &status.Progress, &status.State, sentAt))
	if r.health.Up() != r.others() {
		return 0, false
	}
	*last, s.freshAt = answer{status, sentAt}, max(s.freshAt, sentAt)
	return s.freshAt, true
}

// fallAsleepIfIdle ends a tick's cycle.
func (r *Replica) fallAsleepIfIdle() {
	if !r.idle() {
		return
	}
	r.sleep.asleep, r.sleep.freshAt = true, r.out.FreshAt
	r.out.Asleep, r.out.Wake = true, r.config.Tuning.SleepTick
}

// idle reports whether all three sites work in one view, and have the same entries, all of them applied here.
// Only then is no timer of the protocol running, so sleeping never delays the response to a failure.
func (r *Replica) idle() bool {
	nothingDue := r.out.Wake == r.config.Tuning.IdleTick && len(r.unsynced) == 0 && len(r.out.Lagging) == 0
	if !nothingDue || !r.serving || !r.writable() || r.health.Up() != r.others() {
		return false
	}
	own := &r.out.Status
	if !r.atRest(own) || r.view.OverridePending() || !r.state.Account.Idle(r.config.Board, r.clock.Today) {
		return false
	}
	for site := range r.others().All() {
		theirs := r.sleep.answers[site].status
		newest := theirs != nil && theirs.Progress == *r.peers.Of(site)
		if !newest || !r.atRest(theirs) || !r.view.IsQuorumWith(site, &theirs.State) {
			return false
		}
	}
	return true
}

// atRest reports whether a replica works in this one's view, and knows of exactly the entries that are applied here.
func (r *Replica) atRest(s *Status) bool {
	applied := r.state.Applied()
	works := s.View == r.view.Current().Ballot && s.Members == mesh.Everyone && s.Active && s.CaughtUp && !s.Saving
	return works && s.Held == applied && s.Voted == applied && s.Committed == applied
}

// wake tells the other parts of the answers that came while the replica slept. It comes before the cycle's inputs.
func (r *Replica) wake() {
	r.sleep.asleep = false
	for site := range r.others().All() {
		last := r.sleep.answers[site]
		r.learnFrom(site, last.status, last.sentAt)
	}
	r.view.Observe()
	r.freshen(true)
	r.state.Docs.SetTime(r.documentTime())
	r.noteServing()
	r.catchUp()
}
