package docx

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/prose"
)

// The law: what is found up to an offset is just the start of the whole list.
func TestTheFirstItemsToCheckAreThoseOfTheWholeList(t *testing.T) {
	reasons := map[read.Reason]bool{}
	for seed := range uint64(6) {
		w := prose.New(seed)
		content, err := Import(t.Context(), w.WordContract(prose.WordOptions{Size: 40_000}), false, func(int) error { return nil })
		if err != nil {
			t.Fatal(err)
		}
		d := text.New()
		d.Apply(&text.Edit{Patches: []text.Patch{{Insert: content.Text}}, Pins: content.Pins, Values: content.Values})
		p := sheet.NewPlan(sheet.Live(d, d.Version()), "ann:1", 1)
		for range 150 {
			disturb(w, p)
		}
		whole, _ := ToCheck(t.Context(), p.Sheet)
		offsets := []int{0, p.Len() - 1}
		for _, it := range whole {
			if reasons[it.Reason] = true; it.At != nil && w.IntN(len(whole)) < 6 {
				offsets = append(offsets, min(*it.At, p.Len()-1), max(*it.At-1, 0), w.IntN(p.Len()))
			}
		}
		for _, upTo := range offsets {
			want := slices.DeleteFunc(slices.Clone(whole), func(it read.Item) bool { return it.At == nil || *it.At > upTo })
			if first, _ := FirstToCheck(t.Context(), p.Sheet, upTo, func([]read.Item) bool { return true }); !reflect.DeepEqual(first, want) {
				t.Fatalf("seed %d: up to %d there are\n%+v, and not\n%+v", seed, upTo, first, want)
			}
		}
		if all, _ := FirstToCheck(t.Context(), p.Sheet, p.Len()/2, func([]read.Item) bool { return false }); !reflect.DeepEqual(all, whole) {
			t.Fatalf("seed %d: a list whose start was not enough differs from the whole", seed)
		}
	}
	if len(reasons) < 6 {
		t.Errorf("the lists had only %v", slices.Collect(maps.Keys(reasons)))
	}
}

// disturb makes one change of a kind that can leave something to check.
func disturb(w prose.Writer, p *sheet.Plan) {
	at := w.IntN(p.Len() - 1000)
	switch w.IntN(6) {
	case 0:
		rewrite.Apply(p, []text.Patch{{At: p.ParagraphAt(at).To, Insert: "\n" + w.Sentence()}})
	case 1:
		rewrite.Apply(p, []text.Patch{{At: at, Insert: fmt.Sprintf(" under clause %d.%d ", 1+w.IntN(9), 1+w.IntN(4))}})
	case 2:
		p.Paint(at, at+w.IntN(300), "hidden", "true")
	case 3: // A field comes to cross some paragraphs.
		if ranges := vocab.Ranges(p.Sheet, at, at+1000); len(ranges) > 0 {
			p.Paint(ranges[0].From, min(ranges[0].To+w.IntN(900), p.Len()), vocab.RangeKey(ranges[0].ID), ranges[0].Tag.Encode())
		}
	default:
		rewrite.Apply(p, []text.Patch{{At: at, Delete: w.IntN(120), Insert: w.Sentence()}})
	}
}
