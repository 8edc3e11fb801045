package text

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// "Conflicts that touch are one, which answers to the IDs of all." Once its parts have left the window, it keeps only some.
func TestBugAJoinedConflictForgetsTheIDsOfItsOldParts(t *testing.T) {
	const parts = 40
	r := newRivalry(strings.Repeat("a word, ", parts))
	for i := range parts {
		r.edit("ann", firstVersion, Patch{At: 8*i + 2, Delete: 3, Insert: "ann"}, nil)
		r.edit("bob", firstVersion, Patch{At: 8*i + 2, Delete: 3, Insert: "bob"}, nil)
	}
	apart := r.conflicts()
	r.edit("cat", firstVersion, Patch{Delete: 8 * parts}, nil)
	r.purgeAndRestart()
	if _, found := r.Freeze().FindConflict(r.Version(), apart[parts/2].ID); !found {
		t.Error("the joined conflict does not answer to the ID of a part")
	}
}

// Promise 8. Ann has three inserts in flight at one place, and Bob has seen the two that the merge puts on the outside.
func TestBugAnInsertBetweenTwoOfThreeInFlightMeetsTheThirdUnlisted(t *testing.T) {
	r := newRivalry("Pay within  days.")
	for _, key := range []uint64{10, 12, 11} {
		words := map[uint64]string{10: "[", 11: "45", 12: "]"}[key]
		r.Apply(&Edit{Base: firstVersion, Key: key, Author: Author{Name: "ann"}, Patches: []Patch{{At: 11, Insert: words}}})
	}
	r.edit("bob", mesh.Vector{3}, Patch{At: 12, Insert: "60"}, nil)
	if len(r.conflicts()) == 0 {
		t.Errorf("the text is %q, and no conflict is listed", r.Slice(r.Version(), 0, 100))
	}
}
