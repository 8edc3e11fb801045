package docx

import (
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
)

func inRun(content string) string { return "<w:r>" + content + "</w:r>" }

func fieldMark(kind, content string) string {
	return inRun(`<w:fldChar w:fldCharType="` + kind + `">` + content + "</w:fldChar>")
}

func fieldCode(code string) string {
	return inRun(`<w:instrText xml:space="preserve">` + code + "</w:instrText>")
}

// bareField has no result.
func bareField(code, form string) string {
	return fieldMark("begin", wrapped("ffData", form)) + fieldCode(code) + fieldMark("end", "")
}

func symbol(font, code string) string {
	return inRun(`<w:sym w:font="` + font + `" w:char="` + code + `"/>`)
}

var laws = wrapped("ddList", valued("result", "1")+valued("listEntry", "Wales")+valued("listEntry", "Norway"))

// Each is in the text, goes out in its own form while the words around it change, and is just its words in a clean export.
func TestWhatWordShowsIsInTheText(t *testing.T) {
	for _, c := range []struct{ xml, words, form string }{
		{symbol("Symbol", "F0B3") + symbol("Symbol", "0061"), "≥α", `w:char="F0B3"`},
		{symbol("Wingdings", "F0FE") + symbol("Wingdings 2", "F0A3"), "☑☐", `w:char="F0FE"`},
		{symbol("Arial", "00A7"), "§", `w:char="00A7"`},
		{styledRun(`<w:rFonts w:ascii="Symbol"/>`, "\uf0b1 2m"), "± 2μ", `w:char="F0B1"`},
		{inRun(`<w:ptab w:relativeTo="margin" w:alignment="right" w:leader="dot"/>`), "\t", "<w:ptab "},
		{inRun(`<w:noBreakHyphen/><w:softHyphen/><w:br w:clear="all"/>`), "\u2011\u00ad\v", `w:clear="all"`},
		{bareField("FORMDROPDOWN", laws), "Norway", "Wales"},
		{fieldMark("begin", wrapped("ffData", laws)) + fieldCode("FORMDROPDOWN") + fieldMark("separate", "") + fieldMark("end", ""), "Norway", "Wales"},
		{bareField("FORMCHECKBOX", wrapped("checkBox", valued("default", "0")+"<w:checked/>")), "☒", "FORMCHECKBOX"},
		{bareField("FORMCHECKBOX", wrapped("checkBox", valued("default", "0"))), "☐", "FORMCHECKBOX"},
		{bareField(`SYMBOL 163 \f "Symbol" \s 10`, ""), "≤", "SYMBOL 163"},
		{`<w:fldSimple w:instr="SYMBOL 0x20AC"/>`, "€", "SYMBOL 0x20AC"},
		{bareField("MACROBUTTON NoMacro [Name here] ", ""), "[Name here]", "MACROBUTTON"},
		{fieldMark("begin", "") + fieldCode("IF ") + field("MERGEFIELD a", plain("x")) + fieldCode(` = "x" "Yes"`) + fieldMark("separate", "") + plain("Yes") + fieldMark("end", ""), "Yes", "MERGEFIELD"},
		{fieldMark("begin", "") + fieldCode(`IF 1 = 2 "A`) + "</w:p><w:p>" + fieldCode(`B" "C"`) + fieldMark("separate", "") + plain("C") + fieldMark("end", ""), "C", "</w:p><w:p>"},
		{inRun(wrapped("ruby", wrapped("rt", plain("kei"))+wrapped("rubyBase", plain("契")))), "契", "kei"},
	} {
		o := open(t, bodyFile(para(plain("Before "), c.xml, plain(" after."))))
		o.want("the text", o.Text(0), "Before "+c.words+" after.\n")
		o.replace("Before", "Ahead")
		o.replace("after", "behind")
		o.want("the exports of "+c.words, []string{open(t, o.export(false)).Text(0), o.cleanText()}, []string{o.Text(0), o.Text(0)})
		o.wantInExport(false, map[string]bool{c.form: true})
		o.wantInExport(true, map[string]bool{"Wales": false, "MERGEFIELD": false})
	}
}

func TestAFormsValueThatSomeoneChangesGoesOutAsTheirWords(t *testing.T) {
	for _, isSuggested := range []bool{false, true} {
		o := open(t, bodyFile(para(plain("The law of "), bareField("FORMDROPDOWN", laws), plain("."))))
		if from, to := o.find("Norway"); isSuggested {
			o.suggest("ann", text.Patch{At: from, Delete: to - from, Insert: "Spain"})
		} else {
			o.replace("Norway", "Spain")
		}
		again := open(t, o.export(false))
		again.decideAll(review.Accepted)
		o.want("the export", again.Text(0), "The law of Spain.\n")
	}
}

func TestAFieldThatNeverEndsHidesNothing(t *testing.T) {
	o := open(t, bodyFile(para(fieldMark("begin", ""), fieldCode("DATE"), plain("One."))+para(plain("Two."))))
	o.want("the text", o.Text(0), "One.\nTwo.\n")
}

func TestWhatCannotBeReadIsListed(t *testing.T) {
	for xml, what := range map[string]string{
		symbol("Webdings", "F061"):                             "symbol",
		styledRun(`<w:rFonts w:ascii="Wingdings"/>`, "\uf021"): "symbol",
		styledRun(`<w:rFonts w:ascii="Webdings"/>`, "a"):       "symbol",
		inRun("<w:pgNum/>"):                                    "page number",
		inRun("<w:yearLong/>"):                                 "date",
		inRun("<w:notYetInvented/>"):                           "object",
		"<w:notYetInvented/>":                                  "object",
		wrapped("pPr", vanish):                                 "hidden paragraph mark",
		wrapped("pPr", wrapped("numPr", "<w:ins"+by(1)+"/>")):  reading.FormatChanges,
		inRun("<w:t>a </w:t>"):                                 "space that Word drops",
		fieldCode("stray"):                                     "text that cannot be shown",
		"<w:subDoc/>":                                          "linked document",
		bareField("LISTNUM", ""):                               "computed field",
		`<w:fldSimple w:instr="AUTONUM"/>`:                     "computed field",
		styledRun("<w:b/><w:rPrChange"+by(1)+"><w:rPr/></w:rPrChange>", "x"): reading.FormatChanges,
		"<w:customXmlInsRangeStart" + by(1) + "/>":                           "tracked control",
	} {
		kept := open(t, bodyFile(para(plain("One."), xml))).report.Kept
		if !slices.Contains(kept, catalog.Kept{What: what, Count: 1}) {
			t.Errorf("for %s the import lists %v", xml, kept)
		}
	}
}

func TestWordsThatFillAControlHaveItsOwnLook(t *testing.T) {
	control := func(content string) string {
		return wrapped("sdt", wrapped("sdtPr", "<w:rPr><w:i/></w:rPr><w:showingPlcHdr/>")+wrapped("sdtContent", content))
	}
	prompt := styledRun(valued("color", "808080"), "Name")
	for _, body := range []string{para(plain("To "), control(prompt)), control(para(prompt))} {
		o := open(t, bodyFile(body))
		o.wantInExport(false, map[string]bool{body: true})
		o.replace("Name", "Birch")
		o.wantInExport(false, map[string]bool{"808080": false, "showingPlcHdr": false, `<w:i/></w:rPr><w:t xml:space="preserve">Birch`: true})
	}
}

func TestALinkThatSpellsItsAddressLeadsWhereItsWordsSay(t *testing.T) {
	const old = "post@old.example"
	for _, link := range []string{`<w:fldSimple w:instr="HYPERLINK mailto:` + old + `">` + plain(old) + "</w:fldSimple>", field("HYPERLINK mailto:"+old, plain(old))} {
		for words, address := range map[string]string{"law@new.example": "mailto:law@new.example", "new.example/law": "https://new.example/law", "our lawyers": ""} {
			o := open(t, bodyFile(para(plain("Write to "), link, plain("."))))
			o.replace(old, words)
			o.want("whether the link is listed, with "+words, len(o.listed()), oneIf(address == ""))
			for _, clean := range []bool{false, true} {
				o.wantInExport(clean, map[string]bool{"old.example": false})
				leads := ""
				for _, f := range open(t, o.export(clean)).paragraph("Write").Fields {
					leads += f.Target
				}
				o.want("where "+words+" leads", leads, address)
			}
		}
	}
}

func TestAStyleCanGiveASymbolFont(t *testing.T) {
	parts := partsOf(t, bodyFile(para(styledRun(valued("rStyle", "Sign"), "\uf0a3"), plain("m"))+para(wrapped("pPr", valued("pStyle", "Signs")), plain("m"))))
	const font = `<w:rPr><w:rFonts w:ascii="SYMBOL"/></w:rPr></w:style>`
	parts["word/styles.xml"] = "<w:styles" + declareW + `><w:style w:type="character" w:styleId="Sign">` + font + `<w:style w:styleId="Signs">` + font + "</w:styles>"
	o := open(t, zipOf(parts))
	o.want("the text", o.Text(0), "≤m\nμ\n")
}

func TestTheResultOfASetFieldIsNotInTheText(t *testing.T) {
	o := open(t, bodyFile(para(plain("Pay"), field(`SET sum "5"`, plain("5")), plain("&#x2e;&#150;&amp;#46;"))))
	o.want("the text", o.Text(0), "Pay.\u0096&#46;\n")
}

func TestAControlThatWordWouldFillWithOtherWordsIsListed(t *testing.T) {
	const properties = `<w:sdtPr><w:dataBinding w:xpath="/a[1]/b[1]" w:storeItemID="{a}"/><w:text/></w:sdtPr>`
	control := func(content string) string { return wrapped("sdt", properties+wrapped("sdtContent", content)) }
	for words, listed := range map[string]int{"250": 0, "100": 1} {
		for _, body := range []string{para(control(plain(words))), control(para(plain(words)))} {
			f := &markedFile{parts: map[string]string{}}
			f.relate("customXml", "a.xml", "<a><b>250</b></a>")
			f.parts["word/_rels/a.xml.rels"] = relationships(relationship("p", "customXmlProps", "aProps.xml"))
			f.parts["word/aProps.xml"] = `<x:datastoreItem xmlns:x="x:" x:itemID="{a}"/>`
			o := open(t, f.assembled(t, body))
			o.want("what is listed for "+body, len(o.report.Kept), listed)
		}
	}
}
