//go:build !race

package forks

import (
	"flag"
	"testing"
)

var steps = flag.Int("steps", 8, "how long the runs are")

func TestNobodyTakesTheWordOfAnEarlierTimeline(t *testing.T) {
	states, err := Check(*steps, "")
	if err != nil {
		t.Error(err)
	}
	t.Logf("%d states", states)
}

func TestEveryPartOfTheRuleIsNeeded(t *testing.T) {
	for _, weakened := range Weakenings {
		_, err := Check(*steps, weakened)
		if err == nil {
			t.Errorf("nothing breaks if we %s", weakened)
		}
		t.Logf("If we %s: %v", weakened, err)
	}
}
