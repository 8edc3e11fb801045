package pool

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Extremes returns the slowest and the fastest of the wall clocks within hearing, this node's included.
// Slowest is zero if no other site's is heard, so that nothing ever seems old on one clock's word.
func (g *Gate) Extremes(now mesh.Instant, own time.Time) (slowest, fastest time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	own = own.Round(0) // Otherwise Go would compare monotonic readings.
	fastest = own
	for site := range mesh.Everyone.Without(g.site).All() {
		r := g.readings[site]
		if !r.recent(now) {
			continue
		}
		theirs := r.wall.Add(now.Sub(r.at))
		if slowest.IsZero() {
			slowest = own
		}
		if theirs.Before(slowest) {
			slowest = theirs
		}
		if theirs.After(fastest) {
			fastest = theirs
		}
	}
	return slowest, fastest
}
