package replica

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Each answer led to another fetch, so repeats multiplied them without end (found by seed 23770 at dee5f88).
func TestOnlyOneAnswerLeadsToTheNextFetch(t *testing.T) {
	var r Replica
	ask := func() { r.fetching, r.fetches = errand{donor: mesh.RosterOf(1)}, r.fetches+1 }
	answer := func(number uint64) (ended bool) {
		(&update{fetched: number}).deliver(&r, Address{Site: 1})
		return r.fetching.donor == 0
	}
	ask()
	ask()
	if !answer(1) {
		t.Error("a late answer is not taken")
	}
	if ask(); answer(1) || answer(2) {
		t.Error("a repeat, or the answer to a retry, ends a later fetch")
	}
	if !answer(3) {
		t.Error("the last fetch's answer is not taken")
	}
}
