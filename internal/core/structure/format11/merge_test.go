package format11_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab/vocabtest"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// change makes some plain or structured edit, and returns whether it could.
func change(r *rand.Rand, p *sheet.Plan) bool {
	from := r.IntN(p.Len() + 1)
	to, at := min(p.Len(), from+r.IntN(40)), r.IntN(p.Len()+1)
	if r.IntN(3) == 0 {
		rewrite.Apply(p, []text.Patch{{At: from, Delete: to - from, Insert: []string{"", "new words", "a\nb"}[r.IntN(3)]}})
		return true
	}
	requests := []operation.Request{
		{Operations: []operation.Operation{{Op: "format", From: from, To: to, Set: property.Look{"bold": r.IntN(2) == 0, "italic": nil}}}},
		{Operations: []operation.Operation{{Op: "paragraph", From: from, To: to, Set: property.Look{"align": "right", "list": nil}}}},
		{Operations: []operation.Operation{{Op: []string{"insert_row", "delete_column", "merge_cells", "update_references"}[r.IntN(4)], At: at}}},
		{Patches: []operation.Patch{{At: at, Slice: new(operation.SliceOf(p.Base(), "", from, to))}}},
		{Patches: []operation.Patch{{At: from, Delete: to - from}, {At: max(at, to), Slice: new(operation.SliceOf(p.Base(), "", from, to))}}},
	}
	_, err := operation.Apply(p, requests[r.IntN(len(requests))])
	return err == nil
}

func TestAnEditOfTheOldVersionMergesWithItsConversions(t *testing.T) {
	eachRecord(t, func(t *testing.T, records []record) {
		for seed, record := range records {
			d, r := load(t, record), rand.New(rand.NewPCG(uint64(seed-1), 1))
			base := d.Version()
			p := sheet.NewPlan(d.reading(base), "late", 7)
			if !change(r, p) {
				continue
			}
			d.convert(0, base)
			d.convert(1, base)
			d.merge(2, base, format11.Emit(p, text.Editing))
			wantSame(t, fmt.Sprint("record ", seed), describe(d.sheet()), describe(p.Sheet))

			// Nor does a conversion that comes after later edits take any of them back.
			for key := range uint64(5) {
				if p := sheet.NewPlan(d.sheet(), "later", 100+key); change(r, p) {
					d.merge(0, d.Version(), p.Emit(text.Strength(-r.IntN(2))))
				}
			}
			want := describe(d.sheet())
			d.convert(2, base)
			d.age()
			wantSame(t, fmt.Sprint("record ", seed, ", converted again"), describe(d.sheet()), want)
		}
	})
}

func TestAnEditOfAnOlderVersionBringsWhatTheConversionLacks(t *testing.T) {
	d := load(t, readRecords(t, "testdata/crafted.zst")[0])
	older := d.Version()
	p := sheet.NewPlan(d.reading(older), "late", 7)
	from, to := vocabtest.Find(p.Sheet, "See clause 2 and note i, not 9\n")
	then, _ := vocabtest.Find(p.Sheet, "Then")
	d.merge(0, older, sheet.Difference{Patches: []text.Patch{{At: from, Delete: to - from}}}) // An edit of format 11.
	d.convert(0, d.Version())
	if shown := vocabtest.Show(d.sheet()); strings.Contains(shown, "See note") {
		t.Fatalf("the conversion has the note:\n%s", shown)
	}

	_, err := operation.Apply(p, operation.Request{
		Patches:    []operation.Patch{{At: from, Delete: to - from}, {At: then, Slice: new(operation.SliceOf(p.Base(), "", from, to))}},
		Operations: []operation.Operation{{Op: "paragraph", From: then, To: then, Set: property.Look{"list": "decimal"}}},
	})
	d.merge(0, older, format11.Emit(p, text.Editing))
	const want = "\nSee clause {2} and note {i}, not {9}^iii[See note i and 1\nMore.]\n1. Then {noon}\n"
	if shown := vocabtest.Show(d.sheet()); err != nil || !strings.Contains(shown, want) {
		t.Errorf("%v: the document lacks %q:\n%s", err, want, shown)
	}
}

func TestAnOldVersionIsRestoredWhole(t *testing.T) {
	eachRecord(t, func(t *testing.T, records []record) {
		first, d := load(t, records[0]), load(t, records[1])
		then := first.reading(first.Version())
		d.convert(0, d.Version())
		p := sheet.NewPlan(d.sheet(), "restore", 7)
		p.Restore(then, []text.Patch{{Delete: p.Len(), Insert: then.Text(0, then.Len())}})
		d.merge(0, d.Version(), p.Emit(text.Editing))
		wantSame(t, "the view", viewOf(d.sheet()), records[0].View)
		wantSame(t, "the items", itemsOf(d.sheet()), records[0].Items)
	})
}
