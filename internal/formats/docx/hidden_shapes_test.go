package docx

import (
	"strings"
	"testing"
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
		f, err := openFile(clean, func(int) bool { return true })
		if err != nil {
			t.Fatal(err)
		}
		body, err := f.Whole(f.main)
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
