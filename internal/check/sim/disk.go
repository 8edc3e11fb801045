package sim

import "quillmesh.dev/quillmesh/internal/kv/kvtest"

// disk holds what has been synced. A write that is still on its way when
// its process dies may or may not arrive, which is all that a torn write can be to kv.Disk.
type disk = kvtest.Disk

func newDisk() *disk { return kvtest.NewDisk() }
