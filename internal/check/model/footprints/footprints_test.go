package footprints

import (
	"flag"
	"testing"
)

var (
	seeds   = flag.Uint64("seeds", 200, "how many random histories to check")
	length  = flag.Int("length", 3, "of the first text, in the exhaustive search")
	entries = flag.Int("entries", 2, "in each of its histories")
)

func TestEverySmallHistoryListsJustItsConflicts(t *testing.T) {
	t.Parallel()
	states, err := Explore(Rules{}, *length, *entries)
	if t.Log(states, "states"); err != nil {
		t.Error(err)
	}
}

func TestRandomHistoriesListJustTheirConflicts(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		if err := Run(Rules{}, seed); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		without Rules
		seed    uint64 // the first whose history shows it
	}{
		{Rules{NoSelf: true}, 0}, {Rules{UntoldUnborn: true}, 0}, {Rules{OneRival: true}, 0},
		{Rules{BornLeaveAtOnce: true}, 0}, {Rules{SettlerIsAnAuthor: true}, 0}, {Rules{NoInheriting: true}, 0}, {Rules{NoPooling: true}, 3}, {Rules{NoFence: true}, 145},
	} {
		if err := Run(Rules{}, c.seed); err != nil {
			t.Errorf("seed %d: %v", c.seed, err)
		}
		if Run(c.without, c.seed) == nil {
			t.Errorf("seed %d passes with %+v", c.seed, c.without)
		}
	}
}
