package docx

import (
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugAPlainEditCannotAddAFirstRow(t *testing.T) {
	known.Bug(t, "K10", "whether it is in the second column, or listed: got false")
	o := open(t, fileOfCells("Rent|ten‖Tax|two"))
	o.Patch(0, len("Fees\n"), 0, "Fee\nsix\n")
	cells := o.paragraph("six").Cells
	o.want("whether it is in the second column, or listed", len(cells) == 1 && cells[0].Column == 1 || o.isListed("table"), true)
}

func TestBugAFewRandomDealsBreakALaw(t *testing.T) {
	known.Bug(t, "turn-edges-1", "was outdated|the list after the same file came back")
	for _, seed := range []uint64{102859, 220315, 225864} {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { playDeal(t, seed, &tally{counts: map[string]int{}}) })
	}
}

func TestBugATurnCannotShowTheirNewRowInATableThatWeMoved(t *testing.T) {
	known.Bug(t, "displaced-1", "what goes out as rejected: got 1")
	movedTableWithTheirRow(t).wantUndecidedThroughARound()
}
