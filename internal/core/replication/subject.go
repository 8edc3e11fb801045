package replication

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
)

// Subject is the same for two updates whose largest runs begin at one place in one view, or zero for one without entries.
// A replica that keeps up asks again after each round trip. If each repeat were answered while the first is on a narrow line, that would never empty.
func (u *Update) Subject() uint64 {
	if len(u.Runs) == 0 {
		return 0
	}
	largest := slices.MaxFunc(u.Runs, func(a, b shardlog.Run) int {
		return cmp.Compare(shardlog.Size([]shardlog.Run{a}), shardlog.Size([]shardlog.Run{b}))
	})
	h := fnv.New64a()
	fmt.Fprintln(h, u.Progress.View, largest.Site, largest.After)
	return h.Sum64() | 1
}
