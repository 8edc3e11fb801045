package text

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugAnOldJoinedConflictForgetsTheIDsOfItsMiddleParts(t *testing.T) {
	known.Bug(t, "known-15", "it does not answer")
	const parts = 40
	r := newRivalry(strings.Repeat("a word, ", parts))
	for i := range parts {
		r.edit("ann", firstVersion, Patch{At: 8*i + 2, Delete: 3, Insert: "ann"}, nil)
		r.edit("bob", firstVersion, Patch{At: 8*i + 2, Delete: 3, Insert: "bob"}, nil)
	}
	middle := r.conflicts()[parts/2]
	r.edit("cat", firstVersion, Patch{Delete: 8 * parts}, nil)
	r.purgeAndRestart()
	if _, found := r.Freeze().FindConflict(r.Version(), middle.ID); !found {
		t.Error("it does not answer to the ID of its middle part")
	}
}

func TestBugAConflictCutsALongInsertThatHasBeenChanged(t *testing.T) {
	known.Bug(t, "known-5", "its words are cut")
	r := newRivalry("Pay now.")
	r.edit("ann", firstVersion, Patch{At: 4, Delete: 3, Insert: strings.Repeat("later ", 16_000)}, nil)
	r.edit("bob", firstVersion, Patch{At: 4, Delete: 3, Insert: "soon"}, nil)
	r.edit("cat", r.Version(), Patch{At: 1000, Delete: 1, Insert: "X"}, nil)
	if r.conflicts()[0].Cut {
		t.Error("its words are cut")
	}
}
