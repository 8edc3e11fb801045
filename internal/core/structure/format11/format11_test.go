package format11_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/sheet/sheettest"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
	"quillmesh.dev/quillmesh/internal/core/structure/format11/pins"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A record is a text of format 11, with what the code of that format showed of it.
// A document's first is as it was imported, and the others are after random edits at three sites.
type record struct {
	Image   []byte
	Pending format11.Pending

	View, Items, Headings []string
	Styles                string
	Package               [sha256.Size]byte
	Accepted              []acceptance
}

// An acceptance has the view after one tracked change alone has been accepted.
type acceptance struct {
	ID       string
	From, To int
	View     []string
}

func eachRecord(t *testing.T, test func(t *testing.T, all []record)) {
	paths, _ := filepath.Glob("testdata/*.zst")
	if len(paths) == 0 {
		t.Fatal("there are no records")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			test(t, readRecords(t, path))
		})
	}
}

func readRecords(t *testing.T, path string) (all []record) {
	file, fileErr := os.ReadFile(path)
	decoder, _ := zstd.NewReader(nil)
	defer decoder.Close()
	plain, err := decoder.DecodeAll(file, nil)
	if err := cmp.Or(fileErr, err, gob.NewDecoder(bytes.NewReader(plain)).Decode(&all)); err != nil {
		t.Fatal(err)
	}
	return all
}

type document struct {
	*text.Doc
	t       testing.TB
	pending format11.Pending
	edits   uint64
}

func load(t testing.TB, r record) *document {
	d, err := text.Decode(r.Image)
	if err != nil {
		t.Fatal(err)
	}
	return &document{Doc: d, t: t, pending: r.Pending}
}

func (d *document) pinned(at mesh.Vector) pins.Text { return pins.At(d.Freeze(), at) }
func (d *document) reading(at mesh.Vector) *sheet.Sheet {
	return format11.Sheet(d.pinned(at), d.pending)
}
func (d *document) sheet() *sheet.Sheet { return sheet.At(d.Freeze(), d.Version()) }

func (d *document) merge(site mesh.Site, base mesh.Vector, difference sheet.Difference) {
	d.edits++
	e := &text.Edit{Site: site, Base: base, Seen: d.Version(), Key: uint64(text.PinIDOf(d.edits<<32, 0))}
	if difference.Into(e); d.Apply(e).Rejected {
		d.t.Fatalf("an edit does not fit: %+v", e)
	}
}

func (d *document) convert(site mesh.Site, base mesh.Vector) {
	d.merge(site, base, format11.Convert(d.pinned(base), d.pending, uint64(site)+1<<40))
}

// age purges the text, and reads it again from its image.
func (d *document) age() {
	for d.Settle(d.Version()); d.Tidy(); {
	}
	d.Doc = load(d.t, record{Image: d.Freeze().Encode()}).Doc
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

func wantSame(t *testing.T, what string, got, want []string) {
	t.Helper()
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("%s, line %d:\n got %s\nwant %s", what, i, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("%s: %d lines, and not %d", what, len(got), len(want))
	}
}

const all = 1 << 30

func describe(s *sheet.Sheet) []string { return strings.Split(sheettest.Describe(s), "\n") }

// viewOf leaves out the numbers in full, which format 11 did not give.
func viewOf(s *sheet.Sheet) []string {
	view := read.Open(s).View(0, all, all)
	for i := range view.Paragraphs {
		view.Paragraphs[i].Number = ""
	}
	return linesOf(view)
}

func itemsOf(s *sheet.Sheet) (lines []string) {
	for _, it := range vocab.Items(s, s) {
		lines = append(lines, fmt.Sprint(it.At, " ", it.Order, " ", it.Kind(), " ", it.Props.Get("xml")))
	}
	return lines
}

func TestTheConversionChangesNoView(t *testing.T) {
	eachRecord(t, func(t *testing.T, records []record) {
		for i, r := range records {
			d, what := load(t, r), fmt.Sprint("record ", i)
			reading := d.reading(d.Version())
			wantSame(t, what+", as it is read", viewOf(reading), r.View)
			d.convert(0, d.Version())
			wantSame(t, what+", converted", describe(d.sheet()), describe(reading))
			d.age()
			wantSame(t, what+", purged", describe(d.sheet()), describe(reading))

			is := read.Open(d.sheet())
			var headings []string
			for _, p := range is.Paragraphs() {
				headings = append(headings, fmt.Sprint(is.Heading(p.From)))
			}
			wantSame(t, what+", the view", viewOf(is.Sheet), r.View)
			wantSame(t, what+", the items", itemsOf(is.Sheet), r.Items)
			wantSame(t, what+", the headings", headings, r.Headings)
			switch styles, _ := json.Marshal(is.Catalog.Styles()); {
			case string(styles) != r.Styles || sha256.Sum256(vocab.Package(is.Sheet, "")) != r.Package:
				t.Fatalf("%s: the styles or the package have changed", what)
			case format11.IsNeeded(d.pinned(d.Version())):
				t.Fatalf("%s: old pins are left", what)
			case i == 0 && slices.ContainsFunc(is.ToCheck(), func(it read.Item) bool { return it.Reason != read.InText }):
				t.Fatalf("a file that nobody has touched has these to check: %+v", is.ToCheck())
			}
		}
	})
}

func TestAcceptingAConvertedChangeGivesWhatItWouldHave(t *testing.T) {
	eachRecord(t, func(t *testing.T, records []record) {
		d := load(t, records[0])
		d.convert(0, d.Version())
		for _, a := range records[0].Accepted {
			p := sheet.NewPlan(d.sheet(), "accept", 1)
			change, found := format11.ChangeOf(p.Sheet, a.ID)
			if !found {
				t.Fatalf("%s has no change", a.ID)
			}
			detail := format11.DecodeDetail(review.FrozenTextOf(d.Freeze(), d.Version()).Find(a.ID, review.Everywhere).Extra)
			detail.Complete(change, p.Sheet, a.To).Accept(p, a.From, a.To)
			wantSame(t, a.ID, viewOf(p.Sheet), a.View)
		}
	})
}
