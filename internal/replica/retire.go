package replica

import (
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
)

// retirement frees a pair from the third site, so that either may restart without it (rule 9).
type retirement struct {
	retiring                  bool
	overrideAsked, overriding mesh.Moment
	pledging                  roster.Ballot // the epoch in which this process pledged
	pledged                   roster.Ballot // the same, once that is on disk
}

// Retire drops and retires a site that is silent now, if there is one. Condition says when it is done.
func (r *Replica) Retire() { r.retiring = true }

// ProcessEnded reports that another site's process has ended. Its successor must meet both other sites in any case,
// so retiring that site at once costs nothing. A wrong report can cost time, but never an edit.
func (r *Replica) ProcessEnded(site mesh.Site) {
	r.inputs = append(r.inputs, func() { r.health.ReportEnded(site) })
}

// Override is an operator's word that whatever is missing now is gone for good: the sites
// within hearing meet though the rules forbid it, and edits that only the missing disks held are lost.
func (r *Replica) Override() {
	r.retiring = true
	r.inputs = append(r.inputs, func() { r.overrideAsked = r.now() })
}

// heedOverride gives this replica time to notice the loss that the operator already knows of.
func (r *Replica) heedOverride() {
	if r.since(r.overrideAsked) >= 3*r.config.Tuning.Silence {
		return
	}
	if why, _ := r.unwritable(); why != nil {
		r.overriding, r.overrideAsked = r.now(), mesh.Moment{}
	}
}

// forcing lapses, so that a forgotten override cannot act on a later fault.
func (r *Replica) forcing() bool { return r.since(r.overriding) < r.config.Tuning.DropAfter }

func (r *Replica) retired() bool {
	return r.epoch.Roster != mesh.Everyone && r.syncedCard.Voters.Sites == r.epoch.Roster
}

// soundSolePartner finds a site whose replica has kept running, and holds all that this site can have acknowledged.
func (r *Replica) soundSolePartner() (mesh.Site, bool) {
	for s := range r.health.Heard().All() {
		if r.peers.Of(s).CoversFor(r.config.Site) {
			return s, true
		}
	}
	return 0, false
}

// learnRetirement has a learner write down that its site and another have retired the third. It may take over
// from a dead node on that other site's word alone, and the retired site's disk may be an old one that names other voters.
func (r *Replica) learnRetirement(partner *Status) {
	if r.config.Learner && partner.CoversFor(r.config.Site) && !r.card.Knows(&partner.Card.Record) {
		r.card.Learn(&partner.Card.Record)
		r.saveCard(nil)
	}
}

// retirementDue reports whether a pair should retire the third site without being asked. A pledge made while
// the partner is away too would retire nobody, and would keep this site from pairing with the third if that returned first.
func (r *Replica) retirementDue(pair mesh.Roster) bool {
	third := (mesh.Everyone &^ pair).First()
	silence := min(r.since(r.health.LastAnswer(third)), r.since(r.started))
	gone := r.health.Ended(third) || silence >= r.config.Tuning.RetireAfter
	return gone && r.health.Prompt()&pair != 0
}

func (r *Replica) retire() {
	if r.health.Heard().Len() != 1 {
		r.retiring = false // nobody to retire, or nobody to do it with
	}
	pair := r.epoch.Roster
	if !r.live() || !r.logs.Open() || pair == mesh.Everyone {
		return
	}
	partner := r.peers.Of(pair.Without(r.config.Site).First())
	together := partner.View == r.epoch.Ballot

	if r.pledging != r.epoch.Ballot && (r.retiring || r.retirementDue(pair) || together && partner.Pledged) {
		ballot := r.epoch.Ballot
		r.card.Pledge, r.pledging = pair, ballot
		r.saveCard(func() { r.pledged = ballot })
	}
	if r.card.Pledge == pair && r.card.Voters.Sites != pair && together && partner.Pledged {
		r.card.Retire()
		r.saveCard(nil)
	}
	if r.retired() && together && partner.Retired {
		r.retiring = false
	}
}
