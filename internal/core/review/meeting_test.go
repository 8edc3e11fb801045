package review

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

var meetings = flag.Uint64("meetings", 1500, "how many random histories an acceptance is compared with a merge in")

func (s *paper) conflicts() []text.Conflict {
	f := s.Freeze()
	defer f.Release()
	return slices.Collect(f.Conflicts(s.Version(), 0))
}

// listing leaves out what depends on the edits' keys.
func (s *paper) listing() (lines []string) {
	for _, c := range s.conflicts() {
		c.ID = 0
		lines = append(lines, fmt.Sprintf("%+v\n", c))
	}
	return lines
}

func (s *paper) clone() *paper {
	d, _ := text.Decode(s.Freeze().Encode())
	return &paper{d, s.keys}
}

func (s *paper) sweep() {
	for s.Settle(s.Version()); s.Tidy(); {
	}
}

// scribbler writes letters that are all different, on any version.
type scribbler struct {
	*rand.Rand
	letter rune
}

func (w *scribbler) letters(n int) (words string) {
	for range n {
		w.letter++
		words += string(w.letter)
	}
	return words
}

func (w *scribbler) patch(length int) text.Patch {
	p := text.Patch{At: w.IntN(length + 1)}
	if p.Delete = min(w.IntN(4), length-p.At); p.Delete == 0 || w.IntN(3) > 0 {
		p.Insert = w.letters(1 + w.IntN(2))
	}
	return p
}

func (w *scribbler) edit(s *paper) *text.Edit {
	base := mesh.Vector{max(1, s.Version()[0]-min(s.Version()[0], w.Uint64N(2)*w.Uint64N(8)))}
	author := []string{"ann", "bob", "cat"}[w.IntN(3)]
	return &text.Edit{Base: base, Seen: s.Version(), Key: w.Uint64(), ID: fmt.Sprint(author, s.Version()[0]), Author: text.Author{Name: author}, Patches: []text.Patch{w.patch(s.Len(base))}}
}

// An acceptance goes ahead of the words that it ties with, unless the list showed it behind them. So it is compared with a merge under any key.
func TestAnAcceptanceConflictsAsTheSameEditWouldOnItsBase(t *testing.T) {
	compared, listed := 0, 0
	for seed := range *meetings {
		w, s := &scribbler{rand.New(rand.NewPCG(seed, 5)), 0x4e00}, newPaper("abcdefghij")
		scribble := func() {
			for range w.IntN(4) {
				s.Apply(w.edit(s))
			}
		}
		scribble()
		merge := text.Edit{Base: s.Version(), ID: "a:1", Author: text.Author{Name: "ann"}, Patches: []text.Patch{w.patch(s.Len(s.Version()))}}
		s.suggestAs("a:1", "ann", s.newest().Guards(merge.Patches))
		scribble()
		s.edit(text.Edit{Pins: s.newest().Find("a:1", Everywhere).RequestPins(Accepted, text.Author{Name: "dan"})})
		decision := Decide(s.Doc, s.newest().Requests()[0], func(mesh.Vector) bool { return true })
		if decision.Verdict != Accepted {
			continue
		}
		before := s.clone()
		decision.ID, decision.Key, decision.Seen, merge.Seen = merge.ID, w.Uint64(), s.Version(), s.Version()
		s.Apply(&decision.Edit)
		accepted, late := s.newest().Quote(Everywhere), w.edit(s)
		s.Apply(late)
		got := s.listing()
		var alike [][]string
		for i := 0; i < 40 && !slices.ContainsFunc(alike, func(want []string) bool { return slices.Equal(got, want) }); i++ {
			twin := before.clone()
			merge.Key = []uint64{decision.Key, 1 << 20, 1<<64 - 1, w.Uint64()}[min(i, 3)]
			twin.Apply(&merge)
			landsAlike := twin.newest().Quote(Everywhere) == accepted
			if twin.Apply(late); landsAlike && twin.newest().Quote(Everywhere) == s.newest().Quote(Everywhere) {
				alike = append(alike, twin.listing())
			}
		}
		if len(alike) > 0 && !slices.Equal(got, alike[len(alike)-1]) {
			t.Errorf("seed %d: in %q the conflicts are\n%v, and after a merge\n%v", seed, s.newest().Quote(Everywhere), got, alike[0])
		}
		if s.sweep(); !slices.Equal(s.clone().listing(), got) {
			t.Errorf("seed %d: the conflicts were\n%v, and after a sweep are\n%v", seed, got, s.listing())
		}
		compared, listed = compared+min(len(alike), 1), listed+min(len(alike), len(got), 1)
	}
	if t.Logf("%d were compared, %d with conflicts", compared, listed); listed < int(*meetings)/10 {
		t.Error("those are too few")
	}
}

// oldSuggestion is Ann's of 45 for 30, whose base is never usable.
type oldSuggestion struct {
	*paper
	base mesh.Vector
}

func newOldSuggestion() oldSuggestion {
	s := newPaper("pay 30 days")
	base := s.Version()
	s.suggestAs("a:1", "ann", s.newest().Guards([]text.Patch{{At: 4, Delete: 2, Insert: "45"}}))
	return oldSuggestion{s, base}
}

func (s oldSuggestion) by(author string, p text.Patch) {
	s.edit(text.Edit{ID: author + ":1", Author: text.Author{Name: author}, Patches: []text.Patch{p}})
}

func (s oldSuggestion) ask() {
	s.edit(text.Edit{Pins: s.newest().Find("a:1", Everywhere).RequestPins(Accepted, text.Author{Name: "cat"})})
}

// answer gives each conflict's words, and its rivals' IDs.
func (s oldSuggestion) answer() (listed string) {
	decision := Decide(s.Doc, s.newest().Requests()[0], func(v mesh.Vector) bool { return v != s.base })
	decision.ID = "a:1"
	s.edit(decision.Edit)
	for _, c := range s.conflicts() {
		listed += fmt.Sprintf("[%s]", s.newest().Quote(Range{c.From, c.To}))
		for _, r := range c.Rivals {
			listed += " " + r.ID
		}
	}
	return listed
}

func TestAnOldSuggestionConflictsWithAnEditThatRacesItsAcceptance(t *testing.T) {
	for _, c := range []struct {
		by     string
		racing text.Patch
		want   string
	}{
		{"bob", text.Patch{At: 6, Insert: "z"}, "[xyz45] bob:1 a:1"},
		{"bob", text.Patch{At: 4, Delete: 1}, "[y45] bob:1 a:1"},
		{"bob", text.Patch{At: 3, Delete: 1}, "[xy45] bob:1 a:1"},
		{"bob", text.Patch{At: 8, Delete: 1}, "[xy45] bob:1 a:1"},
		{"bob", text.Patch{At: 2, Delete: 1}, ""},
		{"ann", text.Patch{At: 8, Insert: "z"}, ""},
	} {
		s := newOldSuggestion()
		s.by("ann", text.Patch{At: 4, Insert: "xy"})
		s.ask()
		s.by(c.by, c.racing)
		if got := s.answer(); got != c.want {
			t.Errorf("%+v: the conflicts are %q", c, got)
		}
	}
}

func TestAStatedConflictLastsUntilItIsSettled(t *testing.T) {
	for sweeps := range 8 {
		s := newOldSuggestion()
		sweepIf := func(bit int) {
			if sweeps&bit != 0 {
				s.sweep()
			}
			s.paper = s.clone()
		}
		s.by("bob", text.Patch{At: 6, Delete: 5, Insert: " weeks"})
		sweepIf(1)
		bob := text.Rival{ID: "bob:1", Author: "bob", Text: " weeks", Deleted: " days"}
		s.ask()
		earlier := s.Version()
		if got := s.answer(); got != "[45 weeks] bob:1 a:1" || len(slices.Collect(s.Freeze().Conflicts(earlier, 0))) > 0 {
			t.Fatalf("%d: the conflicts are %q, or an earlier version has one", sweeps, got)
		}
		c, listing := s.conflicts()[0], s.listing()
		if sweepIf(2); c.Rivals[0] != bob || !c.Cut || !slices.Equal(s.listing(), listing) {
			t.Errorf("%d: it was %v, and is %v", sweeps, listing, s.listing())
		}
		s.edit(text.Edit{Settles: &text.Settlement{ID: c.ID, From: c.From, To: c.To}, Patches: []text.Patch{{At: c.From, Delete: c.To - c.From, Insert: "now"}}})
		if sweepIf(4); len(s.conflicts()) > 0 {
			t.Errorf("%d: once it is settled there are %v", sweeps, s.listing())
		}
	}
}

func TestAStatedRivalThatWasInConflictAlreadyIsListedOnce(t *testing.T) {
	s := newOldSuggestion()
	base := s.Version()
	s.by("bob", text.Patch{At: 6, Delete: 1})
	s.Apply(&text.Edit{Base: base, Key: 99, ID: "cat:1", Author: text.Author{Name: "cat"}, Patches: []text.Patch{{At: 7, Delete: 1}}})
	s.ask()
	if got := s.answer(); got != "[45] bob:1 cat:1 a:1" {
		t.Errorf("the conflicts are %q", got)
	}
}

func TestASuggestionWithNoLookoutsSaysThatItsRivalsAreUnknownIfNothingTellsThem(t *testing.T) {
	s := oldSuggestion{paper: newPaper("pay 30 days")}
	s.base = s.Version()
	old := Suggestion{ID: "a:1", Mode: Suggest, Base: s.base, Guards: s.newest().Guards([]text.Patch{{At: 4, Delete: 2, Insert: "45"}}), hasMargins: true}
	s.edit(text.Edit{Pins: append(old.pinsAs(openHead, openBound), old.marginPins()...)})
	if s.ask(); s.answer() != "[45]  a:1" {
		t.Errorf("the conflicts are %v", s.listing())
	}
}

// Bob types a letter and deletes it, before or after the suggestion is logged. Both edits are then purged.
func TestAnOldSuggestionConflictsWithAnEditThatHasLeftNothing(t *testing.T) {
	for at, isAlone := range map[int]bool{3: true, 4: false, 5: false, 6: false, 7: true} {
		for _, bobIsFirst := range []bool{true, false} {
			s, bob := newPaper("pay 30 days"), text.Author{Name: "bob"}
			old := Suggestion{ID: "a:1", Mode: Suggest, Author: text.Author{Name: "ann"}, Base: s.Version()}
			old.Guards = s.newest().Guards([]text.Patch{{At: 4, Delete: 2, Insert: "45"}})
			suggest := func() { s.Apply(&text.Edit{Base: old.Base, Seen: s.Version(), Key: 99, Pins: old.Pins()}) }
			if !bobIsFirst {
				suggest()
			}
			s.edit(text.Edit{Author: bob, Patches: []text.Patch{{At: at, Insert: "z"}}})
			s.edit(text.Edit{Author: bob, Patches: []text.Patch{{At: at, Delete: 1}}})
			if bobIsFirst {
				suggest()
			}
			s.sweep()
			s = s.clone()
			if s.give(Accepted, "a:1") != Accepted || (len(s.conflicts()) == 0) != isAlone {
				t.Errorf("after a letter at %d the conflicts are %v", at, s.listing())
			}
		}
	}
}

func TestARewriteOfWordsThatWereTypedAgainSaysThatItsWordingIsInDoubt(t *testing.T) {
	s := newPaper("pay 12345 days")
	s.suggestAs("a:1", "ann", []Guard{{Range: Range{4, 9}, Words: "12345", Patches: []text.Patch{{At: 2, Delete: 1, Insert: "0"}}}})
	s.edit(text.Edit{Author: text.Author{Name: "bob"}, Patches: []text.Patch{{At: 5, Delete: 3, Insert: "234"}}})
	s.wantAsListed(t, "typed again")
	for range 2 {
		if c := s.conflicts(); len(c) != 1 || c[0].From != 5 || c[0].To != 8 || !c[0].Cut {
			t.Errorf("the conflicts are %v", s.listing())
		}
		s.sweep()
	}
}

// Ann suggests 45 for 300. Then she edits there herself, and leaves 300 as it was.
func TestAnOldSuggestionConflictsWithItsAuthorOnlyIfBothReplaceASameCharacter(t *testing.T) {
	swap := func(at int, letter string) text.Patch { return text.Patch{At: at, Delete: 1, Insert: letter} }
	whole := []text.Patch{{At: 4, Delete: 3, Insert: "45"}}
	for name, c := range map[string]struct {
		suggested, edits []text.Patch
		conflicts        bool
	}{
		"replaced":            {whole, []text.Patch{swap(5, "6"), swap(5, "0")}, true},
		"suggested in halves": {[]text.Patch{{At: 4, Delete: 3}, swap(7, "45-")}, []text.Patch{swap(5, "6"), swap(5, "0")}, true},
		"suggested to go":     {[]text.Patch{{At: 4, Delete: 3}}, []text.Patch{swap(5, "6"), swap(5, "0")}, false},
		"deleted":             {whole, []text.Patch{swap(5, ""), {At: 5, Insert: "0"}}, false},
		"replaced beside":     {whole, []text.Patch{{At: 7, Insert: "x"}, swap(7, "y")}, false},
		"replaced within":     {whole, []text.Patch{{At: 5, Insert: "x"}, swap(5, "y"), swap(5, "")}, false},
	} {
		for _, age := range []string{"usable", "expired", "swept"} {
			s := oldSuggestion{paper: newPaper("pay 300 days")}
			if age != "usable" {
				s.base = s.Version()
			}
			s.suggestAs("a:1", "ann", s.newest().Guards(c.suggested))
			for _, p := range c.edits {
				if s.by("ann", p); age == "swept" {
					s.sweep()
					s.paper = s.clone()
				}
			}
			s.ask()
			if got := s.answer(); strings.Contains(got, "ann:1 a:1") != c.conflicts || (got != "") != c.conflicts || strings.Contains(s.newest().Quote(Everywhere), "300") {
				t.Errorf("%s, %s: in %q the conflicts are %q", name, age, s.newest().Quote(Everywhere), got)
			}
		}
	}
}

// Bob had seen the space that Ann deleted, so a merge would list nothing. But his letter lands right beside her words, and neither had seen the other's.
func TestALateEditBeyondAnOldSuggestionsDeletedNeighbourConflictsOnlyIfTheyTouchNow(t *testing.T) {
	for at, want := range map[int]int{6: 1, 7: 1, 8: 0} {
		s := newOldSuggestion()
		base := s.Version()
		s.by("ann", text.Patch{At: 6, Delete: 1})
		s.ask()
		s.answer()
		s.Apply(&text.Edit{Base: base, Seen: s.Version(), Key: 99, ID: "bob:1", Author: text.Author{Name: "bob"}, Patches: []text.Patch{{At: at, Insert: "z"}}})
		if len(s.conflicts()) != want {
			t.Errorf("in %q the conflicts are %v", s.newest().Quote(Everywhere), s.listing())
		}
	}
}
