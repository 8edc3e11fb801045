package checkpoint

import (
	"reflect"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// This site may have voted for those entries, and may then be the only one to remember them.
func TestASnapshotOfTheSameViewKeepsTheEntriesBeyondItsLog(t *testing.T) {
	logs := shardlog.New(0, func(data []byte) int { return len(data) }, nil, func(*entry.Entry) mesh.Vector { return mesh.Vector{} })
	a, b, c := []byte("a"), []byte("b"), []byte("c")
	for _, data := range [][]byte{a, b, c} {
		logs.Append(0, shardlog.Slot[*entry.Entry]{Data: data})
	}
	r := NewReceiver(&Config{Logs: logs}, nil)
	for sameView, want := range map[bool][][]byte{true: {b, c}, false: {b}} {
		in := &Incoming{message: &pb.Snapshot{Floor: []uint64{1, 9, 0}}, tail: []shardlog.Run{{After: 1, Entries: [][]byte{b}}}}
		if got := r.logBeyond(in, sameView).Runs[0].Entries; !reflect.DeepEqual(got, want) {
			t.Errorf("in the same view: %v; the log goes on with %q, not %q", sameView, got, want)
		}
	}
}
