package replica

import (
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
)

// otherSite is what this replica knows of another site's part in meetings.
type otherSite struct {
	present     mesh.Moment // when it last did its share as a member of the roster
	card        roster.Card
	cardAsked   mesh.Moment
	savingSince mesh.Moment // by its cards; Saving may be from a later update, which brings none
}

func (r *Replica) startClocks(clock Clock) {
	r.started = mesh.At(clock.Now)
	r.card.BornMS = uint64(max(0, clock.Wall.UnixMilli()))
	for s := range r.sites {
		r.sites[s].present = r.started
	}
}

func (r *Replica) probed(site mesh.Site, status *Status, sentAt mesh.Instant) {
	if !r.hear(site, &status.Progress) {
		return
	}
	r.health.Answered(site, sentAt)
	p := &r.sites[site]
	if p.cardAsked.IsZero() || sentAt >= p.cardAsked.Instant() {
		p.card, p.cardAsked = status.Card, mesh.At(sentAt)
		if !status.Saving {
			p.savingSince = mesh.Moment{}
		} else if p.savingSince.IsZero() {
			p.savingSince = r.now()
		}
	}
	if r.card.Unseated(r.config.Site, &status.Card) {
		r.fail(ErrFenced)
	}
	r.learnRetirement(status)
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
