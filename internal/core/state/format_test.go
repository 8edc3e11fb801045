package state

import (
	"bytes"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A build that cannot keep such a field up to date would only pass on a stale one.
func TestACheckpointDropsAFieldThatThisBuildDoesNotKnow(t *testing.T) {
	const laterField = "\xc2\x3e\x05later" // field 1000
	m := open(t)
	if err := m.Apply(0, &entry.Entry{Kind: entry.Begin, View: 1, Members: mesh.Everyone}); err != nil {
		t.Fatal(err)
	}
	saved, next := m.Freeze(mesh.Vector{})(), open(t)
	if err := next.decode(append(slices.Clone(saved), laterField...)); err != nil {
		t.Fatal(err)
	}
	if again := next.Freeze(mesh.Vector{})(); !bytes.Equal(again, saved) {
		t.Errorf("%q is saved again as %q", saved, again)
	}
}
