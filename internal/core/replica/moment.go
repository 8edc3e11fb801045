package replica

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func (r *Replica) now() mesh.Moment { return mesh.At(r.clock.Now) }

func (r *Replica) since(m mesh.Moment) time.Duration { return r.clock.Now.Since(m) }
