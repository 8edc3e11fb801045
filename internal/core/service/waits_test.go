package service

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pool"
)

// A silent site that nothing waits for is dropped only after 10 s, and only a hold's keeper can discard it.
func TestAnExpiredHoldWaitsForItsKeeper(t *testing.T) {
	const keeper, other = 1, 2
	r, made := newRig(t, 1<<30), time.Unix(1000, 0)
	inputs := pool.Inputs{Today: 5, Wall: made, Board: pool.NewBoard(keeper, 1000)}
	hold := pool.Request{Kind: pool.Reserve, Hold: "h", Tokens: 1, TTL: 2 * time.Second}
	op, verdict := pool.NewAccount(0, keeper, 1000).Admit(inputs, hold)
	if verdict != pool.Paid {
		t.Fatalf("the hold got the verdict %d", verdict)
	}
	r.apply(keeper, &entry.Entry{Kind: entry.Note, Op: op})
	for age, expired := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		r.BeginCycle(pool.Inputs{Now: r.clock, Today: 5, Wall: made.Add(age)}, time.Time{}, time.Time{})
		if r.WaitsFor(keeper) != expired || r.WaitsFor(other) {
			t.Errorf("after %v it waits for the keeper: %v; for another: %v", age, r.WaitsFor(keeper), r.WaitsFor(other))
		}
	}
}

func TestAHistoryAgesWhileItIsIndexedOnlyIfAnEditComes(t *testing.T) {
	for _, editComes := range []bool{false, true} {
		r := newRig(t, 1<<30)
		r.insert("w:1", "a")
		r.Submit(&History{Doc: "lease"}, "history")
		r.cycle(false)
		asked := r.clock
		if editComes {
			r.applyRemote("b")
		}
		r.clock = r.clock.Add(1200 * time.Millisecond)
		for cycles := 0; r.answers["history"].Past == nil; cycles++ {
			if r.cycle(true); cycles > 100 {
				t.Fatalf("the history got %v", r.answers["history"].Err)
			}
		}
		if freshAt := r.answers["history"].Past.FreshAt; editComes != (freshAt <= asked) {
			t.Errorf("an edit came: %v. The history is fresh as of %v after the question", editComes, freshAt.Sub(asked))
		}
	}
}
