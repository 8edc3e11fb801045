package docx

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

func TestAHiddenShapeIsNotPrintedAndItsWordsDoNotGoOut(t *testing.T) {
	words := func(s string) string {
		return `<w:txbxContent><w:p><w:r><w:t>` + s + `</w:t></w:r></w:p></w:txbxContent>`
	}
	old := func(style, s string) string {
		return `<w:pict><v:shape xmlns:v="urn:schemas-microsoft-com:vml" style="width:90pt;height:40pt;` + style + `">` +
			`<v:textbox>` + words(s) + `</v:textbox></v:shape></w:pict>`
	}
	shape := func(attribute, s string) string {
		return `<wps:wsp><wps:cNvPr id="2" name="" ` + attribute + `/><wps:txbx>` + words(s) + `</wps:txbx></wps:wsp>`
	}
	drawing := func(attribute, shapes string) string {
		return `<w:drawing><wp:anchor xmlns:wp="http://schemas.openxmlformats.org/drawingml/2006/wordprocessingDrawing" ` +
			`xmlns:wps="http://schemas.microsoft.com/office/word/2010/wordprocessingShape">` +
			`<wp:extent cx="914400" cy="914400"/><wp:docPr id="1" name="" ` + attribute + `/>` + shapes + `</wp:anchor></w:drawing>`
	}
	for name, objects := range map[string]string{
		"VML":            old("visibility:hidden", "SECRET") + old("visibility:visible", "Shown"),
		"DrawingML":      drawing(`hidden="1"`, shape("", "SECRET")) + drawing(`hidden="0"`, shape("", "Shown")),
		"one of a group": drawing("", shape(`hidden="true"`, "SECRET")+shape("", "Shown")),
	} {
		o := open(t, bodyFile(`<w:p><w:r><w:t>Pay</w:t></w:r><w:r>`+objects+`</w:r></w:p>`))
		clean := o.export(true)
		f, err := wordfile.OpenFile(clean, func(int) bool { return true })
		if err != nil {
			t.Fatal(err)
		}
		body, err := f.Whole(f.MainPart)
		if err != nil || strings.Contains(body.Raw, "SECRET") || !strings.Contains(body.Raw, "Shown") {
			t.Errorf("%s: the clean export has %s, %v", name, body.Raw, err)
		}
		if fault, err := CheckExport(t.Context(), clean, o.at(0).Sheet, unlimited); fault != "" || err != nil {
			t.Errorf("%s: the clean export is refused: %s, %v", name, fault, err)
		}
		printout, err := ForPrinting(t.Context(), o.at(0).Sheet, 0)
		if err != nil {
			t.Fatal(err)
		}
		got := inJSON(t, printout.Objects)
		if strings.Contains(got, "SECRET") || strings.Contains(got, "undrawn") || !strings.Contains(got, "Shown") {
			t.Errorf("%s: the printout has %s", name, got)
		}

		n := &talks{opened: o, importIsOurs: true}
		for range 2 {
			sent := n.send()
			if fault := n.faultOfTurn(sent); fault != "" {
				t.Errorf("%s: the turn is refused: %s", name, fault)
			}
			if body := partsOf(n, sent)["word/document.xml"]; strings.Contains(body, "SECRET") || !strings.Contains(body, "Shown") {
				t.Errorf("%s: the turn has %s", name, body)
			}
			if counts := n.receive(sent); counts != (ReplyCounts{}) || len(n.at(0).Suggestions) > 0 {
				t.Errorf("%s: an unchanged answer brings %+v", name, counts)
			}
		}
	}
}

func TestAHiddenPictureLeavesNothingOfItselfInWhatGoesOut(t *testing.T) {
	const namespaces = `xmlns:wp="wp:" xmlns:a="a:" xmlns:pic="pic:" xmlns:c="c:"`
	drawing := func(attribute, kind, content string) string {
		return `<w:drawing><wp:anchor ` + namespaces + `><wp:docPr id="1" name="" ` + attribute + `/><a:graphic>` +
			`<a:graphicData uri="http://schemas.openxmlformats.org/drawingml/2006/` + kind + `">` + content +
			`</a:graphicData></a:graphic></wp:anchor></w:drawing>`
	}
	picture := func(attribute, id string) string {
		return `<pic:pic><pic:nvPicPr><pic:cNvPr id="2" name="" ` + attribute + `/></pic:nvPicPr>` +
			`<pic:blipFill><a:blip r:embed="` + id + `"/></pic:blipFill></pic:pic>`
	}
	old := func(content string) string {
		return `<w:pict><v:shape style="visibility:hidden">` + content + `</v:shape></w:pict>`
	}
	for name, hidden := range map[string]string{
		"DrawingML":      drawing(`hidden="1"`, "picture", picture("", "HIDDEN")),
		"one of a group": drawing("", "group", picture(`hidden="1"`, "HIDDEN")+picture("", "SHOWN")),
		"a chart":        drawing(`hidden="1"`, "chart", `<c:chart r:id="HIDDEN"/>`),
		"VML":            old(`<v:imagedata r:id="HIDDEN"/>`),
		"a filling":      old(`<v:fill r:id="HIDDEN"/>`),
		"WordArt":        old(`<v:textpath string="SECRET"/>`),
	} {
		f := &markedFile{parts: map[string]string{}}
		ids := strings.NewReplacer(
			"HIDDEN", f.relate("image", "a.png", "SECRET"), "SHOWN", f.relate("image", "b.png", "PIXELS"))
		if name != "one of a group" {
			hidden += "</w:r><w:r>" + drawing("", "picture", picture("", "SHOWN"))
		}
		o := open(t, f.assembled(t, para(plain("Pay"), "<w:r>"+ids.Replace(hidden)+"</w:r>")))
		check := func(what string, file []byte, fault string) {
			all := strings.Join(slices.Collect(maps.Values(partsOf(t, file))), "")
			if leaks, shows := strings.Contains(all, "SECRET"), strings.Contains(all, "PIXELS"); leaks || !shows {
				t.Errorf("%s: %s has what is hidden: %v, and what is shown: %v", name, what, leaks, shows)
			}
			if fault != "" {
				t.Errorf("%s: %s is refused: %s", name, what, fault)
			}
		}
		clean := o.export(true)
		fault, err := CheckExport(t.Context(), clean, o.at(0).Sheet, unlimited)
		o.want("the check's error", err, nil)
		check("the clean export", clean, fault)
		o.wantInExport(false, map[string]bool{"SECRET": true})

		n := &talks{opened: o, importIsOurs: true}
		for range 2 {
			sent := n.send()
			check("the turn", sent, n.faultOfTurn(sent))
			if counts := n.receive(sent); counts != (ReplyCounts{}) || len(n.at(0).Suggestions) > 0 {
				t.Errorf("%s: an unchanged answer brings %+v", name, counts)
			}
		}
	}
}
