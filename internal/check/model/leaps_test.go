//go:build !race

package model

import (
	"errors"
	"testing"
)

// A's second machine has a fast clock, and its first view change there fails. So its view outranks all that follow the return.
func TestASiteReturnsToAMachineWithAFastClock(t *testing.T) {
	search := func(weakened Weakening) error {
		m := Model{
			Bounds: Bounds{Writes: 1, ViewChanges: 3, Restarts: 3, BadDisks: 3, Resumptions: 2, CatchUps: 2, FastClocks: 1},
			Start:  OneRetired, OneGoodDisk: true, Clocked: true, SafetyOnly: true, Leaps: true, Weakened: weakened,
		}
		maxStates := int64(1e6)
		if *long {
			m.ViewChanges, m.Resumptions, maxStates = 4, 3, 100e6
		}
		pair, second := group{0, 1, noSlot}, makeBallot(fastRound+1, 2)
		return m.exhaustAfter(t, maxStates, []action{
			{kind: restart, disk: emptyDisk}, {kind: coordinate, slot: 1, group: pair, fast: true}, {kind: coordinate, slot: 1, group: pair},
			{kind: promise, ballot: second}, {kind: install, ballot: second}, {kind: install, slot: 1, ballot: second},
			{kind: restart, seal: leftSeal}, {kind: restart, slot: 1, disk: emptyDisk},
		})
	}
	if err := search(""); err != nil {
		t.Error(err)
	}
	for _, weakened := range []Weakening{PlanAcrossALeap, EnterAcrossALeap, OnlyTheLastLeap} {
		err := search(weakened)
		if _, found := errors.AsType[*Counterexample](err); !found {
			t.Errorf("nothing breaks if we %s", weakened)
		}
		t.Logf("If we %s:\n%v", weakened, err)
	}
}
