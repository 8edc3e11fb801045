package docx

import (
	"fmt"
	"testing"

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

func TestARowThatIsAddedUnderTheirPendingChangeOfColumnsIsListedOnceThatIsAccepted(t *testing.T) {
	for theirs, hasOtherColumns := range map[string]bool{
		"Item|Net|List‖Setup|90|100‖Support|180|200":                true,
		"List|Item|Net‖100|Setup|90‖200|Support|180":                true,
		"Item|Net‖Setup|90‖Support|180":                             true,
		"Item|Net|List‖Setup|90|100‖Support|180|200‖Audit|270|300":  true,
		"Item|Gross|Net‖Setup|110|90‖Support|200|180‖Audit|300|270": false,
	} {
		for _, verdict := range []review.Act{review.Accepted, review.Rejected} {
			for _, addsRow := range []bool{true, false} {
				n := &talks{opened: open(t, fileOfCells(pricesFile)), theirs: fileOfCells(pricesFile)}
				n.send()
				if n.receive(fileOfCells(theirs)); addsRow {
					at, _ := n.find("Setup")
					n.operate(operation.Operation{Op: "insert_row", At: at, After: true})
					at, _ = n.find("\n\nSupport")
					n.Patch(0, at, 0, "50")
				}
				for _, s := range n.at(0).Suggestions {
					if !s.Outdated {
						n.decide(s.ID, verdict)
					}
				}
				what := fmt.Sprintln(theirs, verdict, addsRow, n.Open(0).ToCheck())
				n.want("whether the row is listed after "+what, n.isListed(read.Table), hasOtherColumns && addsRow && verdict == review.Accepted)
				n.want("whether anything else is after "+what, !addsRow && n.isListed(read.Wording), false)
			}
		}
	}
}

func TestTheirSwapOfColumnsIsListedWhileOnlySomeOfItsRowsAreAccepted(t *testing.T) {
	n := &talks{opened: open(t, fileOfCells(pricesFile)), theirs: fileOfCells(pricesFile)}
	n.send()
	n.receive(fileOfCells("Item|Net|List‖Setup|90|100‖Support|180|200"))
	all := n.at(0).Suggestions
	for i, s := range all {
		n.decide(s.ID, review.Accepted)
		n.want(fmt.Sprint("whether it is listed after ", i+1, " of ", len(all)), n.isListed(read.Wording), i+1 < len(all))
	}
}
