package text

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func (r *rivalry) applyAs(id, author string, base mesh.Vector, patch Patch) {
	seen := r.Version()
	r.Apply(&Edit{
		Site: 1, Base: base, Seen: seen, Key: seen.Sum(), ID: id, Author: Author{Name: author}, Patches: []Patch{patch},
	})
}

// Ann's first Backspace is on its way when Bob's "45" arrives. Her second is sent on a base that lacks both.
func TestATypistsEditsAreOneSideWhateverTheirBases(t *testing.T) {
	for _, c := range []struct{ name, first, second, want string }{
		{"one page", "ann/~typist/a/p:1", "ann/~typist/a/p:over1", "30 [{ann 60} {bob 45}]"},
		{"a page and the one that took up its draft", "ann/~typist/a/p:1", "ann/~typist/a/q:over1", "30 [{ann 60} {bob 45}]"},
		{"two tabs", "ann/~typist/a/p:1", "ann/~typist/b/p:over1", "30 [{ann 603} {bob 45} {ann 0}]"},
		{"a program with a path for a name", "ann/keys/a/p:1", "ann/keys/a/p:2", "30 [{ann 603} {bob 45} {ann 0}]"},
		{"a program", "ann/p:1", "ann/p:over1", "30 [{ann 603} {bob 45} {ann 0}]"},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newRivalry("in 30 days")
			r.applyAs(c.first, "ann", firstVersion, Patch{At: 4, Delete: 1})
			r.applyAs("bob:1", "bob", firstVersion, Patch{At: 3, Delete: 2, Insert: "45"})
			r.applyAs(c.second, "ann", firstVersion, Patch{At: 3, Delete: 1})
			r.applyAs("ann:2", "ann", r.Version(), Patch{At: 3, Insert: "60"})
			r.wantWordings(t, c.want)
		})
	}
}

// Ann types behind the old words, and then deletes them. Her new ones never meet Bob's change, so they are in no side.
func TestAConflictIsCutIfATypistsWordingLacksWhatSheTypedFirst(t *testing.T) {
	r := newRivalry("in 30 days")
	r.applyAs("ann/~typist/a/p:1", "ann", firstVersion, Patch{At: 10, Insert: "a month"})
	r.applyAs("bob:1", "bob", firstVersion, Patch{At: 3, Delete: 2, Insert: "45"})
	r.applyAs("ann/~typist/a/p:over1", "ann", firstVersion, Patch{At: 3, Delete: 7})
	r.wantWordings(t, "30 days [{bob 45 days} {ann }] cut")
}
