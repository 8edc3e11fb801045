package docx

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
)

const vanish = "<w:rPr><w:vanish/></w:rPr>"

func openStyled(t *testing.T, styles, body string) opened {
	parts := partsOf(t, bodyFile(body))
	parts["word/styles.xml"] = "<w:styles" + declareW + ">" + styles + "</w:styles>"
	return open(t, zipOf(parts))
}

func styleOfKind(kind, id, attrs, content string) string {
	return `<w:style w:type="` + kind + `" w:styleId="` + id + `" ` + attrs + ">" + valued("name", id) + content + "</w:style>"
}

func TestACleanExportLeavesOutEveryKindOfHiddenTextAndNoOther(t *testing.T) {
	const shown = `<w:rPr><w:vanish w:val="0"/></w:rPr>`
	run := func(properties, content string) string { return "<w:r>" + properties + content + "</w:r>" }
	math := func(content string) string {
		return `<m:oMath xmlns:m="http://schemas.openxmlformats.org/officeDocument/2006/math">` + content + "</m:oMath>"
	}
	term := func(properties, words string) string {
		return "<m:r><m:rPr><m:nor/></m:rPr>" + properties + "<m:t>" + words + "</m:t></m:r>"
	}
	part := func(kind string) string { return `<w:fldChar w:fldCharType="` + kind + `"/>` }
	list := func(properties, entry string) string {
		return run(properties, `<w:fldChar w:fldCharType="begin"><w:ffData><w:ddList>`+valued("listEntry", entry)+"</w:ddList></w:ffData></w:fldChar>") +
			run(properties, "<w:instrText>FORMDROPDOWN</w:instrText>") + run(properties, part("end"))
	}
	named := func(style string) string { return wrapped("pPr", valued("pStyle", style)) }
	styles := styleOfKind("paragraph", "Aside", "", vanish) + styleOfKind("paragraph", "Body", "", "") + styleOfKind("character", "Shown", "", shown)
	hiddenDefault := styleOfKind("paragraph", "Normal", `w:default="1"`, vanish)
	for name, c := range map[string]struct{ styles, body string }{
		"an equation":           {"", para(math(term(vanish, "SECRET") + term("", "KEEP")))},
		"a part of a fraction":  {"", para(math("<m:f><m:fPr><m:ctrlPr>" + vanish + "</m:ctrlPr></m:fPr><m:num>" + term(vanish, "SECRET") + "</m:num><m:den>" + term("", "KEEP") + "</m:den></m:f>"))},
		"an equation's control": {"", para(math(wrapped("sdt", wrapped("sdtPr", vanish)+wrapped("sdtContent", term(vanish, "SECRET")+term("", "KEEP"))) + term("", "KEEP")))},
		"an equation's link":    {"", para(math(wrapped("hyperlink", term(vanish, "SECRET")+term("", "KEEP"))))},
		"an equation's style":   {"", para(named("Aside"), math(term("", "SECRET")+term(shown, "KEEP"))) + para(math(term("", "KEEP")))},
		"the default style": {hiddenDefault, para(plain("SECRET"), run(shown, "<w:t>KEEP</w:t>"), run(wrapped("rPr", valued("rStyle", "Shown")), "<w:t>SECRET</w:t>")) +
			para(wrapped("pPr", valued("jc", "left")), plain("SECRET")) + para(named("Body"), plain("KEEP"))},
		"a list to choose from": {"", para(list(vanish, "SECRET"), list("", "KEEP"))},
		"a screen tip":          {"", para(field(`HYPERLINK "c:\\o" \o "a \"SECRET\" \\" \l "KEEP"`, plain("KEEP")))},
		"a tip in pieces":       {"", para(field(strings.Join([]string{`HYPERLINK "KEEP" \`, `O "a `, `SECRET" \t "KEEP"`}, "</w:instrText></w:r><w:r><w:instrText>"), plain("KEEP")))},
		"a simple link's tip":   {"", para(`<w:fldSimple w:instr='HYPERLINK "KEEP&amp;" \o "SECRET"'>`, plain("KEEP"), "</w:fldSimple>")},
		"a hidden count":        {"", para(run(vanish, part("begin")), run(vanish, "<w:instrText>LISTNUM KEEP</w:instrText>"), run(vanish, part("end")))},
		"an overstrike":         {"", para(vanished("SECRET"), field(`EQ \o "KEEP"`, ""))},
	} {
		o := openStyled(t, styles+c.styles, c.body)
		for _, when := range []string{"as it came", "edited"} {
			xml := partsOf(t, o.export(true))[mainPart]
			if strings.Contains(xml, "SECRET") || strings.Count(xml, "KEEP") != strings.Count(c.body, "KEEP") {
				t.Errorf("%s, %s: the clean export is %s", name, when, xml)
			}
			o.Patch(0, 0, 0, "New. ")
		}
	}
}

func TestACleanExportIsRefusedIfATablesStyleHidesText(t *testing.T) {
	styles := styleOfKind("table", "Aside", "", vanish) + styleOfKind("table", "Derived", "", valued("basedOn", "Aside")) +
		styleOfKind("table", "Headless", "", `<w:tblStylePr w:type="firstRow">`+vanish+"</w:tblStylePr>") +
		styleOfKind("table", "Shown", "", valued("basedOn", "Aside")+`<w:rPr><w:vanish w:val="0"/></w:rPr>`) +
		styleOfKind("table", "Partly", "", valued("basedOn", "Headless")+`<w:rPr><w:vanish w:val="0"/></w:rPr>`) +
		styleOfKind("table", "Grid", `w:default="1"`, `<w:rPr><w:vanish w:val="0"/></w:rPr>`)
	for style, isRefused := range map[string]bool{"Aside": true, "Derived": true, "Headless": true, "Shown": false, "Partly": true, "Grid": false, "Unknown": false} {
		o := openStyled(t, styles, wrapped("tbl", wrapped("tblPr", valued("tblStyle", style))+wrapped("tr", wrapped("tc", para(plain("Floor")))))+para(plain("End.")))
		err := Export(context.Background(), io.Discard, o.at(0), Clean)
		if strings.Contains(fmt.Sprint(err), "hides text") != isRefused {
			t.Errorf("with the style %s: %v", style, err)
		}
		o.wantInExport(false, map[string]bool{"Floor": true})
	}
}

func TestACleanExportHasNoNameOfWhatHoldsOnlyHiddenWords(t *testing.T) {
	o := open(t, bodyFile(para(plain("Price."), `<w:bookmarkStart w:id="1" w:name="floor_4m"/>`, vanished("x"), `<w:bookmarkEnd w:id="1"/>`,
		wrapped("sdt", wrapped("sdtPr", valued("alias", "Fallback price"))+wrapped("sdtContent", vanished("y"))))))
	o.wantInExport(true, map[string]bool{"floor_4m": false, "Fallback price": false})
}

func TestACleanExportLeavesOutTheRarestKindsOfHiddenText(t *testing.T) {
	o := openStyled(t, styleOfKind("paragraph", "Normal", `w:default="1"`, vanish)+styleOfKind("paragraph", "Body", "", ""),
		para(wrapped("pPr", valued("pStyle", "Body")), field(`HYPERLINK "a" \o Unquoted`, plain("Link")), `<w:fldSimple w:instr="EQ Simple">`, vanished("x"), "</w:fldSimple>")+
			para(wrapped("pPr", valued("pStyle", "Unknown")), plain("Undefined")))
	o.wantInExport(true, map[string]bool{"Unquoted": false, "EQ Simple": false, "Undefined": false})
}

func TestACleanExportHasAllTheWordsThatWordShows(t *testing.T) {
	o := openStyled(t, styleOfKind("paragraph", "Aside", "", vanish)+styleOfKind("character", "Again", "", vanish),
		para(wrapped("pPr", valued("pStyle", "Aside")), wrapped("r", wrapped("rPr", valued("rStyle", "Again"))+"<w:t>Twice hidden</w:t>"))+
			para(field("MACROBUTTON NoMacro Placeholder", "")))
	o.wantInExport(true, map[string]bool{"Twice hidden": true, "Placeholder": true})
}

func TestNoTagOrMacroGoesOutFromOurOwnDraft(t *testing.T) {
	const secret = "fallback_is_900"
	tagged := func(content string) string {
		return wrapped("sdt", wrapped("sdtPr", valued("tag", secret))+wrapped("sdtContent", content))
	}
	macros := `<w:fldChar w:fldCharType="begin">` + wrapped("ffData", valued("entryMacro", secret)+valued("exitMacro", secret)) + `</w:fldChar>`
	form := strings.Replace(field("FORMTEXT", plain("thirty")), `<w:fldChar w:fldCharType="begin"/>`, macros, 1)
	file := bodyFile(para(plain("The price is "), tagged(plain("1,000"))) + tagged(para(plain("It is due in "), form)) + para(plain("End.")))
	n := &talks{opened: open(t, file), importIsOurs: true}
	n.want("how often the firm's copy has it", strings.Count(partsOf(t, n.export(false))[mainPart], secret), 4)
	sent := n.send()
	n.want("how often the turn has it", strings.Count(partsOf(t, sent)[mainPart], secret), 0)
	n.want("what that turn brings when it comes back", n.receive(sent), ReplyCounts{})
	n.want("how often the clean export has it", strings.Count(partsOf(t, n.export(true))[mainPart], secret), 0)
}
