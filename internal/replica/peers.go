package replica

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
)

// peer is what this replica knows of another site's.
type peer struct {
	Progress
	foreign     bool
	heard       moment // its last answer to a probe, which shows that both directions work
	present     moment // when it last did its share as a member of the roster
	roundTrip   time.Duration
	card        roster.Card
	cardAsked   moment
	savingSince moment // by its cards; Saving may be from a later update, which brings none
	sent        mesh.Vector
	ordered     uint64       // the nonce of its last snapshot
	bulk        mesh.Vector  // the end of the last large message to it
	busyUntil   mesh.Instant // until when that may be on its way
}

func (r *Replica) startClocks(clock Clock) {
	r.started = moment{clock.Now, true}
	r.card.BornMS = uint64(max(0, clock.Wall.UnixMilli()))
	for s := range r.peers {
		r.peers[s].present = r.started
	}
}

func (r *Replica) probed(site mesh.Site, status *Status, sentAt mesh.Instant) {
	if !r.hear(site, &status.Progress) {
		return
	}
	p := &r.peers[site]
	p.heard, p.roundTrip = r.now(), r.clock.Now.Sub(sentAt)
	if p.cardAsked.isZero() || sentAt >= p.cardAsked.at {
		p.card, p.cardAsked = status.Card, moment{sentAt, true}
		if !status.Saving {
			p.savingSince = moment{}
		} else if p.savingSince.isZero() {
			p.savingSince = r.now()
		}
	}
	if r.card.Unseated(r.config.Site, &status.Card) {
		r.fail(ErrFenced)
	}
	r.awaitFresh(site, status, sentAt)
}

// hear records a peer's progress, unless it belongs to another cluster.
func (r *Replica) hear(site mesh.Site, progress *Progress) bool {
	p := &r.peers[site]
	if p.foreign = r.isForeign(progress.Lineage); p.foreign {
		return false
	}
	if progress.Process != p.Process || progress.Serial > p.Serial {
		p.Progress = *progress
		r.count(site)
	}
	if progress.Installed {
		r.echoed = r.echoed.Join(progress.Committed)
	}
	return true
}

func (r *Replica) isForeign(lineage uint64) bool {
	return lineage != 0 && r.lineage != 0 && lineage != r.lineage
}

func (r *Replica) foreign() (sites mesh.Roster) {
	for s := range r.others().All() {
		if r.peers[s].foreign {
			sites = sites.With(s)
		}
	}
	return sites
}

// nearest picks the closest of the sites, avoiding one that just failed to answer if there is another.
func (r *Replica) nearest(sites, failed mesh.Roster) mesh.Site {
	if sites&^failed != 0 {
		sites &^= failed
	}
	best := sites.First()
	for s := range sites.All() {
		if r.peers[s].roundTrip < r.peers[best].roundTrip {
			best = s
		}
	}
	return best
}
