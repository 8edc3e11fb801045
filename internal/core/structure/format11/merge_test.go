package format11_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab/vocabtest"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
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
	eachDocument(t, func(t *testing.T, open func() old) {
		for seed := range *seeds {
			o, r := open(), rand.New(rand.NewPCG(seed, 1))
			o.shake(seed)
			base, pending := o.Docs[0].Version(), o.pending()
			p := sheet.NewPlan(format11.Sheet(o.pinned(base), pending), "late", 7)
			if !change(r, p) {
				continue
			}
			o.convert(0, base, pending)
			o.convert(1, base, pending)
			o.merge(2, base, format11.Emit(p, text.Editing))
			o.Sync()
			o.wantSame(fmt.Sprint("seed ", seed), describe(o.sheet(0)), describe(p.Sheet))

			// Nor does a conversion that comes after later edits take any of them back.
			for key := range uint64(5) {
				if p := sheet.NewPlan(o.sheet(0), "later", 100+key); change(r, p) {
					o.merge(0, o.Docs[0].Version(), p.Emit(text.Strength(-r.IntN(2))))
				}
			}
			want := describe(o.sheet(0))
			o.convert(2, base, pending)
			o.Age(0, 1)
			for site := range mesh.Site(mesh.Sites) {
				o.wantSame(fmt.Sprint("seed ", seed, ", converted again"), describe(o.sheet(site)), want)
			}
		}
	})
}

func (o old) find(words string) (from, to int) {
	return vocabtest.Find(sheet.Words(o.Text(0), "").Open(), words)
}

func TestAnEditOfAnOlderVersionBringsWhatTheConversionLacks(t *testing.T) {
	o := importFile(t, crafted())
	older, pending := o.Docs[0].Version(), o.pending()
	from, to := o.find("See clause 2 and note i, not 9\n")
	price, _ := o.find("Then")
	o.Patch(0, from, to-from, "")
	_ = o.Request(0, nil, structure.Operation{Op: "format", From: price - (to - from), To: price - (to - from) + 4, Set: structure.Look{"bold": true}})
	o.convert(0, o.Docs[0].Version(), pending)

	p := sheet.NewPlan(format11.Sheet(o.pinned(older), pending), "late", 7)
	_, err := operation.Apply(p, operation.Request{
		Patches:    []operation.Patch{{At: from, Delete: to - from}, {At: price, Slice: new(operation.SliceOf(p.Base(), "", from, to))}},
		Operations: []operation.Operation{{Op: "paragraph", From: price, To: price, Set: property.Look{"list": "decimal"}}},
	})
	o.merge(0, older, format11.Emit(p, text.Editing))
	const want = "\nSee clause {2} and note {i}, not {9}^iii[See note i and 1\nMore.]\n1. *Then* {noon}\n"
	if shown := vocabtest.Show(o.sheet(0)); err != nil || !strings.Contains(shown, want) {
		t.Errorf("%v: the document lacks %q:\n%s", err, want, shown)
	}
}

func TestAnOldVersionIsRestoredWhole(t *testing.T) {
	eachDocument(t, func(t *testing.T, open func() old) {
		o := open()
		pending := o.pending()
		then := format11.Sheet(o.pinned(o.Docs[0].Version()), pending)
		o.shake(1)
		o.convert(0, o.Docs[0].Version(), pending)
		p := sheet.NewPlan(o.sheet(0), "restore", 7)
		p.Restore(then, []text.Patch{{Delete: p.Len(), Insert: then.Text(0, then.Len())}})
		o.merge(0, o.Docs[0].Version(), p.Emit(text.Editing))
		o.wantSame("the view", linesOf(read.Open(o.sheet(0)).View(0, all, all)), linesOf(read.Open(then).View(0, all, all)))
		o.wantSame("the items", newItems(o.sheet(0)), newItems(then))
	})
}
