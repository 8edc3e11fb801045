package docx

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestRewrittenParagraphsKeepTheirOwnProperties(t *testing.T) {
	aligned := func(side, words string) string { return para(`<w:pPr><w:jc w:val="`+side+`"/></w:pPr>`, plain(words)) }
	o := open(t, bodyFile(aligned("center", "Fees")+aligned("right", "Pay 100.")+para(plain("End."))))
	o.replace("Fees\nPay 100.\n", "Charges\nPay 200.\n")
	o.wantInExport(true, map[string]bool{`w:val="center"`: true, `w:val="right"`: true})
}

func TestBugDeletingTheEndOfACellMovesItsWordsToTheNext(t *testing.T) {
	known.Bug(t, "known-43", "has Licence100: got true")
	o := open(t, bodyFile("<w:tbl><w:tr><w:tc>"+para(plain("Licence"))+"</w:tc><w:tc>"+para(plain("100"))+"</w:tc></w:tr></w:tbl>"+para(plain("End."))))
	o.replace("\n", "")
	o.wantInExport(true, map[string]bool{"Licence100": false})
}

func TestWordsWrittenOverHiddenTextAreInTheCleanExport(t *testing.T) {
	o := open(t, bodyFile(para(plain("Pay "), "<w:r><w:rPr><w:vanish/></w:rPr><w:t>[ask the client]</w:t></w:r>", plain("."))))
	o.replace("[ask the client]", "100 euros")
	o.wantInExport(true, map[string]bool{"100 euros": true})
}

func TestNewWordsAreHiddenOnlyInTheMidstOfHiddenText(t *testing.T) {
	styles := `<w:style w:type="character" w:styleId="Aside"><w:rPr><w:vanish/></w:rPr></w:style>` +
		`<w:style w:type="paragraph" w:styleId="Guidance"><w:rPr><w:vanish/></w:rPr></w:style>`
	run := func(properties string) string {
		return "<w:r><w:rPr>" + properties + "</w:rPr><w:t>[ask first]</w:t></w:r>"
	}
	for _, clause := range []string{
		para(plain("Pay "), run("<w:vanish/>"), plain(" now.")),
		para(plain("Pay "), run(`<w:rStyle w:val="Aside"/>`), plain(" now.")),
		para(run("<w:vanish/>")),
		para(`<w:pPr><w:pStyle w:val="Guidance"/></w:pPr>`, plain("[ask first]")),
	} {
		parts := partsOf(t, bodyFile(para(plain("One."))+clause+para(plain("End."))))
		parts["word/styles.xml"] = "<w:styles" + declareW + ">" + styles + "</w:styles>"
		for _, c := range []struct {
			at, deleted int // from the note's start
			words       string
			goesOut     bool
		}{
			{0, 11, "NEW", true}, {0, 4, "NEW", true}, {5, 6, "NEW", true}, {11, 0, "NEW", true}, {0, 0, "NEW", true}, {0, 0, "NEW\n", true},
			{0, 12, "NEW\n", true}, {5, 0, "NEW", false}, {5, 5, "NEW", false},
		} {
			o := open(t, zipOf(parts))
			from, _ := o.find("[ask")
			o.Patch(0, from+c.at, c.deleted, c.words)
			_, end := o.find("NEW")
			o.Patch(0, end, 0, "ER")
			o.replace("NEW", "LAT")
			o.wantInExport(true, map[string]bool{"LATER": c.goesOut, "ask": false, "first": false})
		}
	}
}

func TestANoteStaysWithItsClauseWhenSeveralAreRewritten(t *testing.T) {
	right := `<w:pPr><w:jc w:val="right"/></w:pPr>`
	file := bodyFile(para(plain("One.")) + para(right, plain("Two."), `<w:r><w:footnoteReference w:id="1"/></w:r>`) + para(plain("Three.")) + para(plain("End.")))
	for _, edits := range [][][2]string{
		{{"One.\nTwo.\n", "First.\nSecond.\n"}},
		{{"One.\n", "First.\n"}, {"Two.\n", "Second.\n"}},
	} {
		o := open(t, file)
		for _, edit := range edits {
			o.replace(edit[0], edit[1])
		}
		if p := o.paragraph("Second"); len(p.Objects) != 1 || p.Format["align"] != "right" {
			t.Errorf("after %q the clause is %+v", edits, p)
		}
	}
}
