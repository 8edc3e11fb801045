package docx

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
)

func TestAMovedNoteKeepsTheMarkOfAnotherNote(t *testing.T) {
	for _, rest := range []string{"", para(noted("Tax.", 2))} {
		file := func(body string) []byte { return withNotes(partsOf(t, bodyFile(body)), noted("See", 2), plain("Net.")) }
		fees, term := para(noted("Fees are due.", 1)), paragraphsOfLines("The term is one year.\nNotices go by post.\n")+rest
		n := &talks{opened: open(t, file(fees+term)), theirs: file(fees + term)}
		n.moveClause("Fees are due.\n")
		n.want("the notes that have the mark after our move", strings.Count(partsOf(t, n.sendLawfully())[footnotesPart], `<w:footnoteReference w:id="2"`), 2)

		n = exchange(t, file(fees+term), file(term+fees))
		n.decideAll(review.Accepted)
		n.want("the notes that have it after theirs", strings.Count(partsOf(t, n.sendLawfully())[footnotesPart], `<w:footnoteReference w:id="2"`), 1)
	}
}

func TestTheMarkOfANewNoteWithinAnotherIsListed(t *testing.T) {
	n := exchange(t, bodyFile(para(plain("Fees."))), withNotes(partsOf(t, bodyFile(para(noted("Fees.", 1)))), noted("See", 2), plain("Net.")))
	n.want("whether it is listed", slices.ContainsFunc(n.changes(), func(change string) bool { return strings.Contains(change, "the mark of a note") }), true)
}

func TestTheirNewNoteKeepsTheNumbersOfItsList(t *testing.T) {
	f := &markedFile{parts: map[string]string{}}
	f.relate("numbering", "numbering.xml", "<w:numbering"+declareW+`><w:abstractNum w:abstractNumId="1"><w:lvl w:ilvl="0"><w:start w:val="4"/><w:numFmt w:val="lowerRoman"/>`+
		`<w:lvlText w:val="(%1)"/></w:lvl></w:abstractNum><w:num w:numId="7"><w:abstractNumId w:val="1"/></w:num></w:numbering>`)
	f.relate("footnotes", "footnotes.xml", "<w:footnotes"+declareW+`><w:footnote w:id="1">`+
		para(`<w:pPr><w:numPr><w:ilvl w:val="0"/><w:numId w:val="7"/></w:numPr></w:pPr>`, plain("Net."))+"</w:footnote></w:footnotes>")
	n := exchange(t, new(markedFile).assembled(t, para(plain("Fees."))), f.assembled(t, para(noted("Fees.", 1))))
	n.decideAll(review.Accepted)
	for _, file := range [][]byte{n.export(true), n.export(false), n.sendLawfully()} {
		parts := partsOf(t, file) // The note's paragraph is put into the body, where labels are read.
		numbered := regexp.MustCompile(`<w:numPr>.*?</w:numPr>`).FindString(parts[footnotesPart])
		parts[mainPart] = strings.Replace(parts[mainPart], "<w:body>", "<w:body>"+para("<w:pPr>"+numbered+"</w:pPr>", plain("Probe.")), 1)
		n.want("its label", open(t, zipOf(parts)).paragraph("Probe.").Label, "(iv)")
	}
}

func TestAMovedNoteKeepsTheMarkOfANoteThatWeHaveReworded(t *testing.T) {
	first := withNotes(partsOf(t, bodyFile(para(noted("Tax.", 2))+para(noted("Fees are due.", 1))+laterClauses)), noted("See", 2), plain("Net."))
	n := &talks{opened: open(t, first), theirs: first}
	n.moveClause("Fees are due.\n")
	n.rewordNote("Gross.")
	n.want("the notes that have the mark", strings.Count(partsOf(t, n.send())[footnotesPart], `<w:footnoteReference w:id="2"`), 2)
}

func TestBugANewNoteIsNumberedAfterThoseBelowIt(t *testing.T) {
	known.Bug(t, "turns-2", "the ID of the first mark")
	o := open(t, withNotes(partsOf(t, bodyFile(para(plain("Tax."))+para(noted("Fees.", 1)))), plain("Net.")))
	o.operate(operation.Operation{Op: "add_note", At: len("Tax."), Text: "Ours."})
	o.want("the ID of the first mark", regexp.MustCompile(`footnoteReference w:id="(\d+)`).FindStringSubmatch(partsOf(t, o.export(false))[mainPart])[1], "1")
}
