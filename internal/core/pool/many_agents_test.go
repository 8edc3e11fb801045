package pool

import (
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugEachNewAgentAddsToADaysDraws(t *testing.T) {
	known.Bug(t, "many-agents", "rows for")
	const agents = 5 * maxCounted
	v, a := Inputs{Today: 5, Board: NewBoard(0, MaxLimit)}, NewAccount(1, 0, MaxLimit)
	for i := range agents {
		op, _ := a.Admit(v, Request{Tokens: 1, Spender: SpenderOf("d", fmt.Sprint(i)).In("")})
		a.Apply(0, op)
	}
	if rows := a.applied.draws.of(5).len(); rows >= agents {
		t.Errorf("the day has %d rows for %d agents, of whom none has a cap", rows, agents)
	}
}
