package freshness

import "quillmesh.dev/quillmesh/internal/mesh"

// Votes is what a site knows of those of the view that it has installed.
type Votes struct {
	Site mesh.Site
	// Cast has the latest that it has heard of each other site. Its own may be as old as the entries that are asked about.
	Cast [mesh.Sites]mesh.Vector
	// Committed has all that it knows to be, and all that came with those votes.
	Committed mesh.Vector
}

// AcknowledgedBefore bounds what was acknowledged before some entries were logged, once another site has voted for those.
// That vote was cast after they were logged, so it does for the answer to a probe.
func (v Votes) AcknowledgedBefore(entries mesh.Vector) (bound mesh.Vector, isKnown bool) {
	for other := range mesh.Everyone.Without(v.Site).All() {
		if !v.Cast[other].Includes(entries) {
			continue
		}
		byBoth, third := v.Cast[other].Join(v.Committed), mesh.Third(v.Site, other)
		byBoth[third] = max(byBoth[third], v.Cast[v.Site][third])
		if isKnown {
			return bound.Meet(byBoth), true
		}
		bound, isKnown = byBoth, true
	}
	return bound, isKnown
}
