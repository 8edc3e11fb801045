package formats

import "testing"

func TestNoBuildMeetsAFormatThatItCannotRead(t *testing.T) {
	states, breach := Search(Design)
	if t.Logf("%d states", states); breach != "" {
		t.Error(breach)
	}
}

func TestEveryRuleIsNeeded(t *testing.T) {
	for name, weaken := range map[string]func(*Rules){
		"AskEveryone":     func(r *Rules) { r.AskEveryone = false },
		"StampFirst":      func(r *Rules) { r.StampFirst = false },
		"CheckStamp":      func(r *Rules) { r.CheckStamp = false },
		"HeedLabels":      func(r *Rules) { r.HeedLabels = false },
		"StopAtTheLabels": func(r *Rules) { r.StopAtTheLabels = false },
	} {
		rules := Design
		weaken(&rules)
		_, breach := Search(rules)
		if t.Logf("without %s, %s", name, breach); breach == "" {
			t.Errorf("nothing goes wrong without %s", name)
		}
	}
}
