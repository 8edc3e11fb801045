package docx

import (
	"fmt"
	"regexp"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugAFewRandomDealsListAChangeNeedlessly(t *testing.T) {
	known.Bug(t, "turn-edges-1", "was outdated|the list after the same file came back")
	for _, seed := range []uint64{
		102859, 220315, 225864, 300694, 303983, 315742, 320501, 320662, 320751, 327017, 401722, 413860, 416474,
	} {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { playDeal(t, seed, &tally{counts: map[string]int{}}) })
	}
}

func TestBugATurnCannotShowTheirNewRowInATableThatWeMoved(t *testing.T) {
	known.Bug(t, "displaced-1", "what goes out as rejected: got 1")
	movedTableWithTheirRow(t).wantUndecidedThroughARound()
}

// LibreOffice keeps only the inner of two insertions, which this does without it.
func TestUnfixableRejectingOnlyOurMoveInLibreOfficeLeavesTheirInsertionTwice(t *testing.T) {
	known.Limit(t, "turns-3", "rejecting ours and accepting theirs has")
	n := exchange(t, bodyFile(para(plain("Fees are due."))+laterClauses), bodyFile(para(plain("Fees are not due."))+laterClauses))
	n.moveClause("Fees are due.\n")
	parts := partsOf(t, n.sendLawfully())
	parts[mainPart] = regexp.MustCompile(`</?w:moveTo[^>]*>`).ReplaceAllString(parts[mainPart], "")
	n.wantSame("rejecting ours and accepting theirs", resolved(t, zipOf(parts), them), resolved(t, n.theirs, everyone))
}

func TestBugAWordThatBeginsWithASymbolsLetterGoesOutInItsFont(t *testing.T) {
	known.Bug(t, "symbol-letter", "is not in a run of its own font")
	o := open(t, fileWithSigns(t, para(signs["an unknown letter"])))
	o.Patch(0, 0, 0, "any fee ")
	wantInTextFont(t, partsOf(t, o.export(true))[mainPart], "any fee")
}
