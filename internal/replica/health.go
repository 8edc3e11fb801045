package replica

import (
	"cmp"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// All that a replica believes of another site's health comes from probes, in three degrees:
// it is heard, it is also prompt, it is also timely. Only progress depends on them.

// listen works out who is heard, and which members of the roster are doing their share.
func (r *Replica) listen() {
	r.hears = 0
	for s := range r.others().All() {
		p := &r.peers[s]
		if r.since(p.heard) >= r.config.Tuning.Silence || p.foreign || r.isForeign(p.Lineage) {
			continue
		}
		r.hears = r.hears.With(s)
		if p.Live && p.CaughtUp && p.Epoch == r.epoch.Ballot && p.heard.at > p.present.at {
			p.present = p.heard
		}
	}
}

// absence is how long a site has not been doing its share.
func (r *Replica) absence(site mesh.Site) time.Duration { return r.since(r.peers[site].present) }

// prompt is the sites whose probes are not even late.
func (r *Replica) prompt() (sites mesh.Roster) {
	for s := range r.hears.All() {
		if r.since(r.peers[s].heard) < r.config.Tuning.Silence/3 {
			sites = sites.With(s)
		}
	}
	return sites
}

// timely is the sites whose entries come here as fast as any other way could bring them.
func (r *Replica) timely() (sites mesh.Roster) {
	for s := range r.hears.All() {
		if p := &r.peers[s]; r.since(p.heard) < r.config.Tuning.Silence/5 && p.roundTrip < r.config.Tuning.Silence/3 {
			sites = sites.With(s)
		}
	}
	return sites
}

// wellHeard is the sites that are timely here or at the third site. If one is not here, it is only the link that fails.
func (r *Replica) wellHeard() mesh.Roster {
	sites := r.timely()
	for s := range r.prompt().All() {
		sites |= r.peers[s].Timely
	}
	return sites
}

// distant is the sites that answer steadily, but slowly by every way.
func (r *Replica) distant() mesh.Roster { return r.prompt() &^ r.wellHeard() }

// fading is the sites that a meeting should not wait for.
func (r *Replica) fading() mesh.Roster {
	return r.others() &^ r.prompt() &^ r.wellHeard() &^ r.arbiters()
}

// best narrows some sites to those that are heard best.
func (r *Replica) best(sites mesh.Roster) mesh.Roster {
	return cmp.Or(sites&r.timely(), sites&r.prompt(), sites)
}

// arbiters is the members whose promise may be the only word on which of two clashing copies they
// witnessed. Meeting without one may keep both, which only the loss of its site excuses.
// That may be any of them: the promises can hold other clashes than the one seen here.
// An heir cannot know of a clash that its meeting will bring to light, and a move is no loss of a site.
func (r *Replica) arbiters() mesh.Roster {
	if !r.clash && !r.card.Heir && (r.promises == nil || !r.promises.Clash(r.epoch.Ballot)) {
		return 0
	}
	return r.epoch.Roster & r.hears
}
