package replica

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// listen works out who is heard, and which members of the roster are doing their share.
func (r *Replica) listen() {
	r.health.Update(r.peers.Strangers())
	for s := range r.health.Heard().All() {
		p, answered := r.peers.Of(s), r.health.LastAnswer(s)
		if p.Active && p.CaughtUp && p.View == r.epoch.Ballot && answered.Instant() > r.sites[s].present.Instant() {
			r.sites[s].present = answered
		}
	}
}

// absence is how long a site has not been doing its share.
func (r *Replica) absence(site mesh.Site) time.Duration { return r.since(r.sites[site].present) }

// wellHeard is the sites that are timely here or at the third site. If one is not here, it is only the link that fails.
func (r *Replica) wellHeard() mesh.Roster {
	sites := r.health.Up()
	for s := range r.health.Prompt().All() {
		sites |= r.peers.Of(s).Up
	}
	return sites
}

// distant is the sites that answer steadily, but slowly by every way.
func (r *Replica) distant() mesh.Roster { return r.health.Prompt() &^ r.wellHeard() }

// fading is the sites that a meeting should not wait for.
func (r *Replica) fading() mesh.Roster {
	return r.others() &^ r.health.Prompt() &^ r.wellHeard() &^ r.arbiters()
}

// arbiters is the members whose promise may be the only word on which of two clashing copies they
// witnessed. Meeting without one may keep both, which only the loss of its site excuses.
// That may be any of them: the promises can hold other clashes than the one seen here.
// An heir cannot know of a clash that its meeting will bring to light, and a move is no loss of a site.
func (r *Replica) arbiters() mesh.Roster {
	if !r.clash && !r.card.Heir && (r.promises == nil || !r.promises.Clash(r.epoch.Ballot)) {
		return 0
	}
	return r.epoch.Roster & r.health.Heard()
}
