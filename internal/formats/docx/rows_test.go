package docx

import (
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
)

func TestAMergedCellJoinsNoOtherSpanWhenRowsGoOrMove(t *testing.T) {
	file := fileOfRows(taxRow + freightRow + mergedRow(` w:val="restart"`, plain("Seller pays"), "Setup") + mergedRow("", "", "Support"))
	for name, c := range map[string]struct {
		edit     func(opened)
		span     int
		isListed bool
	}{
		"the top row goes": {func(o opened) { o.replace("Seller pays\nSetup\n", "") }, 2, true},
		"a lower row goes": {func(o opened) { o.replace("Tax\n\nFreight\n", "Tax\n") }, 1, false},
		"a lower row moves": {func(o opened) {
			at, _ := o.find("Seller pays")
			from, to := o.find("\nSupport\n")
			o.paste(o.Sheet(0), operation.Patch{At: at, Copy: &operation.Copy{From: from, To: to}}, operation.Patch{At: from, Delete: to - from})
		}, 2, true},
	} {
		o := open(t, file)
		c.edit(o)
		o.want("the buyer's rows once "+name, open(t, o.export(false)).paragraph("Buyer pays").Cells[0].RowSpan, c.span)
		o.want("whether a row is listed once "+name, o.isListed(read.Table), c.isListed)
	}
}

const pricesFile = "Item|List|Net‖Setup|100|90‖Support|200|180"

func (n *talks) addTravelRow() {
	at, _ := n.find("Setup")
	n.operate(operation.Operation{Op: "insert_row", At: at, After: true})
	n.replace("90\n\n\n\n", "90\nTravel\n50\n45\n")
}

func TestOurNewRowIsListedIfTheyChangeTheColumnsWithoutSeeingIt(t *testing.T) {
	for theirs, isListed := range map[string]bool{
		"Item|Net|List‖Setup|90|100‖Support|180|200":  true,
		"Item|Net‖Setup|90‖Support|180":               true,
		"Item|Gross|Net‖Setup|110|90‖Support|200|180": false,
	} {
		for _, isSent := range []bool{false, true} {
			n := &talks{opened: open(t, fileOfCells(pricesFile)), theirs: fileOfCells(pricesFile)}
			if isSent {
				n.addTravelRow()
			}
			if n.send(); !isSent {
				n.addTravelRow()
			}
			n.receive(fileOfCells(theirs))
			n.want(fmt.Sprintln("whether it is listed after", theirs, isSent), n.isListed(read.Table), isListed && !isSent)
		}
	}
}

func TestBugARowThatIsAddedUnderTheirPendingSwapOfColumnsIsListed(t *testing.T) {
	known.Bug(t, "late-row-1", "whether the row is listed")
	n := &talks{opened: open(t, fileOfCells(pricesFile)), theirs: fileOfCells(pricesFile)}
	n.send()
	n.receive(fileOfCells("Item|Net|List‖Setup|90|100‖Support|180|200"))
	at, _ := n.find("Setup")
	n.operate(operation.Operation{Op: "insert_row", At: at, After: true})
	at, _ = n.find("\n\nSupport")
	n.Patch(0, at, 0, "50")
	n.decideAll(review.Accepted)
	n.want("whether the row is listed", n.isListed(read.Table), true)
}
