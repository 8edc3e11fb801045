package passing

import "testing"

func TestNoReadGoesBackwards(t *testing.T) {
	states, err := Check("")
	if err != nil {
		t.Error(err)
	}
	t.Logf("%d states", states)
}

func TestEveryRuleIsNeeded(t *testing.T) {
	for _, weakened := range Weakenings {
		_, err := Check(weakened)
		if err == nil {
			t.Errorf("nothing breaks if we %s", weakened)
		}
		t.Logf("If we %s: %v", weakened, err)
	}
}
