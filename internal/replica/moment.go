package replica

import (
	"math"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// moment is when something last happened. The zero value is never.
type moment struct {
	at       mesh.Instant
	happened bool
}

func (m moment) isZero() bool { return !m.happened }

func (r *Replica) now() moment { return moment{r.clock.Now, true} }

func (r *Replica) since(m moment) time.Duration {
	if m.isZero() {
		return math.MaxInt64
	}
	return r.clock.Now.Sub(m.at)
}
