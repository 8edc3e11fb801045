package docx

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
)

// Word tracks the words of a note or a text box along with its insertion.

func fileWithNote(t *testing.T, mark, note string) []byte {
	return withNotes(partsOf(t, bodyFile(para(plain("Fees are due."), mark)+laterClauses)), note)
}

const firstMark = `<w:r><w:footnoteReference w:id="1"/></w:r>`

func TestATrackedNoteOfOurDraftKeepsItsWordsIfWeAcceptItAfterAReply(t *testing.T) {
	n := &talks{opened: open(t, fileWithNote(t, ins(1, firstMark), ins(1, plain("Net of tax.")))), importIsOurs: true}
	n.receive(n.sendLawfully())
	n.decideAll(review.Accepted)
	n.want("whether the note has its words", strings.Contains(resolved(t, n.sendLawfully(), us), "Net of tax."), true)
}

func TestTheirTrackedNoteKeepsItsWordsIfWeAcceptItAndMoveItsClause(t *testing.T) {
	file := fileWithNote(t, ins(1, firstMark), ins(1, plain("Net of tax.")))
	n := &talks{opened: open(t, file), theirs: file}
	n.decideAll(review.Accepted)
	n.moveClause("Fees are due.\n")
	n.want("whether the note has its words", strings.Contains(resolved(t, n.sendLawfully(), us), "Net of tax."), true)
}

func TestATurnTracksAnEquationInANote(t *testing.T) {
	n := exchange(t, fileWithNote(t, firstMark, equationOf("x=1")), fileWithNote(t, firstMark, equationOf("x=2")))
	n.decideAll(review.Rejected)
	sent := n.send()
	n.want("the fault", n.faultOfTurn(sent), "")
	n.want("whether it has an unknown element", strings.Contains(partsOf(t, sent)[footnotesPart], "m:delText"), false)
}

func TestTheWordsOfANewTextBoxAreDecidedWithIt(t *testing.T) {
	file := bodyFile(para(plain("Fees "), ins(1, textBoxOf(ins(1, plain("Cap 900"))))))
	for _, isOurs := range []bool{false, true} {
		n := &talks{opened: open(t, file), importIsOurs: isOurs}
		if !isOurs {
			n.theirs = file
		}
		n.want("the reason", n.at(0).Suggestions[0].Reason, "Adds this text box: Cap 900")
		n.decideAll(review.Accepted)
		n.want("the list", len(n.doubts()), 0)
		for what, out := range map[string][]byte{"a clean export": n.export(true), "a turn": n.sendLawfully()} {
			n.want("whether the words are in "+what, strings.Contains(partsOf(t, out)[mainPart], "Cap 900"), true)
		}
	}
}
