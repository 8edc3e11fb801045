package service

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// FuzzVersion checks that only the very string that was issued, for that document, is accepted.
func FuzzVersion(f *testing.F) {
	s := signer{secret: Secret{1, 2}}
	issued := s.version("contract", document.Version{Vector: mesh.Vector{1, 300, 1 << 40}, Timeline: 1 << 31})
	f.Add("contract", issued)
	f.Add("contract2", issued)
	f.Add("contract", issued[:8]+"\n"+issued[8:])
	f.Add("contract", "")
	f.Fuzz(func(t *testing.T, doc, version string) {
		if _, ok := s.parse(doc, version); ok != (doc == "contract" && version == issued) {
			t.Fatalf("version %q of %q: accepted is %v", version, doc, ok)
		}
	})
}

func TestALargeEditHasTheUsualKey(t *testing.T) {
	s := signer{secret: Secret{1, 2}}
	edit, base := &Edit{ID: "a:1", Patches: []text.Patch{{At: 3, Insert: strings.Repeat("shall ", wire.Piece)}}}, mesh.Vector{1, 2, 3}
	var patches wire.Writer
	document.WriteBody(&patches, edit.body())
	if got, want := s.keyOfEncoded(edit, base, patches), s.key(edit, base); got != want {
		t.Errorf("its key is %x, not %x", got, want)
	}
}
