package pins

import "testing"

func TestALabelIsKnownAsEarlierImportsRecordedIt(t *testing.T) {
	for recorded, forms := range map[string][]string{
		"ARTICLE IISection 2": {"Section 2", "ARTICLE II.Section 2"},
		"Schedule 2Part B1":   {"1", "Part B1", "Schedule 2 Part B1"},
		"2b":                  {"b", "2.b"},
		"1.1(a)":              {"(a)", "1.1(a)"},
	} {
		if got := runTogether(forms); got != recorded {
			t.Errorf("the forms %q give %q, want %q", forms, got, recorded)
		}
	}
}
