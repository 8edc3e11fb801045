package placement

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const (
	// mostDoublings makes the longest wait eight minutes.
	mostDoublings = 5
	// forgetRelapsesAfter is well beyond that.
	forgetRelapsesAfter = 30 * time.Minute
)

// Relapses keeps shards from a node that is steady only while it has none. Each time that it becomes unsteady with shards, the wait for more doubles.
// A restart forgets them, so that a node that was mended need not wait.
type Relapses struct {
	process     uint64
	count       int
	wasUnsteady bool
	unsteadyAt  mesh.Instant // last
}

// Observe takes the present state of one of the node's processes.
func (r *Relapses) Observe(now mesh.Instant, process uint64, isUnsteady, hosts bool) {
	if process != r.process || now.Sub(r.unsteadyAt) >= forgetRelapsesAfter {
		r.process, r.count = process, 0
	}
	if isUnsteady && !r.wasUnsteady && hosts {
		r.count++
	}
	if r.wasUnsteady = isUnsteady; isUnsteady {
		r.unsteadyAt = now
	}
}

// MustWait reports whether the node should get no shard that another is willing to keep. The first time, being unsteady is wait enough.
func (r *Relapses) MustWait(now mesh.Instant) bool {
	return r.count > 1 && now.Sub(r.unsteadyAt) < health.Probation<<min(r.count-1, mostDoublings)
}
