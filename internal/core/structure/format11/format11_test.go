package format11_test

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/structuretest"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/prose"
)

var (
	files = flag.String("files", "", "a folder with more Word files")
	seeds = flag.Uint64("seeds", 3, "the histories to try for each file")
)

// old is a document of format 11, at three sites.
type old struct {
	testing.TB
	*structuretest.Sites
}

func importFile(t testing.TB, file []byte) old {
	imported, err := docx.Import(context.Background(), file, false, func(int) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	return old{t, structuretest.Start(imported.Text, imported.Pins)}
}

func contract(size int) []byte {
	return prose.New(1).WordContract(prose.WordOptions{Size: size, Choppy: true, Negotiated: true})
}

func eachDocument(t *testing.T, test func(t *testing.T, open func() old)) {
	const testdata = "../../../formats/docx/testdata"
	paths, _ := filepath.Glob(testdata + "/*.docx")
	stored, _ := filepath.Glob(testdata + "/*.gob")
	if *files != "" {
		more, _ := filepath.Glob(*files + "/*.docx")
		paths = append(paths, more...)
	}
	if len(paths) == 0 || len(stored) == 0 {
		t.Fatal("the test files have moved")
	}
	run := func(name string, open func(t *testing.T) old) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func() old { return open(t) })
		})
	}
	run("generated", func(t *testing.T) old { return importFile(t, contract(20_000)) })
	run("crafted", func(t *testing.T) old { return importFile(t, crafted()) })
	run("typed", func(t *testing.T) old { return old{t, structuretest.Start(prose.New(1).Contract(2_000), nil)} })
	for _, path := range append(paths, stored...) {
		run(filepath.Base(path), func(t *testing.T) old {
			file, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			if filepath.Ext(path) == ".docx" {
				return importFile(t, file)
			}
			var imported structure.Fragment
			if err := gob.NewDecoder(bytes.NewReader(file)).Decode(&imported); err != nil {
				t.Fatal(err)
			}
			return old{t, structuretest.Start(imported.Text, imported.Pins)}
		})
	}
}

func (o old) pinned(at mesh.Vector) structure.Text { return structure.At(o.Docs[0].Freeze(), at) }

func (o old) sheet(site mesh.Site) *sheet.Sheet {
	return sheet.At(o.Docs[site].Freeze(), o.Docs[site].Version())
}

func (o old) suggestions() []*review.Suggestion {
	return review.TextOf(o.Docs[0], o.Docs[0].Version()).Suggestions(review.Whole(), "")
}

func (o old) pending() format11.Pending {
	pending := format11.Pending{}
	for _, s := range o.suggestions() {
		fragment := structure.Fragment{Pins: s.Guards[0].Pins}
		for _, patch := range s.Guards[0].Patches {
			fragment.Text = patch.Insert
		}
		pending[s.ID] = fragment
	}
	return pending
}

func (o old) merge(site mesh.Site, base mesh.Vector, d sheet.Difference) {
	e := text.Edit{Base: base}
	d.Into(&e)
	o.Put(site, e)
}

func (o old) convert(site mesh.Site, base mesh.Vector, pending format11.Pending) {
	o.merge(site, base, format11.Convert(o.pinned(base), pending, uint64(site)+1<<40))
}

// shake also renumbers clauses, and brings references up to date.
func (o old) shake(seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0))
	for range 3 {
		o.Storm(r, 15)
		d := o.Open(0)
		line := d.Paragraphs()[r.IntN(len(d.Paragraphs()))]
		o.Patch(0, line.From, 0, "A new clause.\n")
		o.disturbField(r)
		if r.IntN(4) == 0 {
			_ = o.Request(0, nil, structure.Operation{Op: "update_references"})
		}
	}
	o.Sync()
}

// disturbField retypes one, or the word before it.
func (o old) disturbField(r *rand.Rand) {
	d := o.Open(0)
	if fields := d.Fields(d.Items(0, d.Text().Len())); len(fields) > 0 {
		f := fields[r.IntN(len(fields))]
		if before := min(f.From, 7); r.IntN(2) == 0 {
			o.Patch(0, f.From-before, before, "pay EUR ")
		} else {
			o.Patch(0, f.From, f.To-f.From, "9")
		}
	}
}

// linesOf gives a view as JSON, a paragraph to a line, without what only one of the two formats has.
func linesOf(view any) (lines []string) {
	encoded, _ := json.Marshal(view)
	var all map[string]any
	_ = json.Unmarshal(encoded, &all)
	add := func(value any) {
		line, _ := json.Marshal(value)
		lines = append(lines, string(line))
	}
	for _, p := range all["paragraphs"].([]any) {
		p := p.(map[string]any)
		delete(p, "id")
		fields, _ := p["fields"].([]any)
		for _, f := range fields {
			delete(f.(map[string]any), "id")
		}
		add(p)
	}
	delete(all, "paragraphs")
	add(all)
	return lines
}

func (o old) wantSame(what string, got, want []string) {
	o.Helper()
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			o.Fatalf("%s, line %d:\n got %s\nwant %s", what, i, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		o.Fatalf("%s: %d lines, and not %d", what, len(got), len(want))
	}
}

const all = 1 << 30

func describe(s *sheet.Sheet) []string { return strings.Split(sheettest.Describe(s), "\n") }

func TestTheConversionChangesNoView(t *testing.T) {
	eachDocument(t, func(t *testing.T, open func() old) {
		for seed := range *seeds + 1 {
			o, what := open(), fmt.Sprint("seed ", seed)
			if seed > 0 {
				o.shake(seed)
			}
			base, was, pending := o.Docs[0].Version(), o.Open(0), o.pending()
			view, items, kept := linesOf(was.View(0, all, all)), was.Items(0, was.Text().Len()), was.Package()
			reading := format11.Sheet(o.pinned(base), pending)
			o.wantSame(what+", as it is read", linesOf(read.Open(reading).View(0, all, all)), view)

			o.convert(0, base, pending)
			o.Age(0, 1)
			for site := range mesh.Site(mesh.Sites) {
				o.wantSame(what+", converted", describe(o.sheet(site)), describe(reading))
			}
			is := read.Open(o.sheet(0))
			o.wantSame(what+", the view", linesOf(is.View(0, all, all)), view)
			o.wantSame(what+", the items", newItems(is.Sheet), oldItems(items))
			for _, p := range is.Paragraphs() {
				got, isHeading := is.Heading(p.From)
				if want, wasHeading := was.Heading(p.From); got != want || isHeading != wasHeading {
					t.Fatalf("%s: the heading at %d is %v, and not %v", what, p.From, got, want)
				}
			}
			switch {
			case !reflect.DeepEqual(is.Catalog.Styles(), was.Styles()) || !bytes.Equal(vocab.Package(is.Sheet, ""), kept):
				t.Fatalf("%s: the styles or the package have changed", what)
			case format11.IsNeeded(o.pinned(o.Docs[0].Version())):
				t.Fatalf("%s: old pins are left", what)
			case seed == 0 && slices.ContainsFunc(is.ToCheck(), func(it read.Item) bool { return it.Reason != read.InText }):
				t.Fatalf("a file that nobody has touched has these to check: %+v", is.ToCheck())
			}
		}
	})
}

func oldItems(items []structure.Item) (lines []string) {
	for _, it := range items {
		lines = append(lines, fmt.Sprint(it.At, " ", it.Order, " ", it.Type(), " ", it.Props["xml"]))
	}
	return lines
}

func newItems(s *sheet.Sheet) (lines []string) {
	for _, it := range vocab.Items(s, s) {
		lines = append(lines, fmt.Sprint(it.At, " ", it.Order, " ", it.Kind(), " ", it.Props.Get("xml")))
	}
	return lines
}

func TestAcceptingAConvertedChangeGivesWhatItWouldHave(t *testing.T) {
	eachDocument(t, func(t *testing.T, open func() old) {
		o := open()
		base, pending, suggestions := o.Docs[0].Version(), o.pending(), o.suggestions()
		o.convert(1, base, pending)
		for _, s := range suggestions[:min(len(suggestions), 25)] {
			g, then := s.Guards[0], open()
			from, to := g.From, g.To
			if g.Words == "" {
				from, to = g.From+g.Offset, g.From+g.Offset
			}
			accepted := structure.Edit{Pins: slices.Clone(g.Pins)}
			for i := range accepted.Pins {
				accepted.Pins[i].At += from
			}
			for _, patch := range g.Patches {
				accepted.Patches = append(accepted.Patches, text.Patch{At: from, Delete: patch.Delete, Insert: patch.Insert})
			}
			then.Apply(0, accepted)

			p := sheet.NewPlan(o.sheet(1), "accept", 1)
			change, found := format11.ChangeOf(p.Sheet, s.ID)
			if !found {
				t.Fatalf("%s has no change", s.ID)
			}
			change.Accept(p, from, to)
			o.wantSame(s.ID, linesOf(read.Open(p.Sheet).View(0, all, all)), linesOf(then.Open(0).View(0, all, all)))
		}
	})
}

func BenchmarkContract(b *testing.B) {
	o := importFile(b, contract(3_000_000))
	base, pending := o.Docs[0].Version(), o.pending()
	run := func(name string, work func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				work()
			}
		})
	}
	run("sheet", func() { format11.Sheet(o.pinned(base), pending) })
	run("convert", func() { format11.Convert(o.pinned(base), pending, 1) })
	d := format11.Convert(o.pinned(base), pending, 1)
	o.merge(1, base, d)
	o.Docs[1].Settle(o.Docs[1].Version())
	for o.Docs[1].Tidy() {
	}
	_, size := d.Values.Size()
	b.Logf("%d paints, %d writes, %d pins; values of %d bytes; the text weighs %d, and weighed %d",
		len(d.Values.Paints), len(d.Values.Writes), len(d.Pins), size, o.Docs[1].Freeze().Weight(), o.Docs[0].Freeze().Weight())
	for site := range 2 { // Both are read from their images, as on a node that has loaded them.
		o.Docs[site], _ = text.Decode(o.Docs[site].Freeze().Encode())
	}
	const from, to = 1_500_000, 1_560_000
	run("old view", func() { o.Open(0).View(from, to, 500) })
	run("new view", func() { read.Open(o.sheet(1)).View(from, to, 500) })
	run("old label", func() { o.Open(0).Label(2_900_000) })
	run("new label", func() { read.Open(o.sheet(1)).Label(2_900_000) })
	run("to check", func() { read.Open(o.sheet(1)).ToCheck() })
}
