package docx

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

const footnotesPart = "word/footnotes.xml"

// withNotes gives a file some footnotes of one paragraph each, whose IDs count from 1.
func withNotes(parts map[string]string, notes ...string) []byte {
	xml := ""
	for i, content := range notes {
		xml += fmt.Sprintf(`<w:footnote w:id="%d">%s</w:footnote>`, i+1, para(content))
	}
	parts[footnotesPart] = "<w:footnotes" + declareW + ">" + xml + "</w:footnotes>"
	return zipOf(parts)
}

// wantNote looks at the first note of a paragraph, in the view and in both exports.
func (o opened) wantNote(what, paragraph, words string) {
	o.Helper()
	o.want(what+", shown", o.paragraph(paragraph).Objects[0].Text, words)
	for _, clean := range []bool{false, true} {
		o.want(fmt.Sprint(what, ", exported with clean=", clean), open(o.TB, o.export(clean)).paragraph(paragraph).Objects[0].Text, words)
	}
}

func feesAndCaps(t *testing.T) map[string]string {
	return listParts(t, "decimal %1.", atLevel(0, noted("Fees.", 1))+atLevel(0, bookmarked(1, plain("Caps."))))
}

func TestAReferenceInANoteFollowsItsClause(t *testing.T) {
	const code = `REF _Ref1 \r`
	for _, c := range []struct{ what, note, was, now string }{
		{"a field", reference(`\r`, "2"), "See 2", "See 3"},
		{"a simple field", `<w:fldSimple w:instr="` + code + `">` + plain("2") + "</w:fldSimple>" + plain(" applies."), "2 applies.", "3 applies."},
		{"two, among other numbers", `<w:r><w:t xml:space="preserve"> €2: </w:t></w:r>` + field(code, plain("2")) + plain(", 2, ") + field(code, plain("2.")), "€2: 2, 2, 2.", "€2: 3, 2, 3."},
		{"several runs", field(code+` \p`, plain("\u200e")+plain("2")+plain(" below")), "\u200e2 below", "\u200e3 below"},
		{"a stale one", reference(`\r`, "17"), "See 17", "See 3"},
		{"a tracked change", field(code, `<w:del w:id="7" w:author="Eve"><w:r><w:delText>2</w:delText></w:r></w:del><w:ins w:id="8" w:author="Eve">`+plain("9")+"</w:ins>"), "2", "3"},
		{"a person's words", reference(`\r`, "the one on caps"), "See the one on caps", "See the one on caps"},
		{"a locked field", strings.Replace(reference(`\r`, "2"), `"begin"`, `"begin" w:fldLock="1"`, 1), "See 2", "See 2"},
		{"one locked in another spelling", strings.Replace(reference(`\r`, "2"), `"begin"`, `"begin" w:fldLock="on"`, 1), "See 2", "See 2"},
		{"a page", field("PAGEREF _Ref1", plain("2")), "2", "2"},
		{"no such clause", field(`REF _Ref9 \r`, plain("2")), "2", "2"},
	} {
		file := withNotes(feesAndCaps(t), c.note)
		o := open(t, file)
		o.wantNote(c.what+", untouched", "Fees.", c.was)
		o.replace("Caps.", "New.\nCaps.")
		o.wantNote(c.what, "Fees.", c.now)
		o.replace("New.\n", "")
		o.want(c.what+", once the clause has its old number", partsOf(t, o.export(false))[footnotesPart], partsOf(t, file)[footnotesPart])
	}
}

func TestAReferenceInAnEndnoteFollowsItsClause(t *testing.T) {
	parts := partsOf(t, withNotes(feesAndCaps(t), reference(`\r`, "2")))
	renamed := map[string]string{}
	for name, xml := range parts {
		renamed[strings.ReplaceAll(name, "footnote", "endnote")] = strings.ReplaceAll(xml, "footnote", "endnote")
	}
	o := open(t, zipOf(renamed))
	o.replace("Caps.", "New.\nCaps.")
	o.wantNote("the note", "Fees.", "See 3")
}

func TestAReferenceInANoteFollowsAnotherNote(t *testing.T) {
	body := para(plain("Top.")) + para(noted("Fees.", 1)) + para(plain("Caps."), bookmarked(1, noted("", 2))) + para(noted("Law.", 3))
	o := open(t, withNotes(partsOf(t, bodyFile(body)), plain("Net."), plain("Gross."), plain("See note ")+field("NOTEREF _Ref1", plain("2"))))
	o.replace("Fees.\n", "")
	o.wantNote("the note", "Law.", "See note 1")
}

func openRelativeReferenceInANote(t *testing.T) opened {
	body := atLevel(0, plain("Risk.")) + atLevel(1, bookmarked(1, plain("Caps."))) + atLevel(1, plain("Other.")) + atLevel(1, noted("Fees.", 1))
	return open(t, withNotes(listParts(t, "decimal %1.|lowerLetter (%2)", body), reference(`\r`, "(a)")))
}

func TestARelativeReferenceInANoteIsReadFromItsMark(t *testing.T) {
	o := openRelativeReferenceInANote(t)
	o.setLevel("Other.", 0)
	o.wantNote("the note", "Fees.", "See 1(a)")
	o.setLevel("Other.", 1)
	o.wantNote("the note, back in the same clause", "Fees.", "See (a)")
}

func TestAnUpdatedReferenceInANoteIsShownAsItGoesOut(t *testing.T) {
	o := openRelativeReferenceInANote(t)
	o.setLevel("Other.", 0)
	o.want("the error", o.Request(0, nil, operation.Operation{Op: "update_references"}), nil)
	o.setLevel("Other.", 1)
	o.wantNote("the note, back in the same clause", "Fees.", "See (a)")
}

func TestRenumberingANoteDoesNotShowItsHiddenWords(t *testing.T) {
	hidden := `<w:r><w:rPr><w:vanish/></w:rPr><w:t xml:space="preserve"> secretly</w:t></w:r>`
	o := open(t, withNotes(feesAndCaps(t), field(`REF _Ref1 \r \p`, plain("2")+hidden)))
	o.replace("Caps.", strings.Repeat("New.\n", 18)+"Caps.")
	o.want("the note", open(t, o.export(true)).paragraph("Fees.").Objects[0].Text, "20")
}

func TestAReferenceInAnAcceptedNoteFollowsItsClause(t *testing.T) {
	inserted := func(id, xml string) string { return `<w:ins w:id="` + id + `" w:author="Eve">` + xml + "</w:ins>" }
	body := atLevel(0, plain("Fees."), inserted("7", noted(" Net.", 1))) + atLevel(0, bookmarked(1, plain("Caps.")))
	o := open(t, withNotes(listParts(t, "decimal %1.", body), inserted("8", reference(`\r`, "2"))))
	o.decideAll(review.Accepted)
	o.replace("Caps.", "New.\nCaps.")
	o.want("the note", open(t, o.export(true)).paragraph("Fees.").Objects[0].Text, "See 3")
}

func TestManyMarksOfOneNoteDoNotMultiplyItsReferencesWithoutBound(t *testing.T) {
	const each = 200
	body := atLevel(0, strings.Repeat(noted("Fees.", 1), each)) + atLevel(0, bookmarked(1, plain("Caps.")))
	o := open(t, withNotes(listParts(t, "decimal %1.", body), strings.Repeat(reference(`\r`, "2"), each)))
	o.replace("Caps.", "New.\nCaps.")
	doc, resolved := o.Open(0), 0
	for _, f := range doc.AllFields() {
		resolved += oneIf(f.Value != "")
	}
	o.want("the references that are resolved", fmt.Sprint(resolved), fmt.Sprint(vocab.MostNoteReferences))
	o.want("the exported note", fmt.Sprint(strings.Count(partsOf(t, o.export(false))[footnotesPart], ">3<")), fmt.Sprint(each))
}

func TestANewNumberInANoteIsNotWrittenIntoAHiddenRun(t *testing.T) {
	o := open(t, withNotes(feesAndCaps(t), field(`REF _Ref1 \r`, `<w:r><w:rPr><w:vanish/></w:rPr><w:t>9</w:t></w:r>`+plain("2"))))
	o.replace("Caps.", "New.\nCaps.")
	o.want("the note", open(t, o.export(true)).paragraph("Fees.").Objects[0].Text, "3")
}

// The stored import is of feesAndCaps, with the note "See 2".
func TestAReferenceInANoteOfAnEarlierImportFollowsItsClause(t *testing.T) {
	o := openStored(t, "testdata/imported-without-note-references.gob")
	o.replace("Caps.", "New.\nCaps.")
	o.want("the note", open(t, o.export(true)).paragraph("Fees.").Objects[0].Text, "See 3")
}
