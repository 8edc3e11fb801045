package stories

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/read"
)

// A fees table is what its writer means: rows of cells, each of which may have several lines.
type fees [][]string

func (f fees) flat() (text string) {
	for _, row := range f {
		text += strings.Join(row, "\n") + "\n"
	}
	return text
}

// drawRow has few values, so that neighbouring rows share some.
func drawRow(r *rand.Rand, columns int) (row []string) {
	for column := range columns {
		row = append(row, fmt.Sprint([]string{"Item ", "", "EUR ", "Due "}[column], 1+r.IntN(3)))
	}
	return row
}

// shownIn reads the table back. A cell that spans columns shows as a fault.
func shownIn(v read.View) (f fees) {
	var row, cell string
	for _, p := range v.Paragraphs {
		if len(p.Cells) == 0 {
			continue
		}
		c := p.Cells[0]
		if c.Row != row {
			f = append(f, nil)
		}
		last := &f[len(f)-1]
		if c.Cell == cell {
			(*last)[len(*last)-1] += "\n" + p.Text
		} else {
			*last = append(*last, p.Text+strings.Repeat("+", c.ColumnSpan-1))
		}
		row, cell = c.Row, c.Cell
	}
	return f
}

// The law of tables: each figure is under its own row's and column's headings, or the table is listed. Removing rows lists nothing.
func TestAPlainEditLeavesEachFigureUnderItsHeadingsOrIsListed(t *testing.T) {
	works := []string{"remove rows", "remove a row and reword", "reword", "move a row", "add a row", "remove a column", "swap columns", "remove a cell"}
	listed := map[string]int{}
	for seed := range uint64(30 * *seeds) {
		r := rand.New(rand.NewPCG(seed, 11))
		columns, work := 2+r.IntN(3), works[r.IntN(len(works))]
		old := fees{[]string{"What", "Units", "Price", "When"}[:columns]}
		for range 3 + r.IntN(3) {
			old = append(old, drawRow(r, columns))
		}
		var want fees
		for _, row := range old {
			want = append(want, slices.Clone(row))
		}
		k, c := 1+r.IntN(len(old)-1), r.IntN(columns)
		switch work {
		case "remove rows":
			if want = slices.Delete(want, k, k+1); r.IntN(2) == 0 {
				want = slices.Delete(want, 1, 2)
			}
		case "remove a row and reword":
			want = slices.Delete(want, k, k+1)
			want[1+r.IntN(len(want)-1)][c] = "new words"
		case "reword":
			want[k][c], want[1][0] = "new words", "others"
		case "move a row":
			want = slices.Insert(slices.Delete(want, k, k+1), 1+r.IntN(len(old)-1), old[k])
		case "add a row":
			k += r.IntN(2) // It may follow the last.
			want = slices.Insert(want, k, drawRow(r, columns))
			want[k][c] = "new words" // A second copy of the last row could as well be paragraphs behind the table.
		case "remove a column":
			for i := range want {
				want[i] = slices.Delete(want[i], c, c+1)
			}
		case "swap columns":
			for _, row := range want {
				row[0], row[columns-1] = row[columns-1], row[0]
			}
		case "remove a cell":
			want[k] = slices.Delete(want[k], c, c+1)
		}
		s := begin(t, "intro\n"+old.flat()+"end\n")
		s.do(0, old.flat(), op{Op: "make_table", Columns: columns})
		// The writer quotes the whole text, or the table, or only the lines that differ.
		a, b, at := slices.Collect(strings.Lines("intro\n"+old.flat()+"end\n")), slices.Collect(strings.Lines("intro\n"+want.flat()+"end\n")), 0
		most := []int{0, 1, len(a)}[r.IntN(3)]
		for n := 0; n < most && min(len(a), len(b)) > 0 && a[0] == b[0]; n++ {
			a, b, at = a[1:], b[1:], at+len(a[0])
		}
		for n := 0; n < most && min(len(a), len(b)) > 0 && a[len(a)-1] == b[len(b)-1]; n++ {
			a, b = a[:len(a)-1], b[:len(b)-1]
		}
		if len(a)+len(b) == 0 {
			continue
		}
		s.Patch(0, at, len(strings.Join(a, "")), strings.Join(b, ""))
		got, items := shownIn(s.Open(0).View(0, 1<<30, 1000)), s.Open(0).ToCheck()
		isRight, isListed := slices.EqualFunc(got, want, slices.Equal), len(items) > 0
		if isListed {
			listed[work+": "+string(items[0].Reason)]++
		}
		if !isRight && !isListed || work == "remove rows" && isListed {
			t.Errorf("seed %d, %s: %q became\n%q, not\n%q; listed: %+v", seed, work, old, got, want, items)
		}
	}
	t.Log("listed:", listed)
}

func TestARowThatLosesACellIsListedUntilItIsConfirmed(t *testing.T) {
	s := begin(t, "Item\nUnits\nPrice\nTea\n2\n10\nend\n")
	s.do(0, "Item\nUnits\nPrice\nTea\n2\n10\n", op{Op: "make_table", Columns: 3})
	s.replace(0, "2\n", "")
	s.settle(read.InRow, "Tea\n10", op{Op: "confirm"})
}

func TestARowThatIsInsertedBehindATableIsARowOrIsListed(t *testing.T) {
	s := begin(t, "Tea\n10\nend\n")
	s.do(0, "Tea\n10\n", op{Op: "make_table", Columns: 2})
	s.insertAfter(0, "10\n", "Rum\n20\n")
	if len(s.Open(0).ToCheck()) == 0 {
		s.want("[0+1]Tea", "[1+1]10", "[0+1]Rum", "[1+1]20", "end")
	}
}
