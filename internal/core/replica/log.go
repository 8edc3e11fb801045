package replica

import (
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
)

// slot is an entry's bytes, and until it is applied the entry itself.
type slot = shardlog.Slot[*entry.Entry]
