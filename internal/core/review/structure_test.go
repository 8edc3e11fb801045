package review

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// changeAtRandom types, formats, moves some words, or places a note.
func changeAtRandom(r *rand.Rand, p *sheet.Plan) {
	from := r.IntN(p.Len() + 1)
	to := min(p.Len(), from+r.IntN(6))
	switch r.IntN(5) {
	case 0:
		rewrite.Apply(p, []text.Patch{{At: from, Delete: to - from, Insert: []string{"", "é", "a\nb", "\n"}[r.IntN(4)]}})
	case 1:
		p.Paint(from, to, "bold", fmt.Sprint(r.IntN(3)))
	case 2:
		p.SetProperty(from, "align", fmt.Sprint(r.IntN(3)))
	case 3:
		moved := p.Slice(from, to)
		p.Replace(from, to, sheet.Slice{})
		at := r.IntN(p.Len() + 1)
		p.Replace(at, at, moved)
	case 4:
		p.SetPlace(sheet.ID(fmt.Sprint(1+r.IntN(3))), sheet.Place{State: sheet.Firm, At: from, Side: text.Side(r.IntN(2))})
	}
}

// suggestAtRandom returns the sheet that its suggestion is to give, or nothing if it would change nothing.
func (s *paper) suggestAtRandom(r *rand.Rand, id string) string {
	p := sheet.NewPlan(s.sheet(), id, r.Uint64())
	for range 1 + r.IntN(2) {
		changeAtRandom(r, p)
	}
	parts, planned := p.Parts(), sheettest.Describe(p.Sheet)
	if len(parts) == 0 {
		return ""
	}
	suggestion := Suggestion{ID: id, Mode: Suggest, Base: s.Version(), Guards: s.newest().GuardsOf(parts)}
	s.edit(text.Edit{Pins: suggestion.Pins()})
	return planned
}

// accept logs the decision as the deciding site does, with the patches that the guards give and the rest of its plan.
func (s *paper) accept(t *testing.T, id string, baseIsUsable bool) Act {
	found := s.newest().Find(id, Everywhere)
	s.edit(text.Edit{Pins: found.RequestPins(Accepted, text.Author{Name: "ann"})})
	decision := Decide(s.Doc, s.newest().Requests()[0], func(v mesh.Vector) bool { return baseIsUsable || v != found.Base })
	s.keys++
	e := decision.Edit
	if e.Key, e.Seen = s.keys, s.Version(); decision.Accepts != nil {
		decision.Accepts.Plan(sheet.Live(s.Doc, e.Base), e.Key).Emit(text.Editing).Into(&e)
		e.Patches = decision.Patches
	}
	if s.Apply(&e).Rejected {
		t.Fatalf("the decision on %s does not fit: %+v", id, e)
	}
	return decision.Verdict
}

func structuredPaper() *paper {
	s := newPaper("")
	s.plan(sheettest.Build("Top\n*Fees*^ are due.^\nPay _rent_^ now.\n\nEnd"))
	return s
}

func TestAnAcceptanceGivesTheSheetThatWasSuggested(t *testing.T) {
	for seed := range uint64(1000) {
		r, s := rand.New(rand.NewPCG(seed, 1)), structuredPaper()
		if planned := s.suggestAtRandom(r, "s"); planned != "" {
			if verdict, got := s.accept(t, "s", seed%2 == 0), sheettest.Describe(s.sheet()); verdict != Accepted || got != planned {
				t.Fatalf("seed %d: it is %s, and gives\n%sand not\n%s", seed, verdict, got, planned)
			}
		}
	}
}

func TestSuggestedStructureAmidOtherWorkFitsAndLosesNoNote(t *testing.T) {
	verdicts := map[Act]int{}
	for seed := range uint64(500) {
		r, s := rand.New(rand.NewPCG(seed, 1)), structuredPaper()
		for step := range 30 {
			switch listed := s.newest().Suggestions(&Page{Within: Everywhere, Limit: 100, MaxBytes: 1 << 20, OnlyOpen: true}, ""); {
			case r.IntN(3) == 0 && len(listed) > 0:
				verdicts[s.accept(t, listed[r.IntN(len(listed))].ID, r.IntN(2) == 0)]++
			case r.IntN(3) == 0:
				s.plan(func(p *sheet.Plan) { changeAtRandom(r, p) })
			default:
				s.suggestAtRandom(r, fmt.Sprint(step))
			}
			if len(s.sheet().AllObjects()) != 3 {
				t.Fatalf("seed %d: a note has gone from\n%s", seed, sheettest.Describe(s.sheet()))
			}
		}
	}
	if verdicts[Accepted] < 1000 || verdicts[Outdated] < 100 {
		t.Errorf("the verdicts are only %v", verdicts)
	}
}
