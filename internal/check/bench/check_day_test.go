package bench

import (
	"testing"

	"quillmesh.dev/quillmesh/client"
)

func TestDayNoticesWrongSearches(t *testing.T) {
	const text, words = "Ørsted shall pay. The Buyer SHALL pay.", "shall pay"
	right := func() client.Found {
		return client.Found{Total: 2, Matches: []client.Match{
			{From: 7, To: 16, Before: "Ørsted ", Text: "shall pay", After: ". The"}, {From: 28, To: 37, Text: "SHALL pay"}}}
	}
	accepted := func(f client.Found) bool {
		return checkMatches(f, words) == nil && checkAgainstScan(f, words, text) == nil
	}
	if !accepted(right()) {
		t.Fatal("the right answer was refused")
	}
	for name, spoil := range map[string]func(*client.Found){
		"a match missed":  func(f *client.Found) { f.Total, f.Matches = 1, f.Matches[:1] },
		"offset in bytes": func(f *client.Found) { f.Matches[0].From, f.Matches[0].To = 8, 17 },
		"wrong context":   func(f *client.Found) { f.Matches[0].After = ". A" },
		"listed twice":    func(f *client.Found) { f.Matches[1] = f.Matches[0] },
	} {
		found := right()
		if spoil(&found); accepted(found) {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestDayNoticesAReplaceInTheWrongPlace(t *testing.T) {
	for at, right := range map[int]bool{10: true, 9: false, 11: false} {
		w := &workday{run: &run{}}
		w.tasks.sent.Store("a:1", rewrite{old: "shall", new: "may"})
		m := &mirror{site: &site{}, text: newRope("1. Ørsted\nshall pay")}
		w.checkReplace(m, client.Applied{ID: "a:1", Patches: []client.Patch{{At: at, Delete: 5, Insert: "may"}}})
		if failures := w.run.failures.lines(); right != (len(failures) == 0) {
			t.Errorf("a replace at %d: %q", at, failures)
		}
	}
}

func TestDayNoticesAWrongRedline(t *testing.T) {
	changes := []redlineChange{{At: 2, Deleted: "shall", Inserted: "may"}, {At: 11, Inserted: " now"}}
	if !explains(changes, "Ø shall pay.", "Ø may pay now.") || explains(changes[:1], "Ø shall pay.", "Ø may pay now.") {
		t.Error("only the whole redline explains the change")
	}
}

func TestDayNoticesARewriteThatIsWrongOrNotTrimmed(t *testing.T) {
	for name, patches := range map[string][]client.Patch{
		"right":       {{At: 10, Delete: 5, Insert: "may"}, {At: 20, Delete: 3, Insert: "a"}},
		"half":        {{At: 10, Delete: 5, Insert: "may"}},
		"misplaced":   {{At: 11, Delete: 5, Insert: "may"}, {At: 20, Delete: 3, Insert: "a"}},
		"not trimmed": {{At: 3, Delete: 24, Insert: "Ørsted may pay a fee"}},
	} {
		w := &workday{run: &run{}}
		w.tasks.sent.Store("a:1", rewrite{old: "Ørsted shall pay the fee", new: "Ørsted may pay a fee", guarded: true, keepsEnds: true})
		w.checkReplace(&mirror{site: &site{}, text: newRope("1. Ørsted shall pay the fee.")}, client.Applied{ID: "a:1", Patches: patches})
		if failures := w.run.failures.lines(); (name == "right") != (len(failures) == 0) {
			t.Errorf("%s: %q", name, failures)
		}
	}
}
