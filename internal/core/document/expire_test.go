package document

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A site that fetches a large edit's entry from the log needs its payload too.
func TestAPayloadDoesNotExpireWhileItsEntryIsInTheLog(t *testing.T) {
	payload := chunk.RefOf(chunk.History, []byte("a paste"))
	segments := []Segment{{To: mesh.Vector{1}}, {From: mesh.Vector{1}, To: mesh.Vector{2}, Payloads: []chunk.Ref{payload}}}
	record := &pb.Document{Manifest: &pb.Manifest{ImageVersion: pb.Numbers(mesh.Vector{2})}}
	for logged, want := range map[bool]int{false: 2, true: 1} {
		cutoff := Cutoff{UnixMS: 1, Logged: map[chunk.ID]bool{{Doc: "lease", Ref: payload}: logged}}
		if got := len(expirable("lease", segments, record, cutoff)); got != want {
			t.Errorf("logged: %v; %d segments may expire, and not %d", logged, got, want)
		}
	}
}
