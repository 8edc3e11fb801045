package docx

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
)

func atLevel(level int, content ...string) string {
	return para(fmt.Sprintf(`<w:pPr><w:numPr><w:ilvl w:val="%d"/><w:numId w:val="1"/></w:numPr></w:pPr>`, level), strings.Join(content, ""))
}

// listParts has a list whose levels are given as in "decimal %1.|lowerLetter (%2)".
func listParts(t *testing.T, levels, body string) map[string]string {
	xml := ""
	for i, level := range strings.Split(levels, "|") {
		format, text, _ := strings.Cut(level, " ")
		xml += fmt.Sprintf(`<w:lvl w:ilvl="%d"><w:start w:val="1"/>%s%s</w:lvl>`, i, valued("numFmt", format), valued("lvlText", text))
	}
	parts := partsOf(t, bodyFile(body))
	parts["word/numbering.xml"] = "<w:numbering" + declareW + `><w:abstractNum w:abstractNumId="0">` + xml +
		`</w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num></w:numbering>`
	return parts
}

func reference(switches, words string) string {
	return plain("See ") + field("REF _Ref1 "+switches, plain(words))
}

func (o opened) setLevel(words string, level int) {
	at, _ := o.find(words)
	o.Request(0, nil, operation.Operation{Op: "paragraph", From: at, To: at, Set: property.Look{"level": float64(level)}})
}

// wantReference looks at the clean export, and then at the text once it has been updated.
func (o opened) wantReference(what, words string) {
	o.Helper()
	o.want(what+", exported", open(o.TB, o.export(true)).paragraph("See ").Text, "See "+words)
	o.Request(0, nil, operation.Operation{Op: "update_references"})
	o.want(what+", updated", o.paragraph("See ").Text, "See "+words)
}

// wantLeftToWord is for a reference whose new number we cannot work out.
func (o opened) wantLeftToWord(words string) {
	o.Helper()
	o.want("whether it is listed", o.isListed(read.Reference), true)
	o.wantReference("the reference", words)
	o.wantInExport(true, map[string]bool{`w:dirty="true"`: true})
}

// confirmReferences is for those that are out of date in paragraphs whose other words have changed. Until then they go out as they read.
func (o opened) confirmReferences() {
	o.Helper()
	o.want("the export before anyone has confirmed", o.cleanText(), o.Text(0))
	o.want("whether a reference is listed", o.isListed(read.Reference), true)
	o.want("the error", o.Request(0, nil, operation.Operation{Op: "confirm", ID: o.Open(0).ToCheck()[0].ID}), nil)
}

func TestAReferenceIsRenumberedInTheFormThatItHad(t *testing.T) {
	for _, c := range []struct{ levels, switches, was, now, then string }{
		{"decimal %1.|decimal %2.", `\w`, "2.1", "3.1", "4.1"},
		{"decimal %1.|lowerLetter %2.", `\r`, "2.a", "3.a", "4.a"},
		{"decimal %1.|lowerLetter %2.", `\n`, "a", "a", "a"},
		{"decimal %1|lowerLetter %2", `\r`, "2a", "3a", "4a"},
		{"decimal %1.|lowerLetter (%2)", `\w`, "2(a)", "3(a)", "4(a)"},
		{"decimal %1.|lowerLetter (%2)", `\r`, "(a)", "(a)", "(a)"},
		{"upperRoman %1.|upperLetter %2.", `\w`, "II.A", "III.A", "IV.A"},
		{"decimal %1.", `\r`, "\u200eclause 2.", "\u200eclause 3.", "\u200eclause 4."},
		{"decimal %1.", `\r`, "2 (Caps)", "2 (Caps)", "2 (Caps)"},
		{"decimal %1.", `\r`, "the one on caps", "the one on caps", "the one on caps"},
		{"decimal § %1", `\r`, "§ 2", "§ 3", "§ 4"},
		{"decimal Art. %1", `\r`, "Art. 2", "Art. 3", "Art. 4"},
		{"decimal Art. %1", `\r \t`, "2", "3", "4"},
		{"upperRoman Article %1", `\r \p`, "Article II above", "Article III above", "Article IV above"},
		{"upperRoman Article %1", `\r`, "article II", "article III", "article IV"},
		{"cardinalText Article %1", `\r`, "Article Two", "Article Three", "Article Four"},
		{"ordinalText %1 Schedule", `\r`, "Second Schedule", "Third Schedule", "Fourth Schedule"},
		{"decimal Special Condition %1 –", `\r`, "Special Condition 2 –", "Special Condition 3 –", "Special Condition 4 –"},
		{"decimal A%1", `\r`, "A2", "A3", "A4"},
		{"decimal 第%1条", `\r`, "第2条", "第3条", "第4条"},
		{"decimal %1.", `\r \* OrdText`, "second", "second", "second"},
		{"decimal %1.", `\r \* Ordinal`, "2nd", "2nd", "2nd"},
		{"ordinal %1", `\r`, "2nd", "3rd", "4th"},
	} {
		clauses := atLevel(0, bookmarked(1, plain("Caps.")))
		if strings.Contains(c.levels, "|") {
			clauses = atLevel(0, plain("Risk.")) + atLevel(1, bookmarked(1, plain("Caps.")))
		}
		file := zipOf(listParts(t, c.levels, para(reference(c.switches, c.was))+atLevel(0, plain("Fees."))+clauses))
		open(t, file).wantReference(c.levels, c.was)
		o := open(t, file)
		for _, words := range []string{c.now, c.then} {
			o.replace("Fees.", "New.\nFees.")
			o.wantReference(c.levels, words)
		}
	}
}

func TestAReferenceFollowsItsClauseToAnotherLevel(t *testing.T) {
	for _, c := range []struct{ levels, was, now string }{
		{"upperRoman Article %1|decimal Section %2", "Article II", "Article I Section 1"},
		{"upperRoman Article %1|decimal Section %1.%2", "Article II", "Section I.1"},
		{"decimal %1.|lowerLetter %2.", "2", "1.a"},
	} {
		o := open(t, zipOf(listParts(t, c.levels, para(reference(`\r`, c.was))+atLevel(0, plain("Fees."))+atLevel(0, bookmarked(1, plain("Caps."))))))
		o.setLevel("Caps.", 1)
		o.wantReference(c.levels, c.now)
		o.setLevel("Caps.", 0)
		o.wantReference(c.levels+", and back", c.was)
	}
}

func TestAReferenceToAnArticleThatBecomesASectionNamesBoth(t *testing.T) {
	o := open(t, zipOf(listParts(t, "upperRoman ARTICLE %1.|decimal Section %2.",
		para(reference(`\r`, "Article II"))+atLevel(0, plain("Fees."))+atLevel(0, bookmarked(1, plain("Caps."))))))
	o.setLevel("Caps.", 1)
	o.wantReference("the reference", "Article I.Section 1")
}

// partedFromItsClause has a reference to "2." of the same part, until a new part begins between the two.
func partedFromItsClause(t *testing.T) opened {
	o := open(t, zipOf(listParts(t, "decimal Schedule %1|upperLetter Part %2|decimal %3.", atLevel(0, plain("Prices."))+atLevel(1, plain("Fees."))+
		atLevel(2, plain("Dues."))+atLevel(2, bookmarked(1, plain("Caps.")))+atLevel(2, plain("Other."))+atLevel(2, reference(`\r`, "2")))))
	o.setLevel("Other.", 1)
	return o
}

func TestAReferenceIsNotLengthenedByLevelsThatRunTogether(t *testing.T) {
	partedFromItsClause(t).wantReference("the reference", "2")
}

func TestAReferenceThatWouldNeedToNameAnotherPartIsLeftToWord(t *testing.T) {
	partedFromItsClause(t).wantLeftToWord("2")
}

func TestAReferenceWithTwoLevelsKeepsBoth(t *testing.T) {
	o := open(t, zipOf(listParts(t, "decimal %1.|lowerLetter %2.", para(reference(`\w`, "2a"))+
		atLevel(0, plain("Fees."))+atLevel(0, plain("Risk."))+atLevel(1, bookmarked(1, plain("Caps."))))))
	o.replace("Fees.", "New.\nFees.")
	o.wantReference("the reference", "3.a")
}

// A reader completes a short reference from the clause in which it stands.
func TestARelativeReferenceNamesItsClauseWhateverLevelsChange(t *testing.T) {
	body := atLevel(0, plain("p0")) + atLevel(1, plain("p1")) + atLevel(2, plain("p2")) + atLevel(2, bookmarked(1, plain("p3"))) +
		atLevel(2, plain("p4")) + atLevel(2, plain("p5 "), reference(`\r`, "(b)"))
	file := zipOf(listParts(t, "decimal %1.|decimal %1.%2|lowerLetter (%3)", body))
	for seed := range uint64(8) {
		o, r := open(t, file), rand.New(rand.NewPCG(seed, 7))
		for range 6 {
			if o.setLevel(fmt.Sprint("p", 2+r.IntN(4)), r.IntN(3)); r.IntN(4) == 0 {
				o.Request(0, nil, operation.Operation{Op: "update_references"})
			}
			exported := open(t, o.export(true))
			var names, parents []string
			parent := ""
			for _, p := range exported.Open(0).View(0, len(exported.Text(0)), 6).Paragraphs {
				name := strings.TrimRight(p.Label, ".")
				switch {
				case strings.HasPrefix(name, "("):
					name = parent + name
				case strings.Contains(name, "."):
					parent = name
				default:
					parent = name + ".1"
				}
				names, parents = append(names, name), append(parents, parent)
			}
			_, words, _ := strings.Cut(exported.paragraph("p5").Text, "See ")
			if strings.HasPrefix(words, "(") {
				words = parents[5] + words
			}
			o.want(fmt.Sprint("seed ", seed, ": the clause named among ", names), words, names[3])
		}
	}
}

const restarts = `<w:sectPr><w:footnotePr><w:numRestart w:val="eachSect"/></w:footnotePr></w:sectPr>`

func TestAStaleReferenceToANoteFollowsItInAFileThatCountsStraightThrough(t *testing.T) {
	o := open(t, bodyFile(para(plain("Top."))+para(noted("Fees.", 1))+
		para(plain("Caps."), bookmarked(1, `<w:r><w:footnoteReference w:id="2"/></w:r>`))+para(plain("See "), field("NOTEREF _Ref1", plain("3")))))
	o.replace("Fees.\n", "")
	o.wantReference("the reference", "1")
}

func TestAReferenceToANoteIsRenumberedOnlyIfTheFileCountsAsWeDo(t *testing.T) {
	for was, now := range map[string]string{"3": "2", "1": "1"} { // The second is of a file whose notes start again in each section.
		o := open(t, bodyFile(para(plain("Top."))+para(noted("Fees.", 1))+para(noted("Dues.", 2))+
			para(plain("Caps."), bookmarked(1, `<w:r><w:footnoteReference w:id="3"/></w:r>`))+para(plain("See "), field("NOTEREF _Ref1", plain(was)))+restarts))
		o.replace("Fees.\n", "")
		o.wantReference("the reference", now)
	}
}

func TestASectionBreakThatStandsAloneIsNoClause(t *testing.T) {
	alone := strings.Replace(atLevel(0), "</w:pPr>", "<w:sectPr/></w:pPr>", 1)
	o := open(t, zipOf(listParts(t, "decimal %1.", para(reference(`\r`, "2"))+atLevel(0, plain("Fees."))+alone+atLevel(0, bookmarked(1, plain("Caps."))))))
	o.want("the label", o.paragraph("Caps.").Label, "2.")
	o.replace("Fees.", "New.\nFees.")
	o.wantReference("after a new clause", "3")
	_, end := o.find("Fees.\n")
	o.Patch(0, end, 0, "Law.")
	o.wantReference("once the break's paragraph has words", "4")
}

func TestAReferenceOutlivesAPatchThatChangesTheWordsOnBothSidesOfIt(t *testing.T) {
	o := openClauses(t, plain("See clause ")+field(`REF _Ref1 \r`, plain("2"))+plain(" below."), plain("Fees."), bookmarked(1, plain("Caps.")))
	o.replace("See clause 2 below.", "See section 2 hereof.")
	o.replace("Fees.", "New.\nFees.")
	o.confirmReferences()
	o.wantReference("the reference", "section 3 hereof.")
}

func TestAReferenceOutlivesAPatchThatWritesItsSentenceAgain(t *testing.T) {
	o := openClauses(t, plain("See clause ")+field(`REF _Ref1 \r`, plain("2"))+plain(" below."), plain("Fees."), bookmarked(1, plain("Caps.")))
	o.replace("See clause 2 below.", "See clause 2 hereof.")
	o.replace("Fees.", "New.\nFees.")
	o.confirmReferences()
	o.wantReference("the reference", "clause 3 hereof.")
}
