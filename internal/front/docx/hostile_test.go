package docx

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/prose"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/structure/structuretest"
	"quillmesh.dev/quillmesh/internal/problem"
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
			if _, err := Import(file, unlimited); !problem.Has(err, code) {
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
		_, err := Import(bodyFile(body), func(bytes int) error {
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
		if _, err := Import(file, unlimited); err != nil {
			return
		}
		o := open(t, file)
		if was, now := partsOf(t, file)[mainPart], partsOf(t, o.exportAt(0, false))[mainPart]; was != now {
			t.Fatal(difference(was, now))
		}
		length := o.Open(0).Text().Len()
		o.Request(0, nil, structure.Operation{Op: "format", To: length, Set: structure.Look{"bold": true, "font": "A"}},
			structure.Operation{Op: "paragraph", To: length, Set: structure.Look{"indent": 1.0}})
		o.Request(0, nil, structure.Operation{Op: "insert_column", At: length / 2})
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
		if imported, err := Import(file, unlimited); err == nil {
			opened{TB: t, Sites: structuretest.Start(imported.Text, imported.Pins)}.exportAt(0, true)
		}
	})
}
