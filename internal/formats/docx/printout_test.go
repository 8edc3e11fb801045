package docx

import (
	"encoding/json"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

func inJSON(t *testing.T, value any) string {
	encoded, err := json.Marshal(value)
	if err != nil {
		t.Fatal(err)
	}
	return string(encoded)
}

func TestAPrintoutStartsEachSectionAtAParagraphAndHasEveryPictureThatItNames(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		s := open(t, file).at(0).Sheet
		printout, err := ForPrinting(t.Context(), s, 1<<20)
		if err != nil || len(printout.Sections) == 0 {
			t.Fatalf("got %+v, %v", printout, err)
		}
		for _, section := range printout.Sections {
			if s.ParagraphAt(section.From).From != section.From {
				t.Errorf("a section begins within a paragraph, at %d", section.From)
			}
		}
		for _, runs := range printout.Objects {
			for _, run := range runs {
				if run.Picture != "" && !strings.HasPrefix(printout.Pictures[run.Picture], "data:image/") {
					t.Errorf("it lacks %s", run.Picture)
				}
			}
		}
	})
}

func TestAPrintoutHasWhatATextBoxAndAnEquationShowAndNothingHidden(t *testing.T) {
	const (
		box = `<w:r><w:pict><v:shape xmlns:v="urn:schemas-microsoft-com:vml"><v:textbox><w:txbxContent><w:p>` +
			`<w:r><w:t>Draft</w:t></w:r><w:r><w:rPr><w:vanish/></w:rPr><w:t>SECRET</w:t></w:r></w:p></w:txbxContent></v:textbox></v:shape></w:pict></w:r>`
		fraction = `<m:oMath xmlns:m="http://schemas.openxmlformats.org/officeDocument/2006/math">` +
			`<m:f><m:num><m:r><m:t>1</m:t></m:r></m:num><m:den><m:r><m:t>2</m:t></m:r></m:den></m:f></m:oMath>`
	)
	o := open(t, bodyFile(`<w:p><w:r><w:t>Pay</w:t></w:r>`+box+fraction+`</w:p>`))
	printout, err := ForPrinting(t.Context(), o.at(0).Sheet, 0)
	if err != nil {
		t.Fatal(err)
	}
	if got := inJSON(t, printout.Objects); !strings.Contains(got, `[{"text":"Draft"}]`) || !strings.Contains(got, `"[1]/[2]"`) {
		t.Errorf("got %s", got)
	}
}

func TestAHeaderIsSortedIntoItsThreeSides(t *testing.T) {
	words := func(s string) string { return `<w:r><w:t>` + s + `</w:t></w:r>` }
	cell := func(s string) string { return `<w:tc><w:p>` + words(s) + `</w:p></w:tc>` }
	const tab = `<w:r><w:tab/></w:r>`
	for xml, want := range map[string]string{
		`<w:p>` + words("a") + tab + words("b") + tab + words("c") + `</w:p>`:                                    "a|b|c",
		`<w:p><w:pPr><w:tabs><w:tab w:val="right"/></w:tabs></w:pPr>` + words("a") + tab + words("c") + `</w:p>`: "a||c",
		`<w:p><w:pPr><w:jc w:val="center"/></w:pPr>` + words("b") + `</w:p><w:p>` + words("a") + `</w:p>`:        "a|b|",
		`<w:tbl><w:tr>` + cell("a") + cell("c") + `</w:tr><w:tr>` + cell("d") + cell("e") + `</w:tr></w:tbl>`:    "a\nd||c\ne",
		`<w:p><w:fldSimple w:instr=" PAGE \* Arabic ">` + words("9") + `</w:fldSimple></w:p>`:                    "page||",
		`<w:p><w:fldSimple w:instr="TITLE">` + words("Lease") + `</w:fldSimple></w:p>`:                           "Lease||",
	} {
		reader := writing.RunReader{IsMargin: true, Catalog: catalogOfBlank(t)}
		margin := reader.Read(ooxml.Parse(xml))
		var sides []string
		for _, runs := range [][]writing.PrintedRun{margin.Left, margin.Centre, margin.Right} {
			var side strings.Builder
			for _, run := range runs {
				side.WriteString(run.Text + run.Count)
			}
			sides = append(sides, side.String())
		}
		if got := strings.Join(sides, "|"); got != want {
			t.Errorf("%s gives %q, and should give %q", xml, got, want)
		}
	}
}

func catalogOfBlank(t *testing.T) *catalog.Catalog {
	return read.Open(open(t, bodyFile(`<w:p/>`)).at(0).Sheet).Catalog
}

func TestWhatWasCutOffAPictureIsKnownInBothKindsOfDrawing(t *testing.T) {
	rectangle := ooxml.Parse(`<a:srcRect l="25000" b="50000"/>`).Child("srcRect")
	old := ooxml.Parse(`<v:imagedata croptop="32768f" cropright=".25"/>`).Child("imagedata")
	if got := inJSON(t, [][]float64{writing.CropOf(rectangle, nil), writing.CropOf(nil, old), writing.CropOf(nil, nil)}); got != "[[0.25,0,0,0.5],[0,0.5,0.25,0],null]" {
		t.Errorf("got %s", got)
	}
}
