package docx

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/front/redline"
)

func patchesBetween(old, new string) (patches []text.Patch) {
	for _, c := range redline.CompareInSteps(old, new, 1<<30) {
		patches = append(patches, text.Patch{At: c.At, Delete: utf8.RuneCountInString(c.Deleted), Insert: c.Inserted})
	}
	return patches
}

func (o opened) restore(earlier string) {
	o.Helper()
	edit, err := o.Open(0).Restore(patchesBetween(o.Text(0), earlier), patchesBetween)
	if err != nil {
		o.Fatal(err)
	}
	o.Apply(0, edit)
	o.want("the restored text", o.Text(0), earlier)
}

// grid has | before each cell's words, and / before each row.
func (o opened) grid() (grid string) {
	var before structure.CellView
	for _, p := range o.Open(0).View(0, 1<<30, 5000).Paragraphs {
		var cell structure.CellView
		if len(p.Cells) > 0 {
			cell = p.Cells[0]
		}
		if cell.Row != before.Row {
			grid += "/"
		}
		if cell.Cell != before.Cell {
			grid += fmt.Sprint("|", cell.Column, ":")
		}
		grid, before = grid+p.Text+" ", cell
	}
	return grid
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
		earlier, wanted := o.Text(0), o.grid()
		op := []string{"delete_row", "delete_column", "insert_row", "insert_column", "delete_table", "plain"}[seed%6]
		for range 1 + r.IntN(2) {
			all := o.Open(0).Paragraphs()
			if len(all) < 6 {
				break
			}
			if row := 1 + 3*r.IntN((len(all)-3)/3); op == "plain" {
				o.Patch(0, all[row].From, all[row+3].From-all[row].From, "")
			} else if err := o.Request(0, nil, structure.Operation{Op: op, At: all[1+r.IntN(len(all)-3)].From, After: r.IntN(2) == 0}); err != nil {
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
			earlier := o.Text(0)
			if o.Storm(r, 15); o.Text(0) != earlier {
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
			earlier, wanted := o.Text(0), o.grid()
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
			earlier, wanted := o.Text(0), o.placed()
			for _, op := range ops {
				at := strings.Index(o.Text(0), map[string]string{"delete_row": "\n" + crossing[:1], "delete_column": crossing[1:]}[op]) + 1
				if err := o.Request(0, nil, structure.Operation{Op: op, At: at}); err != nil {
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
		if path := p.Path(); len(path) > 2 {
			placed += fmt.Sprint(path[1].ID, ".", path[2].Line/structure.LineOf(0), ":")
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
		earlier, wanted := o.Text(0), o.placed()
		for edit := range slices.Chunk(edits, 2) {
			if strings.HasPrefix(edit[0], "insert_") {
				at, _ := o.find(edit[1])
				o.want("the operation's error", o.Request(0, nil, structure.Operation{Op: edit[0], At: at}), nil)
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
	o.want("the operation's error", o.Request(0, nil, structure.Operation{Op: "insert_column", At: at}), nil)
	o.Patch(0, at, 0, "Nuts")
	o.replace("Old.\n", "")
	earlier, wanted := o.Text(0), o.placed()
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
	earlier, wanted := o.Text(0), o.placed()
	o.replace("Fees are due.\n", "")
	o.restore(earlier)
	o.want("the restored cells", o.placed(), wanted)
}
