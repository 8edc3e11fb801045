package docx

import (
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// wantTakenOver accepts all that is listed, which fails for a notice. It then counts some XML in the clean export.
func (n *talks) wantTakenOver(xml string, count int) {
	n.Helper()
	n.acceptLawfully(rand.New(rand.NewPCG(1, 1)))
	n.want("how often the text has "+xml, strings.Count(partsOf(n, n.export(true))[mainPart], xml), count)
}

const keptTogether = "<w:keepLines/>"

func TestTheirNewParagraphIsLikeOursHoweverItsEndIsFormatted(t *testing.T) {
	ours := para(wrapped("pPr", keptTogether+wrapped("rPr", "<w:b/>")), plain("Fees are due."))
	exchange(t, bodyFile(ours+laterClauses), bodyFile(ours+para(wrapped("pPr", keptTogether), plain("So is tax."))+laterClauses)).wantTakenOver(keptTogether, 2)
}

func TestOfTwoParagraphsWithTheSameWordsTheOneThatTheyDeletedGoes(t *testing.T) {
	kept, loose := para(wrapped("pPr", keptTogether), plain("Fees are due.")), para(plain("Fees are due."))
	for _, first := range []string{kept + loose, loose + kept} {
		exchange(t, bodyFile(first+laterClauses), bodyFile(loose+laterClauses)).wantTakenOver(keptTogether, 0)
		exchange(t, bodyFile(first+laterClauses), bodyFile(kept+laterClauses)).wantTakenOver(keptTogether, 1)
	}
}

func TestWhatTheyRejectOfOursComesBackWithItsFormatting(t *testing.T) {
	file := bodyFile(para(wrapped("pPr", keptTogether), plain("Fees are due.")) + para(styledRun(inFont("Arial"), "Tax is extra.")) + laterClauses)
	n := &talks{opened: open(t, file), theirs: file}
	from, to := n.find("is extra")
	n.operate(operation.Operation{Op: "format", From: from, To: to, Set: map[string]any{"font": "Courier"}})
	n.replace("Fees are due.\n", "")
	other := counterpartyWith(t, n.sendLawfully(), rand.New(rand.NewPCG(1, 1)))
	other.decideAll(ourFirm, story.Rejected)
	n.receive(other.file())
	n.decideAll(review.Accepted)
	n.wantTakenOver(keptTogether, 1)
	n.wantTakenOver("Courier", 0)
}

func TestAnotherEditorMayWriteASectionBreakAnew(t *testing.T) {
	body := func(properties string) string {
		return para(plain("Fees.")) + para(wrapped("pPr", properties+"<w:sectPr/>")) + laterClauses
	}
	for editor, notices := range map[string]int{"Word": 1, "LibreOffice": 0} {
		n := exchange(t, savedBy(t, "Word", body(`<w:spacing w:line="276"/>`)), savedBy(t, editor, body("")))
		n.want("the notices of a file from "+editor, len(n.changes()), notices)
	}
}

func TestAPagesNewNumberIsNoNoticeUnlessItLooksOtherwise(t *testing.T) {
	file := func(size, number string) []byte {
		return fileWithHeader(t, "footer", "default", para(field("PAGE", styledRun(valued("sz", size), number))), "")
	}
	for size, notices := range map[string]int{"32": 0, "2": 1} {
		n := exchange(t, file("32", "2"), file(size, "1"))
		n.want("the notices for the size "+size, len(n.changes()), notices)
	}
}
