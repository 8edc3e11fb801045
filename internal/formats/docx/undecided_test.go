package docx

import (
	"context"
	"io"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/sending"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// moveClause takes it to the end, with the suggestions in it.
func (n *talks) moveClause(clause string) {
	n.Helper()
	from, to := n.find(clause)
	source := n.version(0, n.Docs[0].Version()).ForSlices()
	n.paste(source, operation.Patch{At: from, Delete: to - from}, operation.Patch{At: source.Len(), Copy: &operation.Copy{Version: "base", From: from, To: to}})
}

func (n *talks) preview() TurnPreview {
	n.Helper()
	preview, err := Send(context.Background(), io.Discard, n.at(0), Turn{As: ourFirm, Theirs: func() (*Reading, error) { return n.read(n.theirs) }})
	n.want("the error", err, nil)
	return preview
}

var laterClauses = paragraphsOfLines("The term is one year.\nNotices go by post.\nThe law is that of England.\n")

func notedFile(t *testing.T, first, note string) []byte {
	return withNotes(listParts(t, "decimal %1.", para(first)+atLevel(0, bookmarked(1, plain("Caps.")))+laterClauses), note)
}

// wantUndecidedThroughARound demands that the file has their changes as theirs, that those keep their IDs when it comes back, and that accepting them here gives what it shows.
func (n *talks) wantUndecidedThroughARound() {
	n.Helper()
	listed, sent := n.changes(), n.sendLawfully()
	n.want("what goes out as rejected", len(n.previewed.Overruled), 0)
	n.want("whether the file has a change of theirs", resolved(n, sent, everyone) != resolved(n, sent, us), true)
	n.want("what is new when it comes back", n.receive(sent), ReplyCounts{})
	n.want("the list", n.changes(), listed)
	n.acceptLawfully(rand.New(rand.NewPCG(1, 1)))
}

func TestTheirChangesGoOutUndecidedInAClauseThatWeMoved(t *testing.T) {
	first := notedFile(t, noted("Fees are due.", 1), plain("In euros."))
	for _, reply := range [][]byte{
		notedFile(t, noted("Fees are not due.", 1), plain("In euros.")),
		notedFile(t, noted("Fees were due.", 1), plain("In euros.")),
		notedFile(t, noted("Fees are due.", 1), plain("In pounds.")),
		notedFile(t, plain("Fees are ")+citation(plain("1"))+noted(" due.", 1), plain("In euros.")),
		notedFile(t, plain("Fees are low.")+"</w:p><w:p>"+noted("Tax is due.", 1), plain("In euros.")),
	} {
		moved := func() *talks {
			n := exchange(t, first, reply)
			n.moveClause("Fees are due.\n")
			return n
		}
		n := moved()
		n.wantUndecidedThroughARound()
		n.wantSame("rejecting everything", resolved(t, n.sent, nobody), resolved(t, reply, everyone))
		for _, verdict := range []story.Verdict{story.Accepted, story.Rejected} {
			n := moved()
			other := counterpartyWith(t, n.send(), rand.New(rand.NewPCG(1, 1)))
			other.decideAll(ourFirm, verdict)
			if counts := n.receive(other.file()); verdict == story.Accepted {
				n.want("what is new once they accept the move", counts, ReplyCounts{})
			}
			n.acceptLawfully(other.Rand)
		}
	}
}

func TestATurnSaysWhichUndecidedChangesItWouldReject(t *testing.T) {
	first := notedFile(t, noted("Fees are due.", 1), plain("In euros."))
	n := exchange(t, first, notedFile(t, noted("Costs are due.", 1), plain("In euros.")))
	n.replace("Fees", "Dues")
	n.want("what is rejected once it is outdated", n.preview().Overruled, []sending.Overruled{{SentRemark: sending.SentRemark{Author: Counterparty, Text: "replace “Fees” with “Costs”"}, Outdated: true}})

	n = movedTableWithTheirRow(t)
	n.sendLawfully()
	n.want("what no file can show", n.previewed.Displaced(), []sending.Overruled{{SentRemark: sending.SentRemark{Author: Counterparty, Text: "add “Duty\nsix”"}, Outdated: false}})
}

func movedTableWithTheirRow(t *testing.T) *talks {
	file := func(cells string) []byte {
		parts := partsOf(t, fileOfCells(cells))
		parts[mainPart] = strings.Replace(parts[mainPart], "</w:tbl>", "</w:tbl>"+laterClauses, 1)
		return zipOf(parts)
	}
	n := exchange(t, file("Rent|ten‖Tax|two"), file("Rent|ten‖Duty|six‖Tax|two"))
	n.moveClause("Fees\nRent\nten\nTax\ntwo\n")
	return n
}

func TestAMovedNoteKeepsItsScriptsReferencesAndLinks(t *testing.T) {
	note := plain("Up to 10") + styledRun(writing.Superscript, "6") + citation(plain("1")) + field(`HYPERLINK "https://example.com/policy"`, plain("Policy"))
	first := notedFile(t, noted("Fees", 1)+plain(" are due."), note)
	wantNotes := func(n *talks, file []byte, copies int) {
		for _, kept := range []string{`superscript"/></w:rPr><w:\w+[^>]*>6<`, "REF _Ref1", "example.com/policy"} {
			n.want("the notes that have "+kept, len(regexp.MustCompile(kept).FindAllString(partsOf(t, file)[footnotesPart], -1)), copies)
		}
	}
	n := &talks{opened: open(t, first), theirs: first}
	n.moveClause("Fees are due.\n")
	wantNotes(n, n.sendLawfully(), 2)

	n = exchange(t, first, notedFile(t, noted("Fees are due.", 1), note))
	n.decideAll(review.Accepted)
	wantNotes(n, n.export(true), 1)
}

func TestTheirMoveOfANoteThatWeRewordedIsOutdated(t *testing.T) {
	first := notedFile(t, noted("Fees", 1)+plain(" are due."), plain("Within 60 days."))
	n := &talks{opened: open(t, first), theirs: first}
	n.send()
	n.rewordNote("Within 10 days.")
	n.receive(notedFile(t, noted("Fees are due.", 1), plain("Within 60 days.")))
	n.want("the changes that are outdated", strings.Count(strings.Join(n.changes(), "\n"), "(outdated)"), 2)
}

func commentedFile(t *testing.T, body, note string, date int) []byte {
	parts := partsOf(t, bodyFile(body))
	parts["word/comments.xml"] = "<w:comments" + declareW + "><w:comment" + regexp.MustCompile(`w:id="\d+"`).ReplaceAllString(by(date), `w:id="1"`) + ">" + para(plain("Not agreed.")) + "</w:comment></w:comments>"
	return withNotes(parts, note)
}

func objectedTo(runs string) string {
	return `<w:commentRangeStart w:id="1"/>` + runs + `<w:commentRangeEnd w:id="1"/>` + inRun(`<w:commentReference w:id="1"/>`)
}

func TestTheSameWordsOnAnotherClauseAndDayAreAnotherComment(t *testing.T) {
	onFees, onTerm := para(objectedTo(plain("Fees.")))+para(plain("Term.")), para(plain("Fees."))+para(objectedTo(plain("Term.")))
	for _, c := range []struct {
		body        string
		date, added int
	}{{onTerm, 2, 1}, {onTerm, 1, 0}, {onFees, 2, 0}} {
		n := exchange(t, bodyFile(paragraphsOfLines("Fees.\nTerm.\n")), commentedFile(t, onFees, "", 1))
		n.send()
		n.want("the new comments", n.receive(commentedFile(t, c.body, "", c.date)).Comments, c.added)
	}
}

func TestTheirCommentGoesBackOnTheWordsThatItWasAbout(t *testing.T) {
	fees, term := para(noted("Fees are due.", 1)), para(plain("Term."))
	for words, file := range map[string][]byte{
		"Audit.":     commentedFile(t, fees+para(objectedTo(plain("Audit.")))+term, plain("Net."), 1),
		"TermLength": commentedFile(t, fees+para(del(2, plain("Term")), objectedTo(ins(2, plain("Length"))), plain(".")), plain("Net."), 1),
		"Term":       commentedFile(t, fees+para(objectedTo(del(2, plain("Term"))), plain(".")), plain("Net."), 1),
		"TermSpan":   commentedFile(t, fees+para(objectedTo(del(2, plain("Term"))), ins(2, plain("Span")), plain(".")), plain("Net."), 1),
		"Term.":      commentedFile(t, fees+para(objectedTo(plain("Term")+del(2, plain(".")))), plain("Net."), 1),
		"due.":       commentedFile(t, fees+term, objectedTo(plain("Net.")), 1),
	} {
		n := exchange(t, withNotes(partsOf(t, bodyFile(fees+term)), plain("Net.")), file)
		anchored := commentedWords.FindString(partsOf(t, n.sendLawfully())[mainPart])
		n.want("the words that it is on", bareWords(anchored), words)
	}
}

func TestATurnKeepsBracketsTogether(t *testing.T) {
	for _, c := range [][2]string{{"thirty (30)", "fifteen (15)"}, {"ten (10%)", "two (2%)"}, {"(a) first", "(b) second"}} {
		first := bodyFile(para(plain("Within " + c[0] + " days.")))
		n := &talks{opened: open(t, first), theirs: first}
		n.replace(c[0], c[1])
		change := n.preview().Changes[0]
		n.want("the change", [2]string{change.Old, change.New}, c)
	}
}

func TestACommentOnAClauseThatTheyMovedIsTheSameWhateverItsDate(t *testing.T) {
	fees := para(objectedTo(plain("Fees.")))
	n := exchange(t, bodyFile(para(plain("Fees."))+laterClauses), commentedFile(t, fees+laterClauses, "", 1))
	n.send()
	n.want("the new comments", n.receive(commentedFile(t, laterClauses+fees, "", 2)).Comments, 0)
}

func TestTheirNewWordsInANoteKeepTheirScript(t *testing.T) {
	mark, raised := noted("Fees.", 1), regexp.MustCompile(`superscript"/></w:rPr><w:t[^>]*>([^<]*)`)
	for _, c := range [][2]string{
		{plain("Up to 10 units."), plain("Up to 10") + styledRun(writing.Superscript, "6") + plain(" units.")},
		{plain("Up to 10") + styledRun(writing.Superscript, "6"), plain("Up to 10") + styledRun(writing.Superscript, "6") + plain(" units.")},
	} {
		n := exchange(t, notedFile(t, mark, c[0]), notedFile(t, mark, c[1]))
		pending := n.sendLawfully()
		n.decideAll(review.Accepted)
		for _, file := range [][]byte{pending, n.export(true)} {
			words := ""
			for _, match := range raised.FindAllStringSubmatch(partsOf(t, file)[footnotesPart], -1) {
				words += match[1]
			}
			n.want("the raised words", words, "6")
		}
	}
}

func TestAChangeThatWeAcceptedAfterSendingDoesNotComeBack(t *testing.T) {
	n := exchange(t, bodyFile(para(plain("Pay in thirty days."))), bodyFile(para(plain("Pay in sixty days."))))
	n.send()
	n.decideAll(review.Accepted)
	n.want("what is new", n.receive(n.sent), ReplyCounts{})
}

func TestTheirNewAlignmentLeavesTheLevelThatWeSetSince(t *testing.T) {
	first := citingFile(t, "body", "", termClause)
	n := &talks{opened: open(t, first), theirs: first}
	n.send()
	n.setLevel("Term.", 0)
	n.receive(citingFile(t, "body", "", strings.Replace(termClause, "</w:numPr>", `</w:numPr><w:jc w:val="center"/>`, 1)))
	n.want("the list", n.changes(), []string{"Counterparty: Changes the formatting: align center."})
}

func TestTheirCommentOnTheirInsertionFollowsAClauseThatWeMoved(t *testing.T) {
	reply := commentedFile(t, para(plain("Fees are "), objectedTo(ins(2, plain("not "))), plain("due."))+laterClauses, "", 1)
	n := exchange(t, bodyFile(para(plain("Fees are due."))+laterClauses), reply)
	n.moveClause("Fees are due.\n")
	n.want("the words that it is on", bareWords(commentedWords.FindString(partsOf(t, n.sendLawfully())[mainPart])), "not")
}

var commentedWords = regexp.MustCompile(`<w:commentRangeStart.*<w:commentRangeEnd[^>]*>`)
