package replica

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/replication"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// BenchmarkUpdate writes and reads the message that is sent for every batch.
func BenchmarkUpdate(b *testing.B) {
	v := mesh.Vector{100_000, 200_000, 300_000}
	u := &update{replication.Update{Runs: sampleRuns(), Progress: Progress{
		Incarnation: 1 << 60, Serial: 1 << 20, View: view.Ballot{Round: 1 << 40, Digest: 1 << 63}, ClusterID: 1 << 60,
		Members: mesh.Everyone, Hears: mesh.Everyone, Up: mesh.Everyone, Installed: true, Active: true, Open: true, CaughtUp: true, Sound: true,
		Trimmed: v, Held: v, Voted: v, Committed: v, Archived: v, Recoverable: v,
	}}}
	b.ReportAllocs()
	for b.Loop() {
		must(decodeMessage(encodeMessage(u)))
	}
	b.ReportMetric(float64(len(encodeMessage(u))), "bytes")
}
