package text

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// The random histories cover malformed patches. They never have an unusable version.
func TestEditOnUnusableVersionIsRejected(t *testing.T) {
	for name, e := range map[string]Edit{
		"base below the watermark": {Base: mesh.Vector{1}},
		"base not yet applied":     {Base: mesh.Vector{2, 1}},
		"base includes the edit":   {Base: mesh.Vector{2, 0, 1}},
		"seen is not yet applied":  {Base: mesh.Vector{2}, Seen: mesh.Vector{2, 1}},
	} {
		d := New()
		write(d, Patch{Insert: "purged text"})
		write(d, Patch{Delete: 7})
		d.Settle(d.Version())
		tidyAll(d)
		e.Site, e.Patches = 2, []Patch{{Delete: 1}}
		if d.Fits(&e) || !d.Apply(&e).Rejected {
			t.Errorf("%s: the edit was accepted", name)
		}
		if got := d.Slice(d.Version(), 0, 99); got != "text" || d.Version() != (mesh.Vector{2, 0, 1}) {
			t.Errorf("%s: the text is %q at %v", name, got, d.Version())
		}
	}
}
