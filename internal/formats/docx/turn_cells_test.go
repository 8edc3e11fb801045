package docx

import (
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/operation"
)

// fileOfCells has a table, whose rows are parted by ‖ and whose cells by |.
func fileOfCells(cells string) []byte {
	body := `<w:tbl><w:tblPr/><w:tblGrid><w:gridCol w:w="900"/><w:gridCol w:w="900"/></w:tblGrid>`
	for row := range strings.SplitSeq(cells, "‖") {
		body += "<w:tr>"
		for cell := range strings.SplitSeq(row, "|") {
			body += "<w:tc>" + paragraphsOfLines(cell+"\n") + "</w:tc>"
		}
		body += "</w:tr>"
	}
	return bodyFile(paragraphsOfLines("Fees\n") + body + "</w:tbl>" + paragraphsOfLines("Signed\n"))
}

func TestTheLawsHoldIfWeMergeCellsBesideAPendingChange(t *testing.T) {
	first := fileOfCells("Rent|ten‖Tax|two")
	for _, theirs := range []string{"Rent|just\nten‖Tax|two", "Rent|ten\nnet‖Tax|two", "Rent|a|ten‖Tax|b|two", "Rent‖Tax"} {
		n := &talks{opened: open(t, first), theirs: first}
		n.send()
		n.receive(fileOfCells(theirs))
		cell, _ := n.find("Rent")
		n.want("the error", n.Request(0, nil, operation.Operation{Op: "merge_cells", At: cell}), nil)
		n.receive(n.sendLawfully())
		n.acceptLawfully(rand.New(rand.NewPCG(1, 1)))
	}
}
