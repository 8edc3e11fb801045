//go:build long

package conformance

import (
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// Edits of one author never conflict, so they cannot garble its suggestion.
func TestAnOldSuggestionConflictsOnlyWithAnotherAuthorsEdits(t *testing.T) {
	_, n, _ := start(t, lab.Config{Binary: withShortWindow(t), Delays: &lab.Delays{}})
	type change struct {
		by    string
		patch object
	}
	cases := []struct {
		changes []change
		meets   bool
	}{
		{[]change{{"ann", object{"at": 6, "delete": 5}}}, false},
		{[]change{{"ann", object{"at": 0, "delete": 4, "insert": "owe "}}}, false},
		{[]change{{"bob", object{"at": 6, "delete": 5}}}, true},
		{[]change{{"bob", object{"at": 6, "delete": 5}}, {"ann", object{"at": 6, "insert": " weeks"}}}, true},
		{[]change{{"bob", object{"at": 0, "delete": 4}}, {"ann", object{"at": 0, "insert": "owe "}}}, true},
		{[]change{{"ann", object{"at": 6, "delete": 5}}, {"ann", object{"at": 6, "insert": " weeks"}}}, false},
		{[]change{{"bob", object{"at": 0, "delete": 4, "insert": "owe "}}}, true},
		{[]change{{"bob", object{"at": 6, "delete": 1}}, {"ann", object{"at": 6, "delete": 4}}}, true},
		{[]change{{"ann", object{"at": 3, "delete": 1}}, {"bob", object{"at": 5, "delete": 1}}}, true},
		{[]change{{"ann", object{"at": 4, "insert": "zz"}}, {"bob", object{"at": 5, "delete": 1}}}, true},
		{[]change{{"ann", object{"at": 6, "insert": "zz"}}, {"bob", object{"at": 7, "delete": 1}}}, true},
		{[]change{{"ann", object{"at": 4, "insert": "zz"}}, {"ann", object{"at": 5, "delete": 1}}}, false},
		{[]change{{"ann", object{"at": 4, "insert": "zz"}}, {"bob", object{"at": 2, "delete": 1}}}, false},
		{[]change{{"bob", object{"at": 4, "insert": "z"}}, {"bob", object{"at": 4, "delete": 1}}}, true},
		{[]change{{"bob", object{"at": 6, "insert": "z"}}, {"bob", object{"at": 6, "delete": 1}}}, true},
		{[]change{{"ann", object{"at": 4, "insert": "zz"}}, {"bob", object{"at": 4, "delete": 2}}}, true},
		{[]change{{"ann", object{"at": 4, "insert": "z"}}, {"ann", object{"at": 4, "delete": 1}}}, false},
		{[]change{{"bob", object{"at": 3, "insert": "z"}}, {"bob", object{"at": 3, "delete": 1}}}, false},
		{[]change{{"bob", object{"at": 5, "insert": "z"}}, {"bob", object{"at": 5, "delete": 1}}}, true},
	}
	const clause = "pay 30 days or more. "
	d := plainDoc(t, n, strings.Repeat(clause, len(cases)))
	var ids []string
	for i, c := range slices.Backward(cases) {
		at := i * len(clause)
		suggestion := object{"mode": "suggest", "patches": []object{{"at": at + 4, "delete": 2, "insert": "45"}}}
		d.post("ann", "/edits", suggestion, "202")
		for _, change := range c.changes {
			change.patch["at"] = at + change.patch["at"].(int)
			d.post(change.by, "/edits", object{"patches": []object{change.patch}}, "200")
		}
		ids = slices.Insert(ids, 0, suggestion["id"].(string))
	}
	base, length := d.version(), len(d.text())
	eventually(t, "the bases too old", func() bool {
		d.post("cat", "/edits", object{"patches": []object{{"at": length, "insert": "x"}}}, "200")
		return ask(t, n, "GET "+d.path+"?at="+base, "").status == 410
	})
	for i, c := range cases {
		if a := d.decide(ids[i], "accept"); a.outcome() != "200" || (d.rivalsOf(ids[i]) == "bob") != c.meets {
			t.Errorf("after %v accepting it gets %s, its rivals are %q, and the text is %q", c.changes, a.body, d.rivalsOf(ids[i]), d.text()[:length])
		}
	}
}

// The planted build imports and accepts as format 8 did, with no ranks and no edges.
func TestChangesOfFormat8KeepTheirOrderThoughEarlierAcceptsLeftNoTrace(t *testing.T) {
	build := labtest.PlantAll(t,
		labtest.Change{File: "formats/docx/internal/reading/suggestions.go", From: "Rank(s, group, i+1)\n", To: "_ = i\n"},
		labtest.Change{File: "core/review/rank.go", From: " || s.hasMargins || s.Guards[0].Tracked != nil", To: " || s.hasMargins"},
		labtest.Change{File: "core/review/decision.go", From: "\tdecision.Pins = append(decision.Pins, s.edgesAtAcceptance(decision.Patches)...)\n"})
	_, n, _ := start(t, lab.Config{Binary: build(t), Delays: &lab.Delays{}})
	file := wordFileOf(wordParagraph(wordRun("Pay "), wordInsertion(1, "1"), wordInsertion(2, "25"), wordInsertion(3, "0"), wordRun(" euros.")), "")
	for _, order := range []string{"123", "132", "213", "231", "312", "321"} {
		d := importedDoc(t, n, file)
		for _, number := range order {
			if a := d.decide("word-change:"+string(number), "accept"); a.outcome() != "200" {
				t.Fatalf("in the order %s, change %c gets %s", order, number, a.body)
			}
		}
		if got := d.text(); got != "Pay 1250 euros.\n" {
			t.Errorf("the order %s gives %q", order, got)
		}
	}
}

func TestTheRetryOfAnOutdatedSuggestionSaysSoAfterItsBaseHasExpired(t *testing.T) {
	_, n, _ := start(t, lab.Config{Binary: withShortWindow(t), Delays: &lab.Delays{}})
	d := plainDoc(t, n, "pay 30 days")
	base := d.version()
	suggestion := toJSON(object{"id": "ann:s", "base": base, "mode": "suggest", "patches": []object{{"at": 4, "delete": 2, "insert": "45"}}})
	want(t, n, "POST "+d.path+"/edits", suggestion, "202")
	d.replace("bob", "30", "60")
	eventually(t, "the base too old", func() bool {
		d.post("cat", "/edits", object{"patches": []object{{"at": 11, "insert": "x"}}}, "200")
		return ask(t, n, "GET "+d.path+"?at="+base, "").status == 410
	})
	if again := want(t, n, "POST "+d.path+"/edits", suggestion, "202"); stateOf(again) != "outdated" {
		t.Errorf("the retry gets %s", again.body)
	}
}
