package text

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

// "Conflicts that touch are one, which answers to the IDs of all." Once its parts have left the window, it keeps only some.
func TestBugAJoinedConflictForgetsTheIDsOfItsOldParts(t *testing.T) {
	known.Bug(t, "known-15", "does not answer to the ID of a part")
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

func TestBugALongInsertIsCutOnceItsWordsHaveChanged(t *testing.T) {
	known.Bug(t, "known-5", "bytes of")
	long := strings.Repeat("Pay é now. ", 10_000)
	r := newRivalry("Fees: none.")
	r.edit("ann", firstVersion, Patch{At: 6, Delete: 4, Insert: long}, nil)
	r.edit("bob", firstVersion, Patch{At: 6, Delete: 4, Insert: "free"}, nil)
	r.edit("cat", r.Version(), Patch{At: 100_000, Delete: 1, Insert: "x"}, nil)
	for _, rival := range r.conflicts()[0].Rivals {
		if rival.Author == "ann" && rival.Text != long {
			t.Errorf("the conflict has %d bytes of %d", len(rival.Text), len(long))
		}
	}
}
