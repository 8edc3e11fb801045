package rewrite

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// A seating is one table's lines within a band, before and after an edit.
type seating struct {
	old, now         []seat
	hasStart, hasEnd bool // of the table
	oldRows          map[grid.Container][]seat
	oldCells         map[grid.Container][]seat
	columnsOf        map[string][]uint64 // by words, the columns that had them
}

func newSeating(old, now []seat, hasStart, hasEnd bool) *seating {
	t := &seating{old, now, hasStart, hasEnd, map[grid.Container][]seat{}, map[grid.Container][]seat{}, map[string][]uint64{}}
	for _, x := range old {
		t.oldRows[x.row], t.oldCells[x.cell] = append(t.oldRows[x.row], x), append(t.oldCells[x.cell], x)
		if x.words != "" && !slices.Contains(t.columnsOf[x.words], x.cell.Line) {
			t.columnsOf[x.words] = append(t.columnsOf[x.words], x.cell.Line)
		}
	}
	return t
}

func rowsOf(seats []seat) [][]seat {
	return runsOf(seats, func(x seat) grid.Container { return x.row })
}
func cellsOf(seats []seat) [][]seat {
	return runsOf(seats, func(x seat) grid.Container { return x.cell })
}

func runsOf(seats []seat, holder func(seat) grid.Container) (runs [][]seat) {
	for len(seats) > 0 {
		n := 1
		for n < len(seats) && holder(seats[n]) == holder(seats[0]) {
			n++
		}
		runs, seats = append(runs, seats[:n]), seats[n:]
	}
	return runs
}

func hasSameCell(a, b seat) bool  { return a.cell == b.cell }
func hasSameWords(a, b seat) bool { return a.words == b.words }

// countAlike compares two runs of one length, place by place.
func countAlike(a, b []seat) (n int) {
	for i := range a {
		if hasSameWords(a[i], b[i]) {
			n++
		}
	}
	return n
}

// seatByRows reads the new lines as some of the old rows, each whole, if the rule for lines has not and their words bear that out.
func (t *seating) seatByRows(p *sheet.Plan) {
	isReshaped := func(row []seat) bool { return !slices.EqualFunc(row, t.oldRows[row[0].row], hasSameCell) }
	areWhole := !slices.ContainsFunc(rowsOf(t.now), isReshaped)
	if areWhole && !slices.ContainsFunc(t.now, seat.hasDoubt) {
		return
	}
	places := t.likestRows()
	if places == nil {
		return
	}
	seated := slices.Clone(t.now)
	for i, place := range places {
		seated[i].row, seated[i].cell = place.row, place.cell
	}
	isExact := countAlike(seated, places) == len(places)
	if !isExact && (areWhole || len(t.rowsInDoubt(true)) == 0 || slices.ContainsFunc(rowsOf(seated), t.isShifted)) {
		return
	}
	for i, place := range places {
		if isExact {
			seated[i].Mark = place.Mark
			p.SetParagraph(seated[i].From, place.Mark)
		} else {
			p.SetProperty(seated[i].From, vocab.PathKey, pathOf(place.Mark))
		}
	}
	t.now = seated
}

// mostSeatings bounds the search for rows. Beyond it they are listed.
const mostSeatings = 1 << 20

// likestRows gives the lines of those old rows that are just as many as the new lines, and most like them. There may be none.
func (t *seating) likestRows() (places []seat) {
	dropped := len(t.old) - len(t.now)
	if dropped < 0 || len(t.old)*(min(dropped, len(t.now))+1) > mostSeatings {
		return nil
	}
	type choice struct {
		alike  int
		row    []seat
		before *choice
	}
	best, passed := make([]*choice, len(t.now)+1), 0 // by the number of new lines that have a place
	best[0] = &choice{}
	for _, row := range rowsOf(t.old) {
		for n := min(passed, len(t.now)-len(row)); n >= max(0, passed-dropped); n-- {
			if end := n + len(row); best[n] != nil {
				if alike := best[n].alike + countAlike(row, t.now[n:end]); best[end] == nil || alike > best[end].alike {
					best[end] = &choice{alike, row, best[n]}
				}
			}
		}
		passed += len(row)
	}
	var rows [][]seat
	for c := best[len(t.now)]; c != nil; c = c.before {
		rows = append(rows, c.row)
	}
	slices.Reverse(rows)
	return slices.Concat(rows...)
}

// isShifted reports whether a row has words that were only in other columns, unless it is mostly as it was or has just changed their order.
func (t *seating) isShifted(row []seat) bool {
	if old := t.oldRows[row[0].row]; len(old) == len(row) && (isMost(countAlike(old, row), len(row)) || slices.Equal(sortedLines(old), sortedLines(row))) {
		return false
	}
	return slices.ContainsFunc(row, func(x seat) bool {
		columns := t.columnsOf[x.words]
		return columns != nil && !slices.Contains(columns, x.cell.Line)
	})
}

func sortedLines(seats []seat) (words []string) {
	for _, x := range seats {
		words = append(words, x.words)
	}
	slices.Sort(words)
	return words
}

// rowsInDoubt is told whether a patch crossed cells. If none did, each line is in the cell in which it was written.
func (t *seating) rowsInDoubt(crossesCells bool) (inDoubt [][]seat) {
	rows := rowsOf(t.now)
	lostColumns := t.hasLostColumns(rows)
	// Rows at a table's edge that are wholly in doubt are listed anyway.
	isWhollyInDoubt := func(row []seat) bool { return !slices.ContainsFunc(row, func(x seat) bool { return !x.hasDoubt() }) }
	for t.hasStart && len(rows) > 0 && isWhollyInDoubt(rows[0]) {
		rows = rows[1:]
	}
	for t.hasEnd && len(rows) > 0 && isWhollyInDoubt(rows[len(rows)-1]) {
		rows = rows[:len(rows)-1]
	}
	for i, row := range rows {
		old := t.oldRows[row[0].row]
		if row = t.withoutListedEdges(row, i == 0, i == len(rows)-1); len(old) == 0 {
			continue
		}
		cells := cellsOf(row)
		lacksCells := len(cells) < len(cellsOf(old)) && !lostColumns
		if lacksCells || mayBeSeveral(old, row) || crossesCells && (t.isShifted(row) || len(cells) > 1 && slices.ContainsFunc(cells, t.hasGainedAtAnEnd)) {
			inDoubt = append(inDoubt, row)
		}
	}
	return inDoubt
}

// hasLostColumns reports whether all the table's rows are left, and each has the same columns.
func (t *seating) hasLostColumns(rows [][]seat) bool {
	isLikeFirst := func(row []seat) bool {
		return slices.EqualFunc(cellsOf(row), cellsOf(rows[0]), func(a, b []seat) bool { return a[0].cell.Line == b[0].cell.Line })
	}
	return t.hasStart && t.hasEnd && len(rows) == len(t.oldRows) && !slices.ContainsFunc(rows, func(row []seat) bool { return !isLikeFirst(row) })
}

// withoutListedEdges leaves out the new lines at a table's start and end that are listed anyway, since they may belong outside it.
func (t *seating) withoutListedEdges(row []seat, isFirst, isLast bool) []seat {
	isSpare := func(x, next seat) bool { return x.hasDoubt() && x.cell == next.cell }
	for isFirst && t.hasStart && len(row) > 1 && isSpare(row[0], row[1]) {
		row = row[1:]
	}
	for isLast && t.hasEnd && len(row) > 1 && isSpare(row[len(row)-1], row[len(row)-2]) {
		row = row[:len(row)-1]
	}
	return row
}

// hasGainedAtAnEnd reports whether a cell has more lines, of which the first or the last may as well be its neighbour's.
func (t *seating) hasGainedAtAnEnd(cell []seat) bool {
	old := t.oldCells[cell[0].cell]
	return len(cell) > len(old) && (len(old) < 2 || cell[0].words != old[0].words || cell[len(cell)-1].words != old[len(old)-1].words)
}

// mayBeSeveral reports whether a row has gained just the lines of further rows, and could be the first or the last of those.
func mayBeSeveral(old, row []seat) bool {
	width, gained := len(cellsOf(old)), len(row)-len(old)
	if width < 2 || gained <= 0 || gained%width != 0 || countWorded(row) <= countWorded(old) {
		return false
	}
	return countAlike(old, row[:len(old)]) >= len(old)-1 || countAlike(old, row[gained:]) >= len(old)-1
}

func countWorded(seats []seat) (n int) {
	for _, x := range seats {
		if x.words != "" {
			n++
		}
	}
	return n
}
