package docx

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
)

func TestBugAPlainEditCannotAddAFirstRow(t *testing.T) {
	known.Bug(t, "K10", "whether it is in the second column, or listed: got false")
	o := open(t, fileOfCells("Rent|ten‖Tax|two"))
	o.Patch(0, len("Fees\n"), 0, "Fee\nsix\n")
	cells := o.paragraph("six").Cells
	o.want("whether it is in the second column, or listed", len(cells) == 1 && cells[0].Column == 1 || o.isListed("table"), true)
}

func TestBugTheirNewRowKeepsAColumnThatWeHaveDeleted(t *testing.T) {
	known.Bug(t, "deals-7", "whether it is outdated: got false")
	n := exchange(t, fileOfCells("Rent|ten‖Tax|two"), fileOfCells("Rent|ten‖Tax|two‖Duty|six"))
	at, _ := n.find("Rent")
	n.operate(operation.Operation{Op: "delete_column", At: at})
	n.want("whether it is outdated", n.at(0).Suggestions[0].Outdated, true)
}

func TestBugOurDeletedRowNoLongerBeginsItsSpanInATurn(t *testing.T) {
	known.Bug(t, "papers-4", "whether the struck cell begins a span: got false")
	first := fileOfRows(taxRow + freightRow + dutyRow)
	n := &talks{opened: open(t, first), theirs: first}
	at, _ := n.find("Tax")
	n.operate(operation.Operation{Op: "delete_row", At: at})
	before, _, _ := strings.Cut(partsOf(t, n.send())[mainPart], "Buyer pays")
	n.want("whether the struck cell begins a span", strings.Contains(before, `"restart"`), true)
}

func TestBugAFewRandomDealsBreakALaw(t *testing.T) {
	known.Bug(t, "turn-edges-1", "outdated|the list after the same file came back|accepting all their suggestions has")
	for _, seed := range []uint64{
		21140, 102851, 102859, 103264, 106971, 106972, 107677, 110297, 112883, 113064, 113649, 113658,
		115887, 116330, 119554, 122329, 122906, 123958, 125743, 127048, 128163, 128487, 129574,
	} {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { playDeal(t, seed, &tally{counts: map[string]int{}}) })
	}
}

func TestBugATurnCannotShowTheirNewRowInATableThatWeMoved(t *testing.T) {
	known.Bug(t, "displaced-1", "what goes out as rejected: got 1")
	movedTableWithTheirRow(t).wantUndecidedThroughARound()
}
