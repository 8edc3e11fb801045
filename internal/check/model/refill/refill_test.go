package refill

import "testing"

const edits = 3

func TestNoEditIsLostWithAnyOneSite(t *testing.T) {
	states, err := Check(Rules{Edits: edits})
	if err != nil {
		t.Error(err)
	}
	t.Logf("%d states", states)
}

func TestEachRuleIsNeeded(t *testing.T) {
	for name, rules := range map[string]Rules{
		"install without texts": {InstallWithoutTexts: true},
		"trim without texts":    {TrimWithoutTexts: true},
		"report without texts":  {ReportWithoutTexts: true},
		"report uncommitted":    {ReportUncommitted: true},
	} {
		rules.Edits = edits
		_, err := Check(rules)
		if err == nil {
			t.Errorf("%s: nothing is lost", name)
		}
		t.Logf("%s: %v", name, err)
	}
}
