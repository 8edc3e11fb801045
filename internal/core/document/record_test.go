package document

import (
	"bytes"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A build that cannot keep such a field up to date would only pass on a stale one.
func TestARecordDropsAFieldThatThisBuildDoesNotKnow(t *testing.T) {
	const laterField = "\xc2\x3e\x05later" // field 1000
	written := record{version: mesh.Vector{1, 2, 3}, changedMS: 7}
	saved := pb.Encode(written.proto(session{}, 0))
	m, err := decodeRecord("lease", append(slices.Clone(saved), laterField...))
	if err != nil {
		t.Fatal(err)
	}
	read := recordFrom(m, session{})
	if again := pb.Encode(read.proto(session{}, 0)); !bytes.Equal(again, saved) {
		t.Errorf("%q is saved again as %q", saved, again)
	}
}
