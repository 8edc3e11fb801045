package docx

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/receiving"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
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

func playOnATable(t *testing.T, seed uint64) {
	playFiveRounds(t, fileOfCells("Rent|ten‖Tax|two"), rand.New(rand.NewPCG(seed, 44)))
}

// Nearly every edit falls in the table, and the text often comes to end in it.
func TestTheLawsOfANegotiationHoldInATable(t *testing.T) {
	for kind, seeds := range map[string][]uint64{
		"any":                                {0, 1, 2, 3, 4, 5, 6, 7},
		"a note behind changes that touch":   {70, 223},
		"a row of empty cells goes":          {72, 117},
		"the text ends in a cell":            {123, 126, 147, 150, 245, 333, 354, 376, 444, 740, 780, 927},
		"their wording ends in a cell":       {420, 693},
		"cells come where rows go":           {422},
		"a note with a change goes":          {209},
		"a cell loses its last ends":         {1417, 2372, 2949},
		"a reply comes twice":                {407, 1002},
		"we delete an empty last cell":       {100},
		"an end is tracked at a cell's edge": {1216, 2236, 2791},
		"we write in what they delete":       {163, 1233, 1351, 1659, 2574},
		"their hidden words are in our cell": {542},
		"changes that touch come back":       {107, 710, 834, 1363, 1511},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(kind, " ", seed), func(t *testing.T) { playOnATable(t, seed) })
		}
	}
}

func TestWordsBetweenTwoNewNotesStayBetweenThem(t *testing.T) {
	for _, theirs := range []string{"", "<w:t>owed</w:t>"} {
		for seed := range uint64(4) {
			first := bodyFile(paragraphsOfLines("Rent due now\n"))
			n := &talks{opened: open(t, first), theirs: first}
			for i := range 2 {
				at := []int{5, 8}[(i+int(seed))%2]
				n.want("the error", n.Request(0, nil, operation.Operation{Op: "add_note", At: at, Text: fmt.Sprint("At ", at)}), nil)
			}
			other := counterpartyWith(t, n.send(), rand.New(rand.NewPCG(seed, 1)))
			other.parts[mainPart] = regexp.MustCompile(`<w:t[^<>]*>due</w:t>`).ReplaceAllString(other.parts[mainPart], theirs)
			n.want("the suggestions", n.receive(other.file()).Suggestions, 1)
			n.sendLawfully()
			n.acceptLawfully(other.Rand)
		}
	}
}

func TestTheirNewNoteStaysPendingIfWeReshapeWhatIsAroundIt(t *testing.T) {
	for _, seed := range []uint64{1323, 1602, 1957, 2562} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playOnATable(t, seed) })
	}
}

func TestOurNoteWithinTheirReplacementEndsWhereTheFileShowsIt(t *testing.T) {
	n := exchange(t, bodyFile(paragraphsOfLines("Pay within thirty working days\n")), bodyFile(paragraphsOfLines("Pay within two weeks\n")))
	_, at := n.find("thirty")
	n.operate(operation.Operation{Op: "add_note", At: at, Text: "Net"})
	shown := resolved(t, n.sendLawfully(), everyone)
	n.decideAll(review.Accepted)
	n.want("the text", n.agreed(), shown)
}

func mergedRow(merge, left, right string) string {
	return "<w:tr><w:tc><w:tcPr><w:vMerge" + merge + "/></w:tcPr>" + para(left) + "</w:tc><w:tc>" + para(plain(right)) + "</w:tc></w:tr>"
}

func fileOfRows(rows string) []byte {
	return bodyFile(para(plain("Fees")) + wrapped("tbl", rows) + para(plain("Signed")))
}

var taxRow, freightRow, dutyRow = mergedRow(` w:val="restart"`, plain("Buyer pays"), "Tax"), mergedRow("", "", "Freight"), mergedRow("", "", "Duty")

func TestTheirNewRowsKeepTheCellsThatSpanThem(t *testing.T) {
	for _, first := range []string{taxRow + dutyRow, ""} {
		n := exchange(t, fileOfRows(first), fileOfRows(taxRow+freightRow+dutyRow))
		n.decideAll(review.Accepted)
		n.want("the span", n.paragraph("Buyer pays").Cells[0].RowSpan, 3)
		n.want("the merged cells of the file", strings.Count(partsOf(t, n.export(true))[mainPart], "<w:vMerge"), 3)
		at, _ := n.find("Duty")
		n.operate(operation.Operation{Op: "insert_row", At: at, After: true})
		n.want("the span above a row of ours", n.paragraph("Buyer pays").Cells[0].RowSpan, 3)
	}
}

func TestOurRowsComeAndGoWithinTheCellsThatSpanThem(t *testing.T) {
	file := fileOfRows(mergedRow(` w:val="restart"`, plain("Seller pays"), "Packing") + taxRow + freightRow + dutyRow)
	for _, c := range []struct {
		op, at string
		after  bool
		spans  string
	}{
		{"insert_row", "Tax", true, "1 4"}, {"insert_row", "Duty", false, "1 4"}, {"insert_row", "Freight", true, "1 4"}, {"insert_row", "Tax", false, "1 1 3"},
		{"delete_row", "Tax", false, "1 2"}, {"delete_row", "Freight", false, "1 2"},
	} {
		o := open(t, file)
		at, _ := o.find(c.at)
		o.operate(operation.Operation{Op: c.op, At: at, After: c.after})
		for _, read := range []opened{o, open(t, o.export(true)), open(t, o.export(false))} {
			var spans []string
			for _, p := range read.Open(0).View(0, 1<<30, 100).Paragraphs {
				if len(p.Cells) > 0 && p.Cells[0].Column == 0 && !p.Cells[0].Covered {
					spans = append(spans, fmt.Sprint(p.Cells[0].RowSpan))
				}
			}
			o.want(fmt.Sprint("the spans after ", c), strings.Join(spans, " "), c.spans)
		}
	}
}

func TestATableThatComesOrGoesAtTheEndOfACellLeavesNoEmptyParagraph(t *testing.T) {
	table := func(cell string) string { return "<w:tbl><w:tr><w:tc>" + cell + "</w:tc></w:tr></w:tbl>" }
	for _, c := range []struct{ cell, old, new, without string }{
		{paragraphsOfLines("Rent\nTax\n"), "Tax", "Tax", "Rent\nTax\nSigned\n"},
		{paragraphsOfLines("Rent\n"), "t\n", "t\nTax\n", "Rent\nSigned\n"},
		{para(plain("Rent")) + table(para(plain("Tax"))) + para(), "Tax\n\n", "", "Rent\nSigned\n"},
	} {
		for _, theirs := range []story.Verdict{story.Pending, story.Accepted, story.Rejected} {
			first, verdict := bodyFile(table(c.cell)+para(plain("Signed"))), review.Accepted
			n := &talks{opened: open(t, first), theirs: first}
			if n.replace(c.old, c.new); c.new != "" {
				from, to := n.find("Tax")
				n.operate(operation.Operation{Op: "make_table", From: from, To: to, Columns: 1})
				verdict = review.Rejected
			}
			sent := open(t, n.sendLawfully())
			sent.decideAll(verdict)
			n.want("the text without the table", sent.Text(0), c.without)

			other := counterpartyWith(t, n.sent, rand.New(rand.NewPCG(1, 1)))
			other.decideAll(ourFirm, theirs)
			if counts := n.receive(other.file()); theirs == story.Pending {
				n.want("their changes", counts, ReplyCounts{})
			}
			n.acceptLawfully(other.Rand)
		}
	}
}

func TestAParagraphThatIsSplitAsItBecomesACellStaysInThat(t *testing.T) {
	o := open(t, bodyFile(paragraphsOfLines("one two\nb\nend\n")))
	o.Sync()
	o.operate(operation.Operation{Op: "make_table", To: len("one two\nb"), Columns: 2})
	o.Patch(1, len("one"), 1, "\n")
	o.Sync()
	o.want("the cells around its second half", len(o.paragraph("two").Cells), 1)
	o.want("its cell", o.paragraph("two").Cells[0].Cell, o.paragraph("one").Cells[0].Cell)
	o.want("what is listed", len(o.listed()), 0)
}

func TestARowThatStopsShortKeepsItsCellsInTheirColumns(t *testing.T) {
	row := func(room string, cells ...string) string {
		return wrapped("tr", wrapped("trPr", room)+"<w:tc>"+strings.Join(cells, "</w:tc><w:tc>")+"</w:tc>")
	}
	head := wrapped("tblGrid", strings.Repeat(`<w:gridCol w:w="900"/>`, 3)) + row("", para(plain("Fee")), para(plain("Net")), para(plain("Gross")))
	short, filled := row(`<w:gridBefore w:val="1"/><w:gridAfter w:val="1"/>`, para(plain("ten"))), row("", para(), para(plain("ten")), para())
	n := exchange(t, fileOfRows(head+short+short), fileOfRows(head+filled+filled))
	n.want("what LibreOffice's empty cells suggest", len(n.changes()), 0)

	n = exchange(t, fileOfRows(head+short), fileOfRows(head+row("", para(plain("Rent")), para(plain("ten")), para(plain("twelve")))))
	n.acceptLawfully(rand.New(rand.NewPCG(1, 1)))
	n.want("the column of the old cell", open(t, n.export(true)).paragraph("ten").Cells[0].Column, 1)

	for _, c := range [][2]string{{short, row("", para(plain("ten")), para(plain("Rent")), para())}, {row(`<w:gridBefore w:val="2"/>`, para(plain("ten"))), filled}} {
		n = exchange(t, fileOfRows(head+c[0]), fileOfRows(head+c[1]))
		n.want("whether a move to another column is listed", slices.Contains(n.changes(), "Counterparty (outdated): "+receiving.CannotTake("the column of “ten”")), true)
	}
}

func TestTheirDeletionOfARowThatWeHaveWrittenInGoesOutUndecided(t *testing.T) {
	n := exchange(t, fileOfCells("Rent|ten‖Tax|two"), fileOfCells("Rent|ten"))
	at, _ := n.find("Tax")
	n.Patch(0, at, 0, "Sales ")
	n.wantUndecidedThroughARound()
}

func TestTheirEmptyCellIsNotTakenForOurs(t *testing.T) {
	for _, beside := range []string{"Rent", "ten"} {
		n := exchange(t, fileOfCells("Rent|||ten"), fileOfCells("Rent||||ten"))
		at, _ := n.find(beside)
		n.operate(operation.Operation{Op: "insert_column", At: at, After: beside == "Rent"})
		n.sendLawfully()
		n.want("what cannot be shown", len(n.previewed.Displaced()), 0)
	}
}

func TestTheirNewRowIsOutdatedOnceWeDeleteOneOfItsColumns(t *testing.T) {
	first, reply := fileOfCells("Rent|ten|now‖Tax|two|later"), fileOfCells("Rent|ten|now‖Tax|two|later‖Duty|six|never")
	for op, isOutdated := range map[string]bool{"delete_column": true, "delete_row": false, "insert_column": false, "merge_cells": false} {
		for _, cell := range []string{"Rent", "ten"} {
			for _, replyIsFirst := range []bool{true, false} {
				n := &talks{opened: open(t, first), theirs: first}
				if n.send(); replyIsFirst {
					n.receive(reply)
				}
				at, _ := n.find(cell)
				if n.operate(operation.Operation{Op: op, At: at}); !replyIsFirst {
					n.receive(reply)
				}
				n.want(fmt.Sprintln("whether it is outdated after", op, cell, replyIsFirst), n.at(0).Suggestions[0].Outdated, isOutdated)
				n.want("what is new when it comes again", n.receive(reply), ReplyCounts{})
			}
		}
	}
}

// spansIn says how each row's first cell lies in a span, once our changes are accepted or rejected.
func spansIn(t *testing.T, file []byte, accepts func(string) bool) (spans []string) {
	r := resolver{accepts: accepts}
	for _, row := range treeOf(partsOf(t, file)[mainPart]).child("body", "tbl").Children {
		tcPr := row.child("tc", "tcPr")
		if change := tcPr.child("tcPrChange"); change.Children != nil && !accepts(change.attr("author")) {
			tcPr = change.child("tcPr")
		}
		if span := tcPr.child("vMerge"); row.XMLName.Local == "tr" && !slices.ContainsFunc(row.child("trPr").Children, r.takesAway) {
			spans = append(spans, span.XMLName.Local+strings.TrimPrefix(span.attr("val"), "continue"))
		}
	}
	return spans
}

func TestRejectingOurChangeOfRowsBringsTheirSpansBack(t *testing.T) {
	seller := mergedRow(` w:val="restart"`, plain("Seller pays"), "Packing")
	for _, rows := range []string{taxRow + freightRow + dutyRow, taxRow + freightRow, seller + taxRow + freightRow} {
		for _, op := range []string{"delete_row", "insert_row"} {
			for _, row := range []string{"Tax", "Freight"} {
				n := &talks{opened: open(t, fileOfRows(rows)), theirs: fileOfRows(rows)}
				at, _ := n.find(row)
				n.operate(operation.Operation{Op: op, At: at})
				sent := n.sendLawfully()
				n.want("the spans without "+op+" at "+row, spansIn(t, sent, them), spansIn(t, n.theirs, them))
				n.want("the spans with it", spansIn(t, sent, us), spansIn(t, n.export(true), us))
				n.want("what is new when it comes back", n.receive(sent), ReplyCounts{})
			}
		}
	}
}

func TestARowThatIsLeftWithOnlyCellsThatTheyDeleteGoesWithThem(t *testing.T) {
	for _, seed := range []uint64{155, 231} {
		playFiveRounds(t, []byte(readFile(t, "testdata/powertools-deleted-cells.docx")), rand.New(rand.NewPCG(seed, 44)))
	}
}

func TestLinesThatCouldBeANewFirstRowAreListed(t *testing.T) {
	for lines, isListed := range map[string]bool{"Fee\nsix\n": true, "Fee\nsix\nDuty\n\n": true, "One clause\n": false, "a\nb\nc\n": false, "\nFee\nsix": false} {
		o := open(t, fileOfCells("Rent|ten‖Tax|two"))
		o.Patch(0, len("Fees\n")-oneIf(lines[0] == '\n'), 0, lines)
		if o.want("whether "+lines+" is listed", o.isListed("table"), isListed); o.isListed("table") {
			o.operate(operation.Operation{Op: "confirm", ID: o.Open(0).ToCheck()[0].ID})
			o.want("what is left to check", len(o.listed()), 0)
		}
	}
}

func TestAReferenceThatTheirDeletionOfARowCarriesAlongStaysOne(t *testing.T) {
	first := dealFile(t)
	parts := partsOf(t, first)
	parts[mainPart] = strings.Replace(parts[mainPart], regexp.MustCompile(`<w:tr>.*?</w:tr>`).FindString(parts[mainPart]), "", 1)
	n := exchange(t, first, zipOf(parts))
	at, _ := n.find("Rent")
	target, _ := n.find("Notices")
	n.operate(operation.Operation{Op: "add_reference", From: at, To: at, At: target})
	sent := n.sendLawfully()
	for _, theirs := range []story.Verdict{story.Accepted, story.Rejected} {
		other := counterpartyWith(t, sent, rand.New(rand.NewPCG(1, 1)))
		other.decideAll(Counterparty, theirs)
		other.decideAll(ourFirm, story.Accepted)
		var numbers []string
		o := open(t, other.file())
		for _, f := range o.Open(0).Fields(0, o.Open(0).Sheet.Len()) {
			numbers = append(numbers, o.Open(0).Sheet.Text(f.From, f.To))
		}
		n.want("the words of the fields", numbers, []string{"2", "3", "2", "the terms"})
	}
}
