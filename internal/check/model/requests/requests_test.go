package requests

import "testing"

func TestARequestIsDecidedWithEveryEditAcknowledgedBeforeIt(t *testing.T) {
	states, err := Check("")
	if err != nil {
		t.Error(err)
	}
	t.Logf("%d states", states)
}

func TestEveryRuleIsNeeded(t *testing.T) {
	for _, weakened := range Weakenings {
		if _, err := Check(weakened); err == nil {
			t.Errorf("nothing breaks if we %s", weakened)
		}
	}
}
