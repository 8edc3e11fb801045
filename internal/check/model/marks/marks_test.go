package marks

import (
	"flag"
	"testing"
)

var (
	seeds  = flag.Uint64("seeds", 1500, "how many random histories to check")
	length = flag.Int("length", 1, "of the first text, in the exhaustive search")
)

func TestEverySmallHistoryListsJustItsConflicts(t *testing.T) {
	t.Parallel()
	states, err := Explore(Rules{}, *length, 3)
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
	for name, rules := range map[string]Rules{
		"a second stamp": {OneStamp: true}, "stamps on replaced characters": {NoSelfStamps: true}, "telling": {UntoldUnborn: true},
		"a rival from each site": {OneRival: true}, "born patches that stay": {BornLeaveAtOnce: true}, "a settler apart": {SettlerIsAnAuthor: true},
		"inheriting": {NoInheriting: true}, "pooling": {NoPooling: true}, "a fence": {NoFence: true},
	} {
		seed := uint64(0)
		for ; seed < 20_000 && Run(rules, seed) == nil; seed++ {
		}
		if t.Log(name, "fails at seed", seed); seed == 20_000 {
			t.Errorf("no history needs %s", name)
		}
	}
}
