package replica

import (
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/precedence"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// stamp gives an entry that is about to be logged its place among any rivals.
func (r *Replica) stamp(e *entry.Entry) {
	end := precedence.End{View: r.view.Current().Ballot, Seq: r.logs.Held()[r.config.Site] + 1}
	e.Stamps = r.bounds.Stamp(r.clock.Now, end)
}

// givesBounds is false in a view of two, which has no arbiter.
func (r *Replica) givesBounds() bool {
	return r.writable() && r.view.Current().Members == mesh.Everyone
}

// commitUnrivalled counts this site's vote with that of an entry's own site, if no rival comes before the entry here, or still can.
func (r *Replica) commitUnrivalled() {
	r.neededBounds = precedence.Stamps{}
	if !r.view.Installed() || r.view.Conflict() || r.installing() {
		return
	}
	entries, seconded := r.logs.Committed(), r.logs.Seconded()
	if entries.Includes(seconded) {
		return
	}
	bounds := r.bounds.Passed(r.view.Current().Ballot, r.logs.Held())
	for author := range r.others().All() {
		other := mesh.Third(r.config.Site, author)
		for ; entries[author] < seconded[author]; entries[author]++ {
			e := r.logs.At(author, entries[author]+1).Entry
			if stamp := e.Stamps[r.config.Site]; stamp >= bounds[other] {
				r.neededBounds[other] = stamp + 1
				break
			}
		}
	}
	r.logs.Learn(entries)
}

// watchersWaitFor reports whether an edit is being shown late for want of a site's bounds.
func (r *Replica) watchersWaitFor(site mesh.Site) bool {
	return r.neededBounds[site] != 0 && r.anyWatched()
}

// reportPosition lets the node give this replica's bounds, and take in the other sites', while the replica takes no step.
func (r *Replica) reportPosition() {
	site, current := r.config.Site, r.view.Current().Ballot
	p := precedence.Position{View: current, Held: r.logs.Held(), Writes: r.givesBounds(), Needs: r.neededBounds}
	p.InUse = r.state.Docs.AnyOpen() || r.anyWatched()
	for s := range r.others().All() {
		if peer := r.peers.Of(s); peer.View == current && peer.Held[site] == p.Held[site] {
			p.InStep = p.InStep.With(s)
		}
	}
	if r.bounds.Report(p) {
		r.out.Wake = 0
	}
}
