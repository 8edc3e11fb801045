package review

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func (s *paper) cut(from, to int) sheet.Slice {
	slice := s.sheet().Overlaid(s.newest().PinKeys).Slice(from, to)
	s.write(text.Patch{At: from, Delete: to - from})
	return slice
}

// pasting returns an edit of the newest text.
func (s *paper) pasting(at int, slice sheet.Slice) (e text.Edit) {
	p := sheet.NewPlan(s.sheet(), "paste", s.keys+1)
	p.Replace(at, at, slice)
	e.Pins, e.Unpins = s.newest().StandIns(p, text.Undoing)
	p.Emit(text.Undoing).Into(&e)
	return e
}

func (s *paper) give(verdict Act, id string) Act {
	s.edit(text.Edit{Pins: s.newest().Find(id, Everywhere).RequestPins(verdict, text.Author{Name: "cat"})})
	decision := Decide(s.Doc, s.newest().Requests()[0], func(base mesh.Vector) bool { return base.Includes(s.Watermark()) })
	s.keys++
	decision.Key, decision.Seen = s.keys, s.Version()
	s.Apply(&decision.Edit)
	return decision.Verdict
}

// No letter is in the text twice, so the words alone say where a suggestion must be.
func TestASuggestionIsPendingJustWhereItsOwnCharactersAre(t *testing.T) {
	const letters = "abcdefghijklmnopqrstuvwxyz"
	returned := 0
	for seed := range uint64(2000) {
		r, s := rand.New(rand.NewPCG(seed, 0)), newPaper(letters)
		s.suggestAs("a:1", "ann", s.newest().Guards([]text.Patch{{At: 8, Delete: 3, Insert: "1"}, {At: 13, Delete: 2, Insert: "2"}}))
		for range 1 + r.IntN(3) {
			from := r.IntN(len(letters))
			slice := s.cut(from, from+1+r.IntN(len(letters)-from))
			if r.IntN(3) == 0 {
				for s.Settle(s.Version()); s.Tidy(); {
				}
			}
			s.edit(s.pasting([]int{from, r.IntN(s.Len(s.Version()) + 1)}[r.IntN(2)], slice))
			words, listed := s.newest().Quote(Everywhere), s.newest().Suggestions(Whole(), "")
			first, second := strings.Index(words, "ijk"), strings.Index(words, "no")
			isWhole := 0 <= first && first < second
			if !strings.Contains(words, "hijkl") || !strings.Contains(words, "mnop") { // One that has returned needs its neighbours too.
				isWhole = isWhole && len(slices.Collect(s.Pins(s.Version(), 0, Everywhere.To, text.KindsOf(standIn)))) == 0
			}
			if len(listed) != 1 || listed[0].Outdated == isWhole || isWhole && listed[0].Span() != (Range{first, second + 2}) {
				t.Fatalf("seed %d: in %q, the list is %+v", seed, words, listed[0])
			}
		}
		want := s.newest().Quote(Everywhere)
		if s.give(Accepted, "a:1") != Accepted {
			s.give(Rejected, "a:1")
		} else if want = strings.NewReplacer("ijk", "1", "no", "2").Replace(want); s.MayHavePins(text.KindsOf(standIn)) {
			returned++
		}
		left := slices.Collect(s.Pins(s.Version(), 0, Everywhere.To, text.AllPinKinds))
		if got := s.newest().Quote(Everywhere); got != want || len(left) > 0 || s.MayHaveValues() {
			t.Fatalf("seed %d: the text is %q and not %q, or it has looks, or these pins: %v", seed, got, want, left)
		}
	}
	if returned < 500 {
		t.Errorf("only %d were accepted after their words came back", returned)
	}
}

func TestARejectionHoldsThoughAnUndoRacesWithIt(t *testing.T) {
	s := newPaper("pay 30 days")
	s.suggestAs("a:1", "ann", s.newest().Guards([]text.Patch{{At: 4, Delete: 2, Insert: "45"}}))
	undo := s.pasting(2, s.cut(2, 8))
	undo.Site, undo.Base, undo.Seen, undo.Key = 1, s.Version(), s.Version(), 1000
	s.give(Rejected, "a:1")
	if s.Apply(&undo); s.newest().Quote(Everywhere) != "pay 30 days" || len(s.newest().Suggestions(Whole(), "")) > 0 {
		t.Errorf("%q has the suggestions %v", s.newest().Quote(Everywhere), s.newest().Suggestions(Whole(), ""))
	}
}
