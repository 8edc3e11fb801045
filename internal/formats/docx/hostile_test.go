package docx

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/prose"
)

func zipOf(parts map[string]string) []byte {
	var file bytes.Buffer
	z := zip.NewWriter(&file)
	for name, content := range parts {
		w, _ := z.Create(name)
		io.WriteString(w, content)
	}
	z.Close()
	return file.Bytes()
}

// understated declares that its main part is small.
func understated(file []byte) []byte {
	var out bytes.Buffer
	from, _ := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	to := zip.NewWriter(&out)
	for _, f := range from.File {
		if f.Name == mainPart {
			f.UncompressedSize64 = 1000
		}
		to.Copy(f)
	}
	to.Close()
	return out.Bytes()
}

func TestBrokenAndHostileFilesAreRefused(t *testing.T) {
	good, part := bodyFile("<w:p/>"), func(xml string) []byte { return prose.Zip(map[string]string{mainPart: xml}) }
	text := func(s string) []byte { return bodyFile("<w:p><w:r><w:t>" + s + "</w:t></w:r></w:p>") }
	for code, files := range map[problem.Code]map[string][]byte{
		problem.BadRequest: {
			"empty": nil, "not a zip": []byte("Dear Sirs"), "cut short": good[:len(good)/2], "another zip": zipOf(map[string]string{"a.txt": "a"}),
			"a spreadsheet":  part(`<workbook xmlns="http://schemas.openxmlformats.org/spreadsheetml/2006/main"/>`),
			"no body":        part("<w:document" + declareW + "/>"),
			"unclosed":       part("<w:document" + declareW + "><w:body><w:p>"),
			"two roots":      part("<w:document" + declareW + "><w:body/></w:document><a/>"),
			"entities":       part(`<!DOCTYPE a [<!ENTITY b SYSTEM "file:///etc/passwd">]><w:document` + declareW + "><w:body/></w:document>"),
			"crossed":        bodyFile("<w:p><w:r></w:p></w:r>"),
			"bad attribute":  bodyFile("<w:p a=b/>"),
			"bad reference":  text("&nbsp;"),
			"not UTF-8":      text("\xe5sa"),
			"control":        text("&#0;"),
			"deep runs":      bodyFile("<w:p>" + strings.Repeat("<w:smartTag>", 100_000)),
			"deep tables":    bodyFile(strings.Repeat("<w:tbl><w:tr><w:tc>", 10_000)),
			"broken styles":  prose.Zip(map[string]string{mainPart: partsOf(t, good)[mainPart][56:], "word/styles.xml": "<w:styles><"}),
			"sizes that lie": understated(text(strings.Repeat("a", 1<<20))),
		},
		problem.TooLarge: {
			"bomb":            part(strings.Repeat(" ", 33<<20)),
			"long paragraph":  text(strings.Repeat("a", 20<<20)),
			"dense paragraph": bodyFile("<w:p>" + strings.Repeat("<w:r/>", 300_000) + "</w:p>"),
		},
	} {
		for name, file := range files {
			if _, err := Import(context.Background(), file, false, unlimited); !problem.Has(err, code) {
				t.Errorf("%s: %v, want %s", name, err, code)
			}
		}
	}
}

// Each of these is a small file that would take much memory.
func TestAnImportStopsWhenItsMemoryIsRefused(t *testing.T) {
	refused := errors.New("no more")
	for name, body := range map[string]string{
		"paragraphs": strings.Repeat("<w:p/>", 200_000),
		"bookmarks":  strings.Repeat(`<w:bookmarkStart w:name="a"/>`, 200_000) + "<w:p/>",
		"cells":      "<w:tbl><w:tr>" + strings.Repeat(`<w:tc><w:tcPr><w:gridSpan w:val="999999"/></w:tcPr><w:p/></w:tc>`, 20_000) + "</w:tr></w:tbl>",
	} {
		left := 10 << 20
		_, err := Import(context.Background(), bodyFile(body), false, func(bytes int) error {
			if left -= bytes; left < 0 {
				return refused
			}
			return nil
		})
		if err != refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Each of these repeats something long with a few bytes.
func TestAnImportBuildsNothingOnceItsMemoryIsRefused(t *testing.T) {
	const budget = 10 << 20
	long, children, references := strings.Repeat("a", 30<<10), "", ""
	for i := range 4000 {
		children += fmt.Sprintf("<w:x%d/>", i)
		references += fmt.Sprintf(`<w:footnoteReference w:id="1" w:x="%d"/>`, i)
	}
	note := partsOf(t, bodyFile("<w:p><w:r>"+references+"</w:r></w:p>"))
	note["word/footnotes.xml"] = strings.Replace(note["word/footnotes.xml"], "Net of tax.", long, 1)
	for name, file := range map[string][]byte{
		"properties":      bodyFile(`<w:p><w:r><w:rPr><w:x w:val="` + long + `"/></w:rPr>` + children + "</w:r></w:p>"),
		"huge properties": bodyFile(`<w:p><w:r><w:rPr><w:x w:val="` + strings.Repeat(long, 3) + `"/></w:rPr>` + children + "</w:r></w:p>"),
		"a note":          zipOf(note),
	} {
		var before, after runtime.MemStats
		left := budget
		runtime.ReadMemStats(&before)
		_, err := Import(context.Background(), file, false, func(bytes int) error {
			if left -= bytes; left < 0 {
				return problem.New(problem.TooLarge, "no more")
			}
			return nil
		})
		runtime.ReadMemStats(&after)
		if taken := after.TotalAlloc - before.TotalAlloc; !problem.Has(err, problem.TooLarge) || taken > 3*budget {
			t.Errorf("%s: %d bytes were allocated, and the answer is %v", name, taken, err)
		}
	}
}

// FuzzImport varies a body, since a mutated zip rarely gets past its checksums. Whatever is taken
// must come back as it was, and must still export as sound XML after every paragraph has been changed.
func FuzzImport(f *testing.F) {
	nasty := readFile(f, "testdata/nasty.xml")
	f.Add(nasty)
	for line := range strings.Lines(nasty) {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, body string) {
		file := bodyFile(body)
		if _, err := Import(context.Background(), file, false, unlimited); err != nil {
			return
		}
		o := open(t, file)
		if was, now := partsOf(t, file)[mainPart], partsOf(t, o.exportAt(0, false))[mainPart]; was != now {
			t.Fatal(difference(was, now))
		}
		length := o.Open(0).Sheet.Len()
		o.Request(0, nil, operation.Operation{Op: "format", To: length, Set: property.Look{"bold": true, "font": "A"}},
			operation.Operation{Op: "paragraph", To: length, Set: property.Look{"indent": 1.0}})
		o.Request(0, nil, operation.Operation{Op: "insert_column", At: length / 2})
		o.Open(0).View(0, length, 5000)
		open(t, o.exportAt(0, false))
		open(t, o.exportAt(0, true))
		o = open(t, file)
		o.decideAll(review.Accepted)
		open(t, o.exportAt(0, false))
	})
}

// FuzzArchive varies a whole file.
func FuzzArchive(f *testing.F) {
	f.Add([]byte(readFile(f, "testdata/docxodus-xref-footnotes.docx")))
	f.Fuzz(func(t *testing.T, file []byte) {
		if imported, err := Import(context.Background(), file, false, unlimited); err == nil {
			opened{TB: t, sites: start(importEdit(imported))}.exportAt(0, true)
		}
	})
}

// Each of these takes far more memory to read than its size shows, and so does each export of it.
func TestMemoryForReadingPartsIsCounted(t *testing.T) {
	manyParts := map[string]string{}
	for i := range 30_000 {
		manyParts[strconv.Itoa(i)] = ""
	}
	related := "<Relationships>" + strings.Repeat(`<Relationship Target="`+strings.Repeat("a", 1000)+`"/>`, 20_000) + "</Relationships>"
	body := partsOf(t, bodyFile("<w:p/>"))[mainPart][56:]
	for name, file := range map[string][]byte{
		"parts":         zipOf(manyParts),
		"relationships": prose.Zip(map[string]string{mainPart: body, "word/_rels/document.xml.rels": related}),
		"elements":      bodyFile("<w:p>" + strings.Repeat("<w:r/>", 240_000) + "</w:p>"),
	} {
		reserved := 0
		imported, err := Import(context.Background(), file, false, func(bytes int) error {
			reserved += bytes
			return nil
		})
		if err == nil {
			reserved = min(reserved, vocab.PackageBytes(start(importEdit(imported)).Open(0).Sheet, ""))
		}
		if reserved < 10<<20 {
			t.Errorf("%s: only %d bytes were counted", name, reserved)
		}
	}
}

func TestFieldsWithinFieldsMakeABoundedView(t *testing.T) {
	paragraph := func(runs string) string { return "<w:p><w:r>" + runs + "</w:r></w:p>" }
	begin, end := `<w:fldChar w:fldCharType="begin"/><w:fldChar w:fldCharType="separate"/>`, `<w:fldChar w:fldCharType="end"/>`
	o := open(t, bodyFile(paragraph(strings.Repeat(begin, 500))+strings.Repeat(paragraph("<w:t>a</w:t>"), 500)+paragraph(strings.Repeat(end, 500))))
	shown := 0
	for _, p := range o.Open(0).View(0, 1<<30, 5000).Paragraphs {
		shown += len(p.Fields)
	}
	if shown < 500 || shown > 50_000 {
		t.Errorf("500 fields are shown %d times", shown)
	}
}

func TestACleanExportKeepsNothingOfWordsThatAreGone(t *testing.T) {
	clause := func(words, id string) string {
		return `<w:p><w:r><w:t>` + words + `</w:t><w:footnoteReference w:id="` + id + `"/><w:drawing><blip xmlns:r="r" r:embed="picture` + id + `"/></w:drawing></w:r>` +
			`<w:hyperlink xmlns:r="r" r:id="link` + id + `"><w:r><w:t>.</w:t></w:r></w:hyperlink></w:p>`
	}
	related := func(id, kind, target string) string {
		return `<Relationship Id="` + id + `" Type="` + markup.OfficeRelationship + kind + `" Target="` + target + `"/></Relationships>`
	}
	parts := partsOf(t, bodyFile(clause("Agreed", "1")+clause("Fallback", "2")+"<w:p/>"))
	for part, additions := range map[string][]string{
		"_rels/.rels": {related("a", "thumbnail", "first-page.png"), related("b", "core-properties", "core.xml")},
		"word/_rels/document.xml.rels": {
			related("picture1", "image", "1.png"), related("picture2", "image", "2.png"),
			related("link1", "hyperlink", "https://agreed.example"), related("link2", "hyperlink", "https://hidden.example"),
		},
	} {
		for _, addition := range additions {
			parts[part] = strings.Replace(parts[part], "</Relationships>", addition, 1)
		}
	}
	parts["word/1.png"], parts["word/2.png"], parts["first-page.png"] = "agreed picture", "hidden picture", "hidden page"
	parts["core.xml"] = `<properties><title>hidden title</title><dc:creator xmlns:dc="dc">hidden author</dc:creator></properties>`
	o := open(t, zipOf(parts))
	o.replace("Fallback.\n", "")
	all := fmt.Sprint(partsOf(t, o.export(true)))
	if left := regexp.MustCompile(`hidden[ .]\w+|In euros|2\.png|first-page`).FindAllString(all, -1); left != nil {
		t.Errorf("it still has %q", left)
	}
	for _, kept := range []string{"Net of tax", "agreed picture", "agreed.example"} {
		if !strings.Contains(all, kept) {
			t.Errorf("it has lost %q", kept)
		}
	}
}

func listFile(body, level string, lists int) []byte {
	var numbering strings.Builder
	numbering.WriteString(`<w:abstractNum w:abstractNumId="0">`)
	for i := range 9 {
		fmt.Fprintf(&numbering, `<w:lvl w:ilvl="%d">%s</w:lvl>`, i, level)
	}
	numbering.WriteString("</w:abstractNum>")
	for i := range lists {
		fmt.Fprintf(&numbering, `<w:num w:numId="%d"><w:abstractNumId w:val="0"/><w:lvlOverride w:ilvl="0"><w:startOverride w:val="%[1]d"/></w:lvlOverride></w:num>`, i+1)
	}
	return prose.Zip(map[string]string{
		mainPart:             "<w:document" + declareW + "><w:body>" + body + "</w:body></w:document>",
		"word/numbering.xml": "<w:numbering" + declareW + ">" + numbering.String() + "</w:numbering>",
	})
}

// An import's pins are in memory several times over, so they must be well within what it has reserved.
func TestWhatListsRepeatIsCounted(t *testing.T) {
	var references strings.Builder
	for i := range 1000 {
		references.WriteString(para(`<w:pPr><w:numPr><w:ilvl w:val="8"/><w:numId w:val="1"/></w:numPr></w:pPr>`,
			fmt.Sprintf(`<w:bookmarkStart w:name="b%d"/><w:fldSimple w:instr="REF b%[1]d \w">`, i), plain("1"), "</w:fldSimple>"))
	}
	for name, file := range map[string][]byte{
		"levels": listFile("<w:p/>", valued("lvlText", strings.Repeat("<", 100)), 1000),
		"labels": listFile(references.String(), valued("start", "3999")+valued("numFmt", "lowerLetter")+valued("lvlText", strings.Repeat("%2", 50)), 1),
	} {
		reserved, built := 0, 0
		imported, err := Import(context.Background(), file, false, func(bytes int) error {
			reserved += bytes
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		for _, pin := range imported.Pins {
			built += len(pin.Data)
		}
		if reading.DefinitionCopies*built > reserved {
			t.Errorf("%s: it built %d bytes of pins, and reserved %d", name, built, reserved)
		}
	}
}

// expiring is a context that ends once it has been asked so often.
type expiring struct {
	context.Context
	left *int
}

func (c expiring) Err() error {
	if *c.left--; *c.left < 0 {
		return context.Canceled
	}
	return nil
}

func TestWorkOnAFileEndsWithItsContext(t *testing.T) {
	after := func(looks int) context.Context { return expiring{t.Context(), &looks} }
	parts := partsOf(t, bodyFile("<w:p/>"))
	parts["word/footnotes.xml"] = "<w:footnotes" + declareW + ">" + strings.Repeat(`<w:x w:val="`+strings.Repeat("a", 1000)+`"/>`, 25_000) + "</w:footnotes>"
	if _, err := Import(after(80), zipOf(parts), false, unlimited); err != context.Canceled {
		t.Errorf("an import that needs time and no memory gave %v", err)
	}
	o := open(t, bodyFile(strings.Repeat(para(plain("A clause.")), 1000)))
	if err := Export(after(500), io.Discard, o.at(0), Outgoing); err != context.Canceled {
		t.Errorf("an export gave %v", err)
	}
}

func TestManyThingsAtOnePlaceDoNotMultiplyTheWork(t *testing.T) {
	for name, thing := range map[string]func(i int) string{
		"hidden words":  func(i int) string { return bookmarked(i, vanished("x")) },
		"insertions":    func(i int) string { return bookmarked(i, "") + ins(i, noted("x", 1)) },
		"deletions":     func(i int) string { return ins(1, plain("x")+del(i+2, plain("y"))) },
		"nested fields": func(int) string { return fieldMark("begin", "") + plain("x") },
		"forms":         func(int) string { return bareField("FORMCHECKBOX", "") + symbol("Symbol", "F0A3") },
	} {
		allocated := func(count int) uint64 {
			var body strings.Builder
			for i := range count {
				body.WriteString(thing(i))
			}
			file := bodyFile(para(body.String(), strings.Repeat(fieldMark("end", ""), count)))
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			imported, err := Import(context.Background(), file, false, unlimited)
			if err != nil {
				t.Fatal(err)
			}
			opened{TB: t, sites: start(importEdit(imported))}.editionAt(0, Outgoing)
			runtime.ReadMemStats(&after)
			return after.TotalAlloc - before.TotalAlloc
		}
		if small, large := allocated(500), allocated(2000); large > 6*small {
			t.Errorf("%s take %d bytes, and %d at four times the size", name, small, large)
		}
	}
}
