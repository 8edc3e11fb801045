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

func TestALargeMessageFromTheDonorEndsTheFetchThatCrossedIt(t *testing.T) {
	r := Replica{catchingUp: catchingUp{fetching: errand{donor: mesh.RosterOf(1)}, fetches: 2, answered: 1}}
	ends := func(from mesh.Site, size int) bool {
		r.noteAnswer(&update{fetched: 1, runs: []run{{entries: [][]byte{make([]byte, size)}}}}, from)
		return r.fetching.donor == 0
	}
	if ends(1, bulkBytes/2) || ends(2, bulkBytes) || !ends(1, bulkBytes) {
		t.Error("it is not just the donor's large messages that end the wait")
	}
}

// The donor used to ignore this fetch, as one that had crossed its large answer.
func TestAFetchAfterAMeetingNeedClaimOnlyWhatWasCommitted(t *testing.T) {
	r := Replica{config: Config{Tuning: Standard}}
	r.logs[0].append(slot{data: make([]byte, bulkBytes)})
	r.logs[0].append(slot{data: []byte{0}})
	r.committed[0] = 1
	answers := func(have mesh.Vector) bool {
		r.out.Messages = nil
		(&fetch{number: 1, have: have}).deliver(&r, Address{Site: 1})
		return len(r.out.Messages) == 1
	}
	if !answers(mesh.Vector{}) || answers(mesh.Vector{}) {
		t.Error("a large answer is not sent just once")
	}
	if !answers(r.committed) {
		t.Error("the next fetch is ignored")
	}
}
