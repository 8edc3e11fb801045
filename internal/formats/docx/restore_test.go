package docx

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/redline"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func patchesBetween(old, new string) (patches []text.Patch) {
	for _, c := range redline.CompareInSteps(old, new, 1<<30) {
		patches = append(patches, text.Patch{At: c.At, Delete: utf8.RuneCountInString(c.Deleted), Insert: c.Inserted})
	}
	return patches
}

// restoreAt is given a sheet of a frozen text.
func (o opened) restoreAt(site mesh.Site, earlier *sheet.Sheet) {
	o.Helper()
	words := earlier.Text(0, earlier.Len())
	_ = o.Plan(site, text.Edit{}, func(p *sheet.Plan) error {
		rewrite.Restore(p, earlier, rewrite.PatchesBetween(p.Base(), earlier, func(old, new string, _ float64) []text.Patch { return patchesBetween(old, new) }))
		return nil
	})
	o.want("the restored text", o.Text(site), words)
}

func (o opened) restore(earlier *sheet.Sheet) {
	o.Helper()
	o.restoreAt(0, earlier)
}

// grid has | before each cell's words, and / before each row.
func (o opened) grid() (cells string) {
	var before grid.CellView
	for _, p := range o.Open(0).View(0, 1<<30, 5000).Paragraphs {
		var cell grid.CellView
		if len(p.Cells) > 0 {
			cell = p.Cells[0]
		}
		if cell.Row != before.Row {
			cells += "/"
		}
		if cell.Cell != before.Cell {
			cells += fmt.Sprint("|", cell.Column, ":")
		}
		cells, before = cells+p.Text+" ", cell
	}
	return cells
}

// Many cells have the same words, or none, so the text alone does not say which came or went.
func TestARestoreBringsBackATableAsItWas(t *testing.T) {
	for seed := range uint64(150) {
		r, rows := rand.New(rand.NewPCG(seed, 7)), ""
		for row := range 5 {
			rows += "<w:tr>"
			for column := range 3 {
				rows += "<w:tc>" + para(plain([]string{"", "100", fmt.Sprint("item ", row, column)}[r.IntN(3)])) + "</w:tc>"
			}
			rows += "</w:tr>"
		}
		o := open(t, bodyFile(para(plain("Fees"))+"<w:tbl>"+rows+"</w:tbl>"+para(plain("End."))))
		earlier, wanted := o.Open(0).Sheet, o.grid()
		op := []string{"delete_row", "delete_column", "insert_row", "insert_column", "delete_table", "plain"}[seed%6]
		for range 1 + r.IntN(2) {
			all := o.Open(0).Paragraphs()
			if len(all) < 6 {
				break
			}
			if row := 1 + 3*r.IntN((len(all)-3)/3); op == "plain" {
				o.Patch(0, all[row].From, all[row+3].From-all[row].From, "")
			} else if err := o.Request(0, nil, operation.Operation{Op: op, At: all[1+r.IntN(len(all)-3)].From, After: r.IntN(2) == 0}); err != nil {
				t.Fatal(err)
			}
		}
		if strings.Contains(o.Text(0), "item") && r.IntN(2) == 0 {
			o.replace("item", "thing")
		}
		o.Age(0, 0)
		later := o.grid()
		if o.restore(earlier); o.grid() != wanted {
			t.Errorf("seed %d, %s: %s\nbecame %s\nand then %s", seed, op, wanted, later, o.grid())
		}
	}
}

func TestARestoreGivesTheEarlierWordsWhateverWasDoneSince(t *testing.T) {
	for seed := range uint64(30) {
		o, r := nasty(t), rand.New(rand.NewPCG(seed, 8))
		for range 3 {
			earlier := o.Open(0).Sheet
			if o.Storm(r, 15); o.Text(0) != earlier.Text(0, earlier.Len()) {
				o.restore(earlier)
			}
		}
		o.export(false)
	}
}

func cellsOf(rows ...[]string) (xml string) {
	for _, row := range rows {
		xml += "<w:tr>"
		for _, cell := range row {
			xml += "<w:tc>"
			for words := range strings.SplitSeq(cell, "\n") {
				xml += para(plain(words))
			}
			xml += "</w:tc>"
		}
		xml += "</w:tr>"
	}
	return "<w:tbl>" + xml + "</w:tbl>"
}

func TestARestorePutsAParagraphBackIntoItsOwnCell(t *testing.T) {
	for _, isTyped := range []bool{false, true} {
		for _, gone := range []string{"\nNet", "Net\n", "Fee\n", "\nTax", "Rate\n", "\nDue", "Due\n", "Sum\n"} {
			cells := [][]string{{"Fee\nNet", "Rate\nTax"}, {"Who", "Sum\nDue"}}
			if isTyped {
				cells = [][]string{{"Fee", "Rate"}, {"Who", "Sum"}}
			}
			o := open(t, bodyFile(para(plain("Fees"))+cellsOf(cells...)+para(plain("End."))))
			for first, second := range map[string]string{"Fee\n": "Net", "Rate\n": "Tax", "Sum\n": "Due"} {
				if _, to := o.find(first); isTyped {
					o.Patch(0, to-1, 0, "\n"+second)
				}
			}
			earlier, wanted := o.Open(0).Sheet, o.grid()
			o.replace(gone, "")
			o.Age(0, 0)
			o.restore(earlier)
			o.want(fmt.Sprintf("typed %v, without %q", isTyped, gone), o.grid(), wanted)
		}
	}
}

func TestARestoreBringsBackARowAndAColumnThatCross(t *testing.T) {
	for _, ops := range [][]string{{"delete_row", "delete_column"}, {"delete_column", "delete_row"}} {
		for _, crossing := range []string{"a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"} {
			o := open(t, bodyFile(para(plain("Fees"))+cellsOf([]string{"a1", "a2", "a3"}, []string{"b1", "b2", "b3"}, []string{"c1", "c2", "c3"})+para(plain("End."))))
			earlier, wanted := o.Open(0).Sheet, o.placed()
			for _, op := range ops {
				at := strings.Index(o.Text(0), map[string]string{"delete_row": "\n" + crossing[:1], "delete_column": crossing[1:]}[op]) + 1
				if err := o.Request(0, nil, operation.Operation{Op: op, At: at}); err != nil {
					t.Fatal(err)
				}
			}
			o.Age(0, 0)
			o.restore(earlier)
			o.want(fmt.Sprint(ops, " at ", crossing), o.placed(), wanted)
		}
	}
}

// placed has each paragraph's words, after the row and the line of its cell.
func (o opened) placed() (placed string) {
	for _, p := range o.Open(0).Paragraphs() {
		if path := vocab.PathOf(p.Props()); len(path) > 2 {
			placed += fmt.Sprint(path[1].ID, ".", path[2].Line/grid.LineOf(0), ":")
		}
		placed += o.Text(0)[p.From:p.To] + "|"
	}
	return placed
}

func TestARestoreMovesNoWordsFromCellToCell(t *testing.T) {
	for _, edits := range [][]string{ // each old and new, or an operation and the words at which it is done
		{"200", "200\nplus VAT", "Payment is monthly.\n", ""},
		{"Prices are net.\n", "", "insert_column", "100"},
		{"Prices are net.\n", "", "insert_row", "Rent"},
		{"Prices are net.\n", "", "Rent", "Lease"},
		{"net.", "net.\nSee below.", "Rent", "Lease"},
		{"Fee", "Fee\nper month", "200", "250"},
		{"insert_row", "Fee", "Fee", "Charge", "200", "250"},
		{"300", "350", "Payment", "Tax is extra.\nPayment"},
		{"300", "350", "Payment is monthly.\n", ""},
		{"300", "300\nplus VAT", "Payment is monthly.\n", ""},
	} {
		table := cellsOf([]string{"Rent", "100"}, []string{"Fee", "200"}, []string{"Deposit", "300"})
		o := open(t, bodyFile(para(plain("Schedule"))+para(plain("Prices are net."))+table+para(plain("Payment is monthly."))+para(plain("End."))))
		earlier, wanted := o.Open(0).Sheet, o.placed()
		for edit := range slices.Chunk(edits, 2) {
			if strings.HasPrefix(edit[0], "insert_") {
				at, _ := o.find(edit[1])
				o.want("the operation's error", o.Request(0, nil, operation.Operation{Op: edit[0], At: at}), nil)
			} else {
				o.replace(edit[0], edit[1])
			}
		}
		o.restore(earlier)
		o.want(fmt.Sprintf("after %q", edits), o.placed(), wanted)
	}
}

func TestARestoreKeepsARewordedCellBesideAParagraphThatWentEarlier(t *testing.T) {
	o := open(t, bodyFile(para(plain("Title."))+para(plain("Old."))+cellsOf([]string{"Item", "Price"}, []string{"Bolts", "Ten"})+para(plain("End."))))
	at, _ := o.find("Item")
	o.want("the operation's error", o.Request(0, nil, operation.Operation{Op: "insert_column", At: at}), nil)
	o.Patch(0, at, 0, "Nuts")
	o.replace("Old.\n", "")
	earlier, wanted := o.Open(0).Sheet, o.placed()
	o.replace("Nuts", "Screw")
	o.restore(earlier)
	o.want("the restored cells", o.placed(), wanted)
}

// afterEnterAndBackspace has had a paragraph typed and deleted in its last cell. The XML given follows the table.
func afterEnterAndBackspace(t *testing.T, next string) opened {
	o := open(t, bodyFile(para(plain("Title."))+cellsOf([]string{"Bolts", "Ten"})+next+para(plain("End."))))
	_, end := o.find("Ten")
	o.Patch(0, end, 0, "\n")
	o.Patch(0, end, 1, "")
	return o
}

func TestARestorePutsNoOtherParagraphWhereACellsLastOneWent(t *testing.T) {
	o := afterEnterAndBackspace(t, para(plain("Fees are due.")))
	earlier, wanted := o.Open(0).Sheet, o.placed()
	o.replace("Fees are due.\n", "")
	o.restore(earlier)
	o.want("the restored cells", o.placed(), wanted)
}

func TestARestoreBringsBackARowWithoutAColumnThatWasAddedFirst(t *testing.T) {
	o := open(t, bodyFile(para(plain("Fees"))+cellsOf([]string{"Rent", "100"}, []string{"Fee", "200"}, []string{"Tax", "300"})+para(plain("End."))))
	earlier, wanted := o.Open(0).Sheet, o.placed()
	for _, op := range []string{"insert_column", "delete_row"} {
		at, _ := o.find("100")
		if err := o.Request(0, nil, operation.Operation{Op: op, At: at}); err != nil {
			t.Fatal(err)
		}
	}
	o.restore(earlier)
	o.want("the restored cells", o.placed(), wanted)
}

func TestARestoreKeepsANoteThatBothVersionsHad(t *testing.T) {
	o := open(t, bodyFile(para(noted("Fees are due.", 1))+para(plain("End."))))
	earlier := o.Open(0).Sheet
	o.replace("due.", "due. Monthly.")
	o.replace("End.", "Tax is extra.\nEnd.")
	o.restore(earlier)
	o.want("the notes", o.withNotes(), "Fees are due.^\nEnd.\n")
}

func TestARestoreBringsBackABlankParagraphAfterATable(t *testing.T) {
	o := afterEnterAndBackspace(t, para(""))
	earlier, wanted := o.Open(0).Sheet, o.placed()
	_, at := o.find("Ten\n")
	o.Patch(0, at, 1, "")
	o.restore(earlier)
	o.want("the restored cells", o.placed(), wanted)
}

// wantAsIn compares all that a client can see, and the clean export.
func (o opened) wantAsIn(earlier seenVersion, when string) {
	o.Helper()
	if now := o.seen(); now.view != earlier.view {
		o.Fatalf("%s, in the structure: %s", when, difference(earlier.view, now.view))
	} else if now.export != earlier.export {
		o.Fatalf("%s, in the export: %s", when, difference(earlier.export, now.export))
	}
}

type seenVersion struct {
	*sheet.Sheet
	view, export string
}

func (o opened) seen() seenVersion {
	view, _ := json.Marshal(o.Open(0).View(0, 1<<30, 1<<30))
	return seenVersion{o.Open(0).Sheet, string(view), partsOf(o, o.exportAt(0, true))["word/document.xml"]}
}

// moveAClause puts one after the next, or deletes it and types it again.
func (o opened) moveAClause(r *rand.Rand) {
	d := o.Open(0)
	all := d.Paragraphs()
	if len(all) < 3 {
		return
	}
	i := r.IntN(len(all) - 2)
	from, to, end := all[i].From, all[i+1].From, all[i+2].From
	clause, next := d.Sheet.Text(from, to), d.Sheet.Text(to, end)
	if r.IntN(2) == 0 {
		o.Patch(0, from, end-from, next+clause)
		return
	}
	o.Patch(0, from, to-from, "")
	o.Patch(0, from, 0, clause)
}

func TestARestoreBringsBackTheStructureAndTheExportOfAnyEarlierVersion(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		for seed := range uint64(*storms) {
			o, r := open(t, file), rand.New(rand.NewPCG(seed, 9))
			versions := []seenVersion{o.seen()}
			if r.IntN(2) == 0 {
				o.decideAtRandom(r, func(*review.Suggestion) review.Act { return []review.Act{review.Accepted, review.Rejected}[r.IntN(2)] })
			}
			for round := range 4 {
				o.Storm(r, []int{1, 3, 10, 40}[r.IntN(4)])
				for range r.IntN(3) {
					o.moveAClause(r)
				}
				if r.IntN(3) == 0 {
					o.Request(0, nil, operation.Operation{Op: "update_references"})
				}
				earlier := versions[r.IntN(len(versions))]
				versions = append(versions, o.seen())
				o.Age(1, 2)
				o.restore(earlier.Sheet)
				o.wantAsIn(earlier, fmt.Sprintf("seed %d, round %d", seed, round))
			}
		}
	})
}

func TestARestoreUndoesWhatTheTextDoesNotShow(t *testing.T) {
	numbered := func(words string) string {
		return para(`<w:pPr><w:numPr><w:ilvl w:val="0"/><w:numId w:val="1"/></w:numPr></w:pPr>`, words)
	}
	file := bodyFile(para(plain("Title.")) + numbered(noted("Goods.", 1)) + para(plain("Risk passes.")) + numbered(plain("Prices are net.")) +
		cellsOf([]string{"Rent", "100"}, []string{"Fee", "200"}) + para(plain("End.")))
	operate := func(op operation.Operation, words string) func(opened) {
		return func(o opened) {
			op.From, op.To = o.find(words)
			op.At = op.From
			o.want("the operation's error", o.Request(0, nil, op), nil)
		}
	}
	for name, change := range map[string]func(opened){
		"a numbered clause gave way to a line before the next": func(o opened) { o.replace("Risk", "New.\nRisk"); o.replace("Goods.\n", "") },
		"the one before a table gave way to a line in it":      func(o opened) { o.replace("Rent", "New.\nRent"); o.replace("Prices are net.\n", "") },
		"cells were merged":    operate(operation.Operation{Op: "merge_cells"}, "Rent"),
		"words were hidden":    operate(operation.Operation{Op: "hide"}, "net"),
		"a number was removed": operate(operation.Operation{Op: "paragraph", Set: property.Look{"list": "none"}}, "Goods"),
		"a note was removed":   operate(operation.Operation{Op: "remove_object", ID: "1"}, "Goods"),
	} {
		o := open(t, file)
		earlier := o.seen()
		change(o)
		o.restore(earlier.Sheet)
		o.wantAsIn(earlier, name)
	}
}

func TestARestoreThatSplitsAParagraphKeepsTheLookOfItsWords(t *testing.T) {
	o := open(t, bodyFile(para(plain("Pay all "))+para(plain("fees"))))
	format := func(words string, operation operation.Operation) {
		operation.Op = "format"
		operation.From, operation.To = o.find(words)
		o.want("the operation's error", o.Request(0, nil, operation), nil)
	}
	bold := operation.Operation{Set: property.Look{"bold": true}}
	format("all \nfees", bold)
	earlier := o.seen()
	format(o.Text(0), operation.Operation{Set: property.Look{"bold": nil}})
	o.replace("all \n", "x")
	bold.Clear = true
	format("xfees", bold)
	o.replace("x", "")
	o.Patch(0, len("Pay "), 0, "all ") // It is bold only by a boundary whose character is gone.
	o.restore(earlier.Sheet)
	o.wantAsIn(earlier, "after the restore")
}

func TestARestoreKeepsConcurrentWordsInTheirOwnOfManyEqualCells(t *testing.T) {
	for typedIn := range 2 {
		for deleted := range 3 {
			o := open(t, bodyFile(cellsOf([]string{"Fee", "0"}, []string{"Fee", "0"}, []string{"Fee", "0"})+para(plain("End."))))
			earlier := o.Open(0).Sheet
			o.want("the operation's error", o.Request(0, nil, operation.Operation{Op: "delete_row", At: len("Fee\n0\n") * deleted}), nil)
			o.Sync()
			at := len("Fee\n0\n")*typedIn + len("Fee\n0")
			o.Patch(1, at, 0, "!")
			cell := o.Open(1).View(at, at, 1).Paragraphs[0].Cells[0].Cell
			o.restore(earlier)
			o.Sync()
			o.want("the cell that was typed in", o.paragraph("!").Cells[0].Cell, cell)
		}
	}
}

func TestTwoRestoresAtOnceBringBackAClausesNoteAndBookmarkOnce(t *testing.T) {
	const strayBookmark = `<w:bookmarkStart w:id="7" w:name="between"/><w:bookmarkEnd w:id="7"/>`
	o := open(t, bodyFile(para(plain("One."))+strayBookmark+para(bookmarked(1, noted("Two.", 1)))+para(plain("End."))))
	earlier := o.Open(0).Sheet
	o.replace("Two.\n", "")
	o.Sync()
	o.restoreAt(1, earlier)
	o.restore(earlier)
	o.Sync()
	o.want("the notes", strings.Count(o.withNotes(), "^"), 1)
	o.export(true)
}

func TestARevertFindsNoCellWhereOnlyACellsLastParagraphWent(t *testing.T) {
	o := afterEnterAndBackspace(t, para(""))
	_, at := o.find("Ten\n")
	wanted := o.placed()
	o.putBack(at, o.cut(at, at+1))
	o.want("the cells", o.placed(), wanted)
}

func TestARevertOfARestoreBringsBackItsRowsAsCells(t *testing.T) {
	o := open(t, bodyFile(cellsOf([]string{"Rent", "100"}, []string{"Fee", "200"})+para(plain("End."))))
	earlier := o.Open(0).Sheet
	at, _ := o.find("Fee")
	o.want("the operation's error", o.Request(0, nil, operation.Operation{Op: "insert_row", At: at}), nil)
	o.Patch(0, at, 0, "Tax")
	wanted, row := o.placed(), o.Open(0).Sheet.Slice(at, at+len("Tax\n\n"))
	o.restore(earlier)
	o.putBack(at, row)
	o.want("the cells", o.placed(), wanted)
}

func TestARestoreOfASwapKeepsANoteThoughTheOtherClauseIsDeletedMeanwhile(t *testing.T) {
	const a, b = "Goods are sold.\n", "Fees fall due monthly.\n"
	o := open(t, bodyFile(para(plain("Goods are sold."))+para(noted("Fees fall due monthly.", 1))+para(plain("End"))))
	earlier := o.Open(0).Sheet
	o.replace(a+b, b+a)
	o.Sync()
	o.Patch(1, len(b), len(a), "")
	o.restore(earlier)
	o.Sync()
	o.wantInExport(true, map[string]bool{"Net of tax": true})
}

func TestARestoreThatJoinsAClauseKeepsOrListsItsNoteThoughTheSecondHalfIsRetypedMeanwhile(t *testing.T) {
	o := open(t, bodyFile(para(plain("Top"))+para(noted("a b c ", 1))+para(plain("End"))))
	earlier := o.Open(0).Sheet
	o.replace("b c ", "X \nY ")
	o.Sync()
	from, to := o.find("Y \n")
	o.Patch(1, from, to-from, "")
	o.Patch(1, from, 0, "Y \n")
	o.restore(earlier)
	o.Sync()
	o.wantRightOrListed("the note", vocab.Footnote, o.withItems(), "Top\na b cY ^\nEnd\n")
}

func TestARestoreBringsBackANoteThoughTheWordsAroundItsPlaceAreDeletedMeanwhile(t *testing.T) {
	o := open(t, bodyFile(para(plain("Top "), noted("fee", 1), plain("."))+para(plain("Rent due."))+para(plain("End"))))
	earlier := o.Open(0).Sheet
	o.replace("fee.\nRent ", "")
	o.Sync()
	o.Patch(1, 0, len("Top due.\n"), "")
	o.restore(earlier)
	o.Sync()
	o.wantInExport(true, map[string]bool{"Net of tax": true})
}

func TestARestoreOfASwapKeepsANoteThoughTheClausesAreSwappedBackMeanwhile(t *testing.T) {
	const a, b = "Goods are sold.\n", "Fees fall due monthly.\n"
	for edits := range 4 { // Their number sets the keys, which say whose words come first.
		o := open(t, bodyFile(para(plain("Goods are sold."))+para(noted("Fees fall due monthly.", 1))+para(plain("End"))))
		earlier := o.Open(0).Sheet
		for range edits {
			o.replace("End", "End")
		}
		o.replace(a+b, b+a)
		o.Sync()
		o.Patch(1, 0, len(b+a), a+b)
		o.restore(earlier)
		o.Sync()
		o.wantInExport(true, map[string]bool{"Net of tax": true})
	}
}

// The restore and its rival may each write a clause again. Its items must then be on one of the two.
func TestClausesKeepTheirItemsThroughARestoreOfMovesAndOneMoreEdit(t *testing.T) {
	clauses := []string{"Tenant pays rent", "Landlord repairs roofs", "Either may terminate", "English law governs"}
	var body string
	for i, clause := range clauses {
		first, rest, _ := strings.Cut(clause, " ")
		body += para(bookmarked(i, noted(first, 1)+plain(" ")+linked(rest)))
	}
	file := bodyFile(body + para(plain("End")))
	for seed := range uint64(300) {
		o, r, story := open(t, file), rand.New(rand.NewPCG(seed, 38)), ""
		edit := func(site mesh.Site, kind string) {
			i, lines := r.IntN(3), strings.SplitAfter(o.Text(site), "\n")
			at, a, b := len(strings.Join(lines[:i], "")), lines[i], lines[i+1]
			o.Apply(site, text.Edit{Patches: map[string][]text.Patch{
				"swap":   {{At: at, Delete: len(a + b), Insert: b + a}},
				"move":   {{At: at, Delete: len(a)}, {At: at + len(a+b), Insert: a}},
				"delete": {{At: at, Delete: len(a)}},
			}[kind]})
			story += fmt.Sprint(kind, i, " ")
		}
		var versions []*sheet.Sheet
		for range 1 + r.IntN(3) {
			versions = append(versions, o.Open(0).Sheet)
			edit(0, []string{"swap", "move"}[r.IntN(2)])
		}
		o.Sync()
		edit(1, []string{"swap", "move", "delete"}[r.IntN(3)])
		version := r.IntN(len(versions))
		o.restore(versions[version])
		o.Sync()
		got := o.withItems()
		for _, clause := range clauses {
			first, _, _ := strings.Cut(clause, " ")
			if strings.Contains(o.Text(0), clause) && (!strings.Contains(got, "#"+first) || !regexp.MustCompile(first+`[^\n]*\^`).MatchString(got)) {
				t.Errorf("seed %d: %sbeside a restore of version %d gives %q", seed, story, version, got)
			}
		}
	}
}

func TestASwapBesideARestoreLeavesARewrittenClauseAboveItItsNote(t *testing.T) {
	o := open(t, bodyFile(para(plain("One."))+para(noted("Two.", 1))+para(plain("Three."))+para(plain("Four."))+para(plain("End"))))
	o.replace("One.\nTwo.\n", "Two.\nOne.\n")
	o.replace("Two.\nOne.\n", "One.\nTwo.\n")
	earlier := o.Open(0).Sheet
	o.replace("End", "The end")
	o.Sync()
	o.Patch(1, len("One.\nTwo.\n"), len("Three.\nFour.\n"), "Four.\nThree.\n")
	o.restore(earlier)
	o.Sync()
	o.want("the note", o.withItems(), "One.\nTwo.^\nFour.\nThree.\nEnd\n")
}

func TestANoteThatARestoreReturnsToAClauseWhichIsDeletedMeanwhileIsListed(t *testing.T) {
	o := open(t, bodyFile(para(plain("Top"))+para(noted("Fees", 1), plain(" fall due."))+para(plain("End"))))
	earlier := o.Open(0).Sheet
	o.replace("\nFees", "")
	o.Patch(0, len("Top"), 0, "\nFees")
	o.Sync()
	o.Patch(1, len("Top\n"), len("Fees fall due.\n"), "")
	o.restore(earlier)
	o.Sync()
	o.want("what is listed", o.listed(), []string{"footnote loose"})
}

func TestANoteGoesWithARestoredClauseThatIsDeletedInTwoSteps(t *testing.T) {
	o := open(t, bodyFile(para(plain("Top"))+para(noted("Fees", 1), plain(" fall due."))+para(plain("Rent."))))
	earlier := o.Open(0).Sheet
	o.replace("Fees", "Charges")
	o.restore(earlier)
	o.replace(" due.\n", "")
	o.replace("Fees fall", "")
	o.wantRightOrListed("the note", vocab.Footnote, o.withItems(), "Top\nRent.\n")
}

func TestARestoreDoesNotBringBackTheNoteOfAClauseThatIsDeletedInTwoStepsMeanwhile(t *testing.T) {
	o := open(t, bodyFile(para(plain("Top"))+para(noted("Fees", 1), plain(" fall due."))+para(plain("Rent."))+para(plain("End"))))
	earlier := o.Open(0).Sheet
	o.Patch(0, len("Top\nFees fall due."), 1, "")
	o.Sync()
	o.Patch(1, len("Top\n"), len("Fees fall due.Rent."), "")
	o.Patch(1, len("Top\n"), 1, "")
	o.restore(earlier)
	o.Sync()
	o.wantInExport(true, map[string]bool{"Net of tax": false})
}
