package timelines

import "testing"

const steps = 7

func TestOnlyADiskOfTheSameHistoryEntersAView(t *testing.T) {
	histories, err := Check(steps, "")
	if err != nil {
		t.Error(err)
	}
	t.Logf("%d histories", histories)
}

func TestEveryPartOfTheRuleIsNeeded(t *testing.T) {
	for _, weakened := range Weakenings {
		_, err := Check(steps, weakened)
		if err == nil {
			t.Errorf("nothing breaks if we %s", weakened)
		}
		t.Logf("If we %s: %v", weakened, err)
	}
}
