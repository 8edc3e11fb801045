package figure

import (
	"strings"
	"testing"
)

// Each change is written as before|deleted|inserted|after.
func TestAChangeCutsOnlyTheFiguresThatGoOnBeyondIt(t *testing.T) {
	for change, want := range map[string]string{
		"USD |1|2|,500,000 in all":       "|,500,000",
		"USD 1,|50|75|0,000, or less":    "1,|0,000",
		"USD 1|,|.|500.":                 "1|500",
		"pay 15||0| euros":               "15|",
		"pay 1\u00a0500\u00a0|0|9|00 kr": "1\u00a0500\u00a0|00",
		"付|三|五|百万円":                      "|百万",
		"10| and ||20":                   "10|20",
		"USD |1,500|2,500| in all":       "|",
		"clauses 1, |2|3|, 4":            "|",
		"within 30|| business| days":     "|",
		"by 15/|03|06|/2027.":            "15/|/2027",
		"EUR |1|2| 500 000 net":          "| 500 000",
		"clause |1|2| 30 days":           "|",
		"in 2027.|| 5 more|":             "|",
	} {
		parts := strings.Split(change, "|")
		if head, tail := Cut(parts[0], parts[1], parts[2], parts[3]); head+"|"+tail != want {
			t.Errorf("%q leaves %q and %q, want %q", change, head, tail, want)
		}
		whole, from := []rune(parts[0]+parts[1]+parts[3]), len([]rune(parts[0]))
		read := func(from, to int) string { return string(whole[min(from, len(whole)):min(to, len(whole))]) }
		if head, tail := CutIn(read, from, from+len([]rune(parts[1])), parts[2]); head+"|"+tail != want {
			t.Errorf("in a text, %q leaves %q and %q, want %q", change, head, tail, want)
		}
	}
}
