package text

import (
	"runtime/debug"
	"strings"
	"sync"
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

// The parts of a large text's image are written by onCores, and a chunk that cannot be read panics in one of them.
// Only the caller's goroutine is within document.Contain, so the panic must reach that goroutine.
func TestBugAnUnreadableChunkOnAnotherCoreEndsTheProcess(t *testing.T) {
	known.Bug(t, "DESIGN-1", "panic: text: what it keeps")
	defer func() {
		if got := recover(); got != ErrUnreadable {
			t.Errorf("the caller recovers %v", got)
		}
	}()
	var begun sync.WaitGroup
	begun.Add(2)
	onCores(2, 2, func(int) {
		begun.Done()
		begun.Wait() // Each goroutine now has one part.
		if isCaller := strings.Contains(string(debug.Stack()), "testing.tRunner"); !isCaller {
			panic(ErrUnreadable)
		}
	})
}
