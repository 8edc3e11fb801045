package format11_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/structuretest"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/prose"
)

// This file makes records with the code that wrote format 11, and goes when that does. The stored ones stay.

var (
	files   = flag.String("files", "", "a folder with more Word files to make records of")
	seeds   = flag.Uint64("seeds", 0, "how many histories to make for each file, in place of the stored ones")
	records = flag.Bool("record", false, "store those")
)

func init() { eachRecord = eachNewRecord }

func eachNewRecord(t *testing.T, test func(t *testing.T, all []record)) {
	if *seeds == 0 {
		eachStoredRecord(t, test)
		return
	}
	eachDocument(t, func(t *testing.T, open func() old) {
		all := []record{open().record()}
		all[0].Accepted = acceptances(open)
		for seed := range *seeds {
			o := open()
			o.shake(seed + 1)
			all = append(all, o.record())
		}
		if *records {
			store(t, all)
		}
		test(t, all)
	})
}

func store(t *testing.T, all []record) {
	var plain bytes.Buffer
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	name := strings.TrimSuffix(filepath.Base(t.Name()), filepath.Ext(t.Name()))
	if err := cmp.Or(gob.NewEncoder(&plain).Encode(all), os.WriteFile("testdata/"+name+".zst", encoder.EncodeAll(plain.Bytes(), nil), 0o644)); err != nil {
		t.Fatal(err)
	}
}

func (o old) record() record {
	d := o.Open(0)
	styles, _ := json.Marshal(d.Styles())
	r := record{Image: o.Docs[0].Freeze().Encode(), Pending: o.pending(), View: linesOf(d.View(0, all, all)), Styles: string(styles), Package: sha256.Sum256(d.Package())}
	for _, it := range d.Items(0, d.Text().Len()) {
		r.Items = append(r.Items, fmt.Sprint(it.At, " ", it.Order, " ", it.Type(), " ", it.Props["xml"]))
	}
	for _, p := range d.Paragraphs() {
		r.Headings = append(r.Headings, fmt.Sprint(d.Heading(p.From)))
	}
	return r
}

func acceptances(open func() old) (accepted []acceptance) {
	suggestions := open().suggestions()
	for _, s := range suggestions[:min(len(suggestions), 25)] {
		g, o := s.Guards[0], open()
		from, to := g.From, g.To
		if g.Words == "" {
			from, to = g.From+g.Offset, g.From+g.Offset
		}
		edit := structure.Edit{Pins: slices.Clone(g.Pins)}
		for i := range edit.Pins {
			edit.Pins[i].At += from
		}
		for _, patch := range g.Patches {
			edit.Patches = append(edit.Patches, text.Patch{At: from, Delete: patch.Delete, Insert: patch.Insert})
		}
		o.Apply(0, edit)
		accepted = append(accepted, acceptance{s.ID, from, to, linesOf(o.Open(0).View(0, all, all))})
	}
	return accepted
}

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

// crafted has what the real files lack: references within notes, sections that number their own, a table of contents,
// fields within a field's code, hidden words, and tracked changes of fields, notes and links.
func crafted() []byte {
	const w = ` xmlns:w="http://schemas.openxmlformats.org/wordprocessingml/2006/main"`
	run := func(words string) string { return `<w:r><w:t xml:space="preserve">` + words + `</w:t></w:r>` }
	part := func(kind string) string { return `<w:r><w:fldChar w:fldCharType="` + kind + `"/></w:r>` }
	code := func(code string) string {
		return `<w:r><w:instrText xml:space="preserve">` + code + `</w:instrText></w:r>`
	}
	field := func(instruction, words string) string {
		return part("begin") + code(instruction) + part("separate") + run(words) + part("end")
	}
	mark := func(id, name, content string) string {
		return `<w:bookmarkStart w:id="` + id + `" w:name="` + name + `"/>` + content + `<w:bookmarkEnd w:id="` + id + `"/>`
	}
	p := func(properties, content string) string {
		return `<w:p><w:pPr>` + properties + `</w:pPr>` + content + `</w:p>`
	}
	clause := func(content string) string { return p(`<w:pStyle w:val="Heading1"/>`, content) }
	noteMark := func(id string) string { return `<w:r><w:footnoteReference w:id="` + id + `"/></w:r>` }
	note := func(id, content string) string {
		return `<w:footnote w:id="` + id + `">` + p("", content) + p("", run("More.")) + `</w:footnote>`
	}
	tracked := func(kind, author, content string) string {
		return `<w:` + kind + ` w:id="90" w:author="` + author + `">` + content + `</w:` + kind + `>`
	}
	const section = `<w:sectPr><w:footnotePr><w:numFmt w:val="lowerRoman"/><w:numRestart w:val="eachSect"/></w:footnotePr></w:sectPr>`
	body := p("", part("begin")+code(`TOC \o "1-1" \h`)+part("separate")+`<w:hyperlink w:anchor="fees">`+run("Fees ")+field("PAGEREF fees", "1")+`</w:hyperlink>`) +
		p("", run("Term")+part("end")) +
		clause(mark("1", "fees", run("Fees"))+mark("2", "net", noteMark("1"))) +
		p("", run("See clause ")+field(`REF term \r`, "2")+run(" and note ")+field("NOTEREF net", "i")+run(", not ")+field(`REF lost \r`, "9")+noteMark("2")) +
		p(`<w:pStyle w:val="Heading1"/>`+section, "") +
		clause(mark("3", "term", run("Term"))+noteMark("3")) +
		p("", part("begin")+code("IF ")+field("REF fees", "Fees")+code(` = "" "a" "b"`)+part("separate")+run("b")+part("end")+`<w:r><w:rPr><w:vanish/></w:rPr><w:t>secret</w:t></w:r>`) +
		p("", run("As in ")+tracked("del", "Ann", field(`REF fees \r`, "1"))+tracked("ins", "Ann", field(`REF term \r`, "2"))+run(" here")+tracked("del", "Bob", run(" too")+noteMark("4"))) +
		p("", run("Go ")+`<w:hyperlink w:anchor="term">`+run("to")+tracked("ins", "Cy", run(" the"))+run(" term")+`</w:hyperlink>`+run(" now")+tracked("ins", "Di", noteMark("5"))) +
		p("", run("Then ")+part("begin")+tracked("del", "Eve", code("DATE"))+tracked("ins", "Eve", code("TIME"))+part("separate")+run("noon")+part("end")) +
		p("", `<w:sdt><w:sdtPr><w:alias w:val="Name"/></w:sdtPr><w:sdtContent>`+run("a name")+`</w:sdtContent></w:sdt>`+run(" or clause ")+field(`REF term \r \* CardText`, "two")) +
		section
	notes := note("1", run("See clause ")+field(`REF term \r`, "2")+run(".")) + note("2", run("See note ")+field("NOTEREF net", "i")+run(" and ")+field(`REF fees \r`, "1")) +
		note("3", run("Plain.")) + note("4", run("Going.")) + note("5", run("Coming."))
	return prose.Zip(map[string]string{
		"word/document.xml":  "<w:document" + w + "><w:body>" + body + "</w:body></w:document>",
		"word/footnotes.xml": "<w:footnotes" + w + ">" + notes + "</w:footnotes>",
	})
}

func BenchmarkContract(b *testing.B) {
	o := importFile(b, contract(3_000_000))
	is, pending := load(b, record{Image: o.Docs[0].Freeze().Encode(), Pending: o.pending()}), o.pending()
	base := is.Version()
	run := func(name string, work func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				work()
			}
		})
	}
	run("sheet", func() { format11.Sheet(is.pinned(base), pending) })
	run("convert", func() { format11.Convert(is.pinned(base), pending, 1) })
	d := format11.Convert(is.pinned(base), pending, 1)
	is.merge(0, base, d)
	is.age()
	_, size := d.Values.Size()
	b.Logf("%d paints, %d writes, %d pins; values of %d bytes; the text weighs %d, and weighed %d",
		len(d.Values.Paints), len(d.Values.Writes), len(d.Pins), size, is.Freeze().Weight(), o.Docs[0].Freeze().Weight())
	o.Docs[0], _ = text.Decode(o.Docs[0].Freeze().Encode()) // Both are read from their images, as on a node that has loaded them.
	const from, to = 1_500_000, 1_560_000
	// Memory is shared with whatever else the machine does, so the two take turns, and each has its median.
	compare := func(name string, old, new func()) {
		b.Run(name, func(b *testing.B) {
			var times [2][]time.Duration
			for b.Loop() {
				for i, work := range []func(){old, new} {
					start := time.Now()
					work()
					times[i] = append(times[i], time.Since(start))
				}
			}
			for i, unit := range []string{"pins-ms", "sheet-ms"} {
				slices.Sort(times[i])
				b.ReportMetric(times[i][len(times[i])/2].Seconds()*1000, unit)
			}
		})
	}
	compare("view", func() { o.Open(0).View(from, to, 500) }, func() { read.Open(is.sheet()).View(from, to, 500) })
	compare("label", func() { o.Open(0).Label(2_900_000) }, func() { read.Open(is.sheet()).Label(2_900_000) })
	for name, op := range map[string]operation.Operation{
		"format":     {Op: "format", From: from, To: from + 20, Set: property.Look{"bold": true}},
		"paragraph":  {Op: "paragraph", From: from, To: from, Set: property.Look{"align": "right"}},
		"all bold":   {Op: "format", To: 2_900_000, Set: property.Look{"bold": true}},
		"all right":  {Op: "paragraph", To: 2_900_000, Set: property.Look{"align": "right"}},
		"references": {Op: "update_references"},
	} {
		compare(name, func() {
			_, _ = o.Open(0).Plan(structure.Request{Operations: []structure.Operation{{Op: op.Op, From: op.From, To: op.To, Set: op.Set}}})
		}, func() { plan(b, is.sheet(), operation.Request{Operations: []operation.Operation{op}}) })
	}
	run("to check", func() { read.Open(is.sheet()).ToCheck() })
}

func plan(b *testing.B, s *sheet.Sheet, r operation.Request) {
	p := sheet.NewPlan(s, "bench", 1)
	result, err := operation.Apply(p, r)
	if err != nil {
		b.Fatal(err)
	}
	p.Emit(result.Strength)
}
