package sheet_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A text finds its line feeds in place. An overlaid sheet reads its words and its runs.
func TestParagraphsAreTheSameHoweverTheyAreFound(t *testing.T) {
	for seed := range uint64(10) {
		r := rand.New(rand.NewPCG(seed, 3))
		s := sheettest.Start(func(p *sheet.Plan) { p.Append(sheet.Words(strings.Repeat("Zoë 😀 shall pay the fee.\n", 1500), "")) })
		change := func(p *sheet.Plan) {
			switch at := r.IntN(p.Len() - 60); r.IntN(3) {
			case 0:
				p.SetProperty(at, "align", "right")
			case 1:
				p.Paint(at, at+r.IntN(p.Len()-at), "font", "Georgia")
			default:
				p.Replace(at, at+r.IntN(60), sheet.Words([]string{"", "é", "a\nb\n"}[r.IntN(3)], ""))
			}
		}
		var versions []mesh.Vector
		for range 40 {
			s.Edit(0, change)
			versions = append(versions, s.Docs[0].Version())
		}
		at := versions[r.IntN(len(versions))]
		live, frozen := sheet.Live(s.Docs[0], at), sheet.At(s.Docs[0].FreezeFor(at), at)
		plan := sheet.NewPlan(frozen, "ann:1", 1)
		for range 5 {
			change(plan)
		}
		padded := sheet.NewPlan(frozen, "ann:2", 2)
		padded.Append(sheet.Words(strings.Repeat("x", 70_000), "")) // A read as long as this takes all the properties at once.
		for range 20 {
			padded.SetProperty(r.IntN(200), []string{"align", "list"}[r.IntN(2)], []string{"", "left"}[r.IntN(2)])
		}
		for line := range padded.Paragraphs(0, padded.Len()) {
			if alone := padded.ParagraphAt(line.From); line != alone {
				t.Fatalf("seed %d: a long read has %v for %v", seed, line, alone)
			}
		}
		planned := plan.Overlaid(func(int, int) []sheet.Span { return nil })
		for _, from := range []int{0, r.IntN(live.Len()), live.Len()} {
			same := func(a, b *sheet.Sheet) bool {
				return slices.Equal(slices.Collect(a.Paragraphs(from, from+20_000)), slices.Collect(b.Paragraphs(from, from+20_000)))
			}
			isSameMetered := false
			live.Within(2*live.Len(), func(metered *sheet.Sheet) { isSameMetered = same(metered, live) })
			if !same(frozen, live) || !same(live, live.Overlaid(func(int, int) []sheet.Span { return nil })) || !isSameMetered || !same(plan.Sheet, planned) {
				t.Errorf("seed %d: the paragraphs from %d on differ", seed, from)
			}
		}
	}
}

// Rival moves of a clause leave two lines with one ID, so a busy contract gathers such pairs.
func TestAPropertyOfEveryLineCostsNoPassForEachSharedID(t *testing.T) {
	const lines, pairs = 2000, 100
	line := strings.Repeat("fee ", 25) + "\n"
	s := sheettest.Start(func(p *sheet.Plan) {
		p.Append(sheet.Words(strings.Repeat(line, lines), ""))
		for i := range lines {
			p.SetMark(i*len(line), sheet.NewMark(sheet.ID(fmt.Sprint("p", i%(lines-pairs))), ""))
		}
	})
	base := sheet.Live(s.Docs[0], s.Docs[0].Version())
	ids := map[sheet.ID]bool{}
	isCheap := base.Within(20*base.Len(), func(base *sheet.Sheet) {
		p := sheet.NewPlan(base, "ann:1", 1)
		for i := range lines {
			p.SetProperty(i*len(line), "list", "legal")
		}
		for paragraph := range p.Paragraphs(0, p.Len()-1) {
			ids[paragraph.ID()] = true
		}
	})
	if !isCheap || len(ids) != lines {
		t.Errorf("within twenty passes: %t; %d lines have %d IDs", isCheap, lines, len(ids))
	}
}
