package docx

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/xml"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/prose"
)

var folder = flag.String("folder", "", "more .docx files to test with")

// eachFile runs a test on the real files, and on ours.
func eachFile(t *testing.T, test func(t *testing.T, file []byte)) {
	files := map[string][]byte{
		"generated": prose.New(1).WordContract(prose.WordOptions{Size: 20_000, Choppy: true, Negotiated: true}),
		"nasty":     bodyFile(readFile(t, "testdata/nasty.xml")),
	}
	for _, dir := range []string{"testdata", *folder} {
		paths, _ := filepath.Glob(filepath.Join(dir, "*.docx"))
		for _, path := range paths {
			files[strings.TrimSuffix(filepath.Base(path), ".docx")] = []byte(readFile(t, path))
		}
	}
	for name, file := range files {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, file)
		})
	}
}

func readFile(t testing.TB, path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// bodyFile has the generated contract's styles and lists, and two footnotes.
func bodyFile(body string) []byte {
	note := func(id, words string) string {
		return `<w:footnote w:id="` + id + `"><w:p><w:r><w:t>` + words + `</w:t></w:r></w:p></w:footnote>`
	}
	return prose.Zip(map[string]string{
		"word/document.xml":  "<w:document" + declareW + "><w:body>" + body + "</w:body></w:document>",
		"word/footnotes.xml": "<w:footnotes" + declareW + ">" + note("1", "Net of tax.") + note("2", "In euros.") + "</w:footnotes>",
	})
}

// opened is a document at three sites. Unless it says otherwise, it works at the first.
type opened struct {
	testing.TB
	sites
	report    Report
	unordered bool // the file itself had properties out of order, as some generators leave them
}

func unlimited(int) error { return nil }

func open(t testing.TB, file []byte) opened {
	t.Helper()
	imported, err := Import(context.Background(), file, false, unlimited)
	if err != nil {
		t.Fatal(err)
	}
	return opened{t, start(importEdit(imported)), imported.Report, checkFile(partsOf(t, file), false) != nil}
}

func importEdit(im *Imported) text.Edit {
	return text.Edit{Patches: []text.Patch{{Insert: im.Text}}, Pins: im.Pins, Values: im.Values}
}

func openText(t testing.TB, words string) opened {
	return opened{TB: t, sites: start(text.Edit{Patches: []text.Patch{{Insert: words}}})}
}

func (o opened) at(site mesh.Site) Document {
	reviewed := review.TextOf(o.Docs[site], o.Docs[site].Version())
	return Document{Sheet: o.Open(site).Sheet, Suggestions: reviewed.Suggestions(review.Whole(), ""), Comments: reviewed.Comments(review.Whole())}
}

// exportAt gives the firm's own copy, or else the clean one.
func (o opened) exportAt(site mesh.Site, clean bool) []byte {
	o.Helper()
	return o.editionAt(site, map[bool]Edition{true: Clean, false: Internal}[clean])
}

func (o opened) editionAt(site mesh.Site, edition Edition) []byte {
	o.Helper()
	var file bytes.Buffer
	if err := Export(context.Background(), &file, o.at(site), edition); err != nil {
		o.Fatal(err)
	}
	return file.Bytes()
}

// export also checks the file.
func (o opened) export(clean bool) []byte {
	o.Helper()
	file := o.exportAt(0, clean)
	if err := checkFile(partsOf(o, file), o.unordered); err != nil {
		o.Fatal(err)
	}
	return file
}

func (o opened) find(words string) (from, to int) {
	o.Helper()
	before, _, found := strings.Cut(o.Text(0), words)
	if !found {
		o.Fatalf("%q is not in %q", words, o.Text(0))
	}
	return utf8.RuneCountInString(before), utf8.RuneCountInString(before + words)
}

func (o opened) replace(old, new string) {
	o.Helper()
	from, to := o.find(old)
	o.Patch(0, from, to-from, new)
}

func (o opened) suggest(author string, patch text.Patch) {
	s := &review.Suggestion{ID: fmt.Sprint(author, o.Docs[0].Version()), Author: text.Author{Name: author}, UnixMS: 1_800_000_000_000, Mode: review.Suggest}
	s.Guards = review.TextOf(o.Docs[0], o.Docs[0].Version()).Guards([]text.Patch{patch})
	o.Apply(0, text.Edit{Pins: s.Pins()})
}

// cut is a plain deletion. It returns the slice that a revert or an undo would put back.
func (o opened) cut(from, to int) sheet.Slice {
	slice := o.Open(0).Sheet.Slice(from, to)
	o.Patch(0, from, to-from, "")
	return slice
}

// paste makes patches whose copies are all of one version.
func (o opened) paste(source *sheet.Sheet, patches ...operation.Patch) {
	o.Helper()
	request := operation.Request{Patches: patches, At: func(string) (*sheet.Sheet, error) { return source, nil }}
	o.want("the error", o.Plan(0, text.Edit{}, func(p *sheet.Plan) error {
		_, err := operation.Apply(p, request)
		return err
	}), nil)
}

// listed gives the kinds of the items to check, and their states.
func (o opened) listed() (items []string) {
	for _, item := range o.Open(0).ToCheck() {
		items = append(items, item.Kind+" "+item.State)
	}
	return items
}

func (o opened) isListed(kind string) bool {
	return slices.ContainsFunc(o.Open(0).ToCheck(), func(item read.Item) bool { return item.Kind == kind })
}

// wantRightOrListed is for what a plain edit need not know.
func (o opened) wantRightOrListed(what, kind string, got, wanted any) {
	o.Helper()
	if !o.isListed(kind) {
		o.want(what+", which is not listed", got, wanted)
	}
}

func (o opened) putBack(at int, slice sheet.Slice) {
	_ = o.Plan(0, text.Edit{}, func(p *sheet.Plan) error {
		vocab.Insert(p, at, at, slice)
		return nil
	})
}

func (o opened) suggestion(id string) *review.Suggestion {
	return review.TextOf(o.Docs[0], o.Docs[0].Version()).Find(id, review.Everywhere)
}

// decide does as the deciding site does.
func (o opened) decide(id string, verdict review.Act) {
	o.Helper()
	d, s := o.Docs[0], o.suggestion(id)
	o.Apply(0, text.Edit{Pins: s.RequestPins(verdict, text.Author{Name: "partner"})})
	decision := review.Decide(d, review.TextOf(d, d.Version()).Requests()[0], func(mesh.Vector) bool { return true })
	if decision.Verdict != verdict {
		o.Fatalf("%+v was %s", s.Changes(), decision.Verdict)
	}
	o.Merge(0, decision)
	for { // A rejection asks for that of each suggestion on top of it.
		requests := review.TextOf(d, d.Version()).Requests()
		if len(requests) == 0 {
			return
		}
		o.Merge(0, review.Decide(d, requests[0], func(mesh.Vector) bool { return true }))
	}
}

func (o opened) decideAll(verdict review.Act) {
	o.Helper()
	for _, s := range o.at(0).Suggestions {
		if s.On == "" || o.suggestion(s.ID) != nil {
			o.decide(s.ID, verdict)
		}
	}
}

func partsOf(t testing.TB, file []byte) map[string]string {
	t.Helper()
	z, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	parts := map[string]string{}
	for _, f := range z.File {
		r, err := f.Open()
		if err != nil {
			t.Fatal(err)
		}
		content, err := io.ReadAll(r)
		if err != nil || parts[f.Name] != "" {
			t.Fatalf("%s is damaged or repeated: %v", f.Name, err)
		}
		if !strings.HasSuffix(f.Name, "/") {
			parts[f.Name] = string(content)
		}
	}
	return parts
}

// element is XML as the standard library reads it.
type element struct {
	XMLName  xml.Name
	Attrs    []xml.Attr `xml:",any,attr"`
	Children []*element `xml:",any"`
}

func (e *element) attr(name string) string {
	for _, a := range e.Attrs {
		if a.Name.Local == name {
			return a.Value
		}
	}
	return ""
}

// checkFile looks, with a parser that is not ours, for the faults that are known to make Word refuse a file.
func checkFile(parts map[string]string, unordered bool) error {
	for name, content := range parts {
		if !strings.HasSuffix(name, ".xml") && !strings.HasSuffix(name, ".rels") || strings.HasPrefix(name, "customXml") {
			continue
		}
		var root element
		c := checker{ids: map[string]bool{}, unordered: unordered}
		if err := xml.Unmarshal([]byte(content), &root); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if err := c.check(&root, false); err != nil || c.fields != 0 {
			return fmt.Errorf("%s: %v, with %d fields open", name, err, c.fields)
		}
	}
	return nil
}

type checker struct {
	ids       map[string]bool
	fields    int
	unordered bool
}

var mayHold = map[string]string{"tr": "tbl sdtContent", "tc": "tr sdtContent", "tbl": "body tc sdtContent hdr ftr footnote txbxContent comment", "t": "r", "delText": "r"}

func (c *checker) check(e *element, deleted bool) error {
	name := e.XMLName.Local
	if e.XMLName.Space != "" && !strings.Contains(e.XMLName.Space, ":") {
		return fmt.Errorf("the prefix of %s:%s is not declared", e.XMLName.Space, name)
	}
	if e.XMLName.Space != markup.MainNamespace {
		return nil
	}
	key := name + e.attr("id")
	if e.attr("author") != "" && name != "comment" {
		key = "revision" + e.attr("id")
	}
	switch {
	case c.ids[key] && (e.attr("author") != "" || name == "bookmarkStart" || strings.HasPrefix(name, "commentR")):
		return fmt.Errorf("%s is there twice", key)
	case deleted && (name == "t" || name == "instrText"), !deleted && (name == "delText" || name == "delInstrText"):
		return fmt.Errorf("a misplaced %s", name)
	case name == "fldChar":
		c.fields += map[string]int{"begin": 1, "end": -1}[e.attr("fldCharType")]
	case name == "tc" && (len(e.Children) == 0 || !strings.Contains(" p sdt bookmarkEnd ", " "+e.Children[len(e.Children)-1].XMLName.Local+" ")):
		return fmt.Errorf("a cell does not end with a paragraph")
	}
	c.ids[key] = true
	order, rank := map[string][]string{"rPr": markup.RunOrder, "pPr": markup.ParagraphOrder, "tcPr": markup.CellOrder}[name], -1
	for _, child := range e.Children {
		local := child.XMLName.Local
		if holders := mayHold[local]; holders != "" && !slices.Contains(strings.Fields(holders), name) {
			return fmt.Errorf("%s holds %s", name, local)
		}
		if i := slices.Index(order, local); i >= 0 && child.XMLName.Space == markup.MainNamespace {
			if i <= rank && !c.unordered {
				return fmt.Errorf("%s is out of order in %s", local, name)
			}
			rank = i
		}
		if err := c.check(child, deleted || name == "del"); err != nil || c.fields < 0 {
			return err
		}
	}
	return nil
}
