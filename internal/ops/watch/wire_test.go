package watch

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/node/packtest"
)

// As a test, it checks that forwarding loses nothing of the samples.
func FuzzUnpack(f *testing.F) {
	packtest.Fuzz(f,
		&update{Events: []byte("e"), Gap: true, Head: position{Vector: [3]uint64{1, 2, 3}, Version: "v"}, AsOf: packtest.Origin.Add(time.Second), Beat: true},
		&event{1},
		&excerpt{Range: feed.Range{From: 1, To: 2}, Text: "é"},
	)
}
