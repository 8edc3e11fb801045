package docx

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
)

const movedClause = "Acme pays the fees within 1,500 days."

func TestTheirMoveIsOneSuggestionThatLosesNothingOfOursUnseen(t *testing.T) {
	fees, term := para(plain(movedClause)), para(plain("The term is a year."))+para(plain("English law governs."))
	first, reply := bodyFile(fees+term+laterClauses), bodyFile(term+strings.Replace(fees, "Acme", "Zed", 1)+laterClauses)
	link := operation.Operation{Op: "add_link", From: 5, To: 9, Target: "https://example.com"}

	n := exchange(t, first, reply)
	n.want("the suggestions", len(n.at(0).Suggestions), 1)
	n.decideAll(review.Accepted)
	n.want("the text", n.Text(0), open(t, reply).Text(0))
	n.want("the items", len(n.doubts()), 0)

	n = exchange(t, first, reply)
	n.operate(link)
	n.decideAll(review.Accepted)
	n.want("the items, after a later link", n.doubts(), []string{"raced_move wording: Zed pays the fees within 1,500 days.→", "lost link: pays→"})

	n = &talks{opened: open(t, first), theirs: first}
	n.send()
	n.operate(link)
	n.receive(reply)
	for _, s := range n.at(0).Suggestions {
		n.want("whether it is outdated, after an earlier link", s.Outdated, true)
	}
	n.want("the suggestions, after an earlier link", len(n.at(0).Suggestions), 2)
}

func TestAnImportedMoveIsListedWhileOnlyOneEndIsAccepted(t *testing.T) {
	end := func(change int, kind string) string {
		return "<w:pPr><w:rPr><w:" + kind + by(change) + "/></w:rPr></w:pPr>"
	}
	file := bodyFile(para(end(1, "del"), del(1, plain(movedClause))) + para(plain("The term is a year.")) + para(end(2, "ins"), ins(2, plain(movedClause))) + laterClauses)
	for _, rest := range []review.Act{review.Accepted, review.Rejected} {
		o := open(t, file)
		o.want("the items at first", len(o.doubts()), 0)
		o.decide(o.at(0).Suggestions[1].ID, review.Accepted)
		o.want("the items", o.doubts(), []string{"half_move wording: " + movedClause + "→"})
		if o.decideAll(rest); rest == review.Rejected {
			o.settleFirst("confirm")
		}
		o.want("the items at last", len(o.doubts()), 0)
	}
}

func TestAnImportedChangeOfOneDigitGuardsItsWholeFigure(t *testing.T) {
	o := open(t, bodyFile(para(plain("The cap is 1,"), del(1, plain("5")), ins(1, plain("7")), plain("00,000 euros."))))
	o.replace("euros", "francs")
	o.want("whether another word outdates it", o.at(0).Suggestions[0].Outdated, false)
	o.replace("1", "2")
	o.want("whether another digit outdates it", o.at(0).Suggestions[0].Outdated, true)
}

func TestOurNoteOnAClauseThatTheyDeleteIsListed(t *testing.T) {
	n := exchange(t, bodyFile(para(plain(movedClause))+laterClauses), bodyFile(laterClauses))
	n.operate(operation.Operation{Op: "add_note", At: len("Acme pays"), Text: "In euros."})
	n.decideAll(review.Accepted)
	n.want("the items", n.doubts(), []string{"moved footnote: In euros.→"})
}

func TestAReferenceSaysBelowOnceItsClauseHasMovedThere(t *testing.T) {
	for switches, words := range map[string][2]string{`\r \p`: {"1 above", "2 below"}, `\p`: {"above", "below"}} {
		o := open(t, zipOf(listParts(t, "decimal %1.", atLevel(0, bookmarked(1, plain("Caps.")))+atLevel(0, reference(switches, words[0]))+laterClauses)))
		to, line := o.Open(0).Paragraphs()[1].To+1, len("Caps.\n")
		o.paste(o.Open(0).Sheet, operation.Patch{Delete: line}, operation.Patch{At: to, Copy: &operation.Copy{To: line}})
		o.want(switches, open(t, o.export(true)).paragraph("See ").Text, "See "+words[1])
	}
}
