package pool

import "testing"

func TestAnAgentDrawsUnderTheSpellingOfACapFromRelease04(t *testing.T) {
	var caps Caps
	want := func(spellings map[string]string) {
		t.Helper()
		for agent, want := range spellings {
			if got := caps.Spelling(agent); got != want {
				t.Errorf("%s draws as %s, and not as %s", agent, got, want)
			}
		}
	}
	caps.Set(EachAgent, 9, 1)
	caps.Set("agent:Drafter", 5, 2)
	want(map[string]string{"Drafter": "Drafter", "drafter": "Drafter", "DRAFTER": "Drafter", "Other": "other"})
	caps.Set("agent:drafter", 7, 3)
	want(map[string]string{"Drafter": "Drafter", "drafter": "drafter"})
	caps.Set("agent:Drafter", NoLimit, 4)
	want(map[string]string{"Drafter": "drafter", "DRAFTER": "drafter"})
}
