package docx

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
)

// marksOfNet counts the marks within notes that lead to the one which has, or had, the word "Net".
func marksOfNet(t *testing.T, file []byte) (marks int) {
	notes := partsOf(t, file)[footnotesPart]
	for _, note := range treeOf(notes).Children {
		if strings.Contains(markedUp(note), "Net") {
			marks += strings.Count(notes, `<w:footnoteReference w:id="`+note.attr("id")+`"`)
		}
	}
	return marks
}

func TestAMovedNoteKeepsTheMarkOfAnotherNote(t *testing.T) {
	for _, rest := range []string{"", para(noted("Tax.", 2))} {
		file := func(body string) []byte { return withNotes(partsOf(t, bodyFile(body)), noted("See", 2), plain("Net.")) }
		fees, term := para(noted("Fees are due.", 1)), paragraphsOfLines("The term is one year.\nNotices go by post.\n")+rest
		n := &talks{opened: open(t, file(fees+term)), theirs: file(fees + term)}
		n.moveClause("Fees are due.\n")
		n.want("the notes that have the mark after our move", marksOfNet(t, n.sendLawfully()), 2)

		n = exchange(t, file(fees+term), file(term+fees))
		n.decideAll(review.Accepted)
		n.want("the notes that have it after theirs", marksOfNet(t, n.sendLawfully()), 1)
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
	n.want("the notes that have the mark", marksOfNet(t, n.send()), 2)
}
