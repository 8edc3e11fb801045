//go:build long

package takeovers

import "testing"

func TestNoViewIsFormedWithAHostThatWasReplaced(t *testing.T) {
	for _, bounds := range []Bounds{{Claims: 2, Crashes: 1}, {Claims: 1, Crashes: 2}, {Claims: 3}} {
		states, err := Check(bounds, "")
		if t.Logf("%+v: %d states", bounds, states); err != nil {
			t.Error(err)
		}
	}
}

func TestEveryRuleIsNeeded(t *testing.T) {
	for _, weakened := range Weakenings {
		_, err := Check(Bounds{Claims: 2, Crashes: 1}, weakened)
		if t.Logf("If we %s: %v", weakened, err); err == nil {
			t.Errorf("nothing breaks if we %s", weakened)
		}
	}
}
