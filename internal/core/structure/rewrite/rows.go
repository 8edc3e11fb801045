package rewrite

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// The law of tables: after a plain edit, each line is under the headings that its writer meant, or its row is listed to check.
// Cells often read alike, so words alone cannot place a line. This file reads the rows that an edit touches, and seating.go judges them.

// A seat is a line of a table.
type seat struct {
	sheet.Paragraph
	words            string
	table, row, cell grid.Container // the innermost
}

func (x seat) hasDoubt() bool { return x.Props().Get(vocab.DoubtKey) != "" }

// A band is some neighbouring lines that patches touch, widened to whole rows.
type band struct {
	from, to       int // in the old text, up to the last line's end
	shift, growth  int // by the patches before the band, and by its own
	old            []seat
	before, behind sheet.Mark // of the lines on either side
	crossesCells   bool       // some patch deletes the end of a cell, and more than that cell
}

// readBands comes before the patches are made. It reads nothing more for a patch outside tables, or for typing and Enter within a cell.
func readBands(s *sheet.Sheet, patches []text.Patch) (bands []band) {
	for _, patch := range patches {
		last := len(bands) - 1
		if mayReshape, crossesCells := reachOf(s, patch); mayReshape {
			if last < 0 || patch.At > bands[last].to {
				if from := rowStart(s, patch.At); last < 0 || from > bands[last].to+1 {
					bands, last = append(bands, band{from: from, to: none}), last+1
				}
			}
			if end := patch.At + patch.Delete; end > bands[last].to {
				bands[last].to = rowEnd(s, end)
			}
			bands[last].crossesCells = bands[last].crossesCells || crossesCells
		}
	}
	shift := 0
	for i := range bands {
		b := &bands[i]
		b.shift = shift
		for ; len(patches) > 0 && patches[0].At <= b.to; patches = patches[1:] {
			growth := utf8.RuneCountInString(patches[0].Insert) - patches[0].Delete
			if shift += growth; patches[0].At < b.from {
				b.shift += growth
			} else {
				b.growth += growth
			}
		}
		b.old, b.before, b.behind = seatsIn(s, b.from, b.to), markAt(s, b.from-1), markAt(s, b.to+1)
	}
	return bands
}

// reachOf reports whether a patch could add or remove a cell of a table, and whether it touches several cells.
func reachOf(s *sheet.Sheet, patch text.Patch) (mayReshape, crossesCells bool) {
	end := patch.At + patch.Delete
	first, isOfTable, deletesEnd := s.ParagraphAt(patch.At), false, false
	for line := range s.Paragraphs(patch.At, end) {
		isUntouched := line.From == end && line.From > patch.At && (patch.Insert == "" && first.From == patch.At || strings.HasSuffix(patch.Insert, "\n"))
		if !isUntouched {
			isOfTable = isOfTable || pathOf(line.Mark) != "" && isInTable(line.Mark)
			deletesEnd, crossesCells = deletesEnd || line.To < end, crossesCells || pathOf(line.Mark) != pathOf(first.Mark)
		}
	}
	return isOfTable && (deletesEnd || strings.Count(patch.Insert, "\n") > 1), crossesCells
}

func rowStart(s *sheet.Sheet, offset int) int {
	line := s.ParagraphAt(offset)
	for isInOne(grid.Row, line.Mark, markAt(s, line.From-1)) {
		line = s.ParagraphAt(line.From - 1)
	}
	return line.From
}

func rowEnd(s *sheet.Sheet, offset int) int {
	line := s.ParagraphAt(offset)
	for isInOne(grid.Row, line.Mark, markAt(s, line.To+1)) {
		line = s.ParagraphAt(line.To + 1)
	}
	return line.To
}

// markAt is that of the line with an offset. There is none outside the text.
func markAt(s *sheet.Sheet, offset int) sheet.Mark {
	if offset < 0 || offset > s.Len() {
		return ""
	}
	return s.ParagraphAt(offset).Mark
}

// seatsIn leaves out the lines that are in no table.
func seatsIn(s *sheet.Sheet, from, to int) (seats []seat) {
	for line := range s.Paragraphs(from, to) {
		if x := seatOf(line); x.cell.Kind == grid.Cell {
			x.words = s.Text(line.From, line.To)
			seats = append(seats, x)
		}
	}
	return seats
}

func seatOf(line sheet.Paragraph) seat {
	x := seat{Paragraph: line}
	for _, c := range vocab.PathOf(line.Props()) {
		switch c.Kind {
		case grid.Table:
			x.table = c
		case grid.Row:
			x.row = c
		case grid.Cell:
			x.cell = c
		}
	}
	return x
}

// mendRows follows the patches, and the rule for lines.
func mendRows(p *sheet.Plan, bands []band) {
	hasSpans := false
	for _, b := range bands {
		from, to := b.from+b.shift, b.to+b.shift+b.growth
		old, _ := byTable(b.old)
		now, tables := byTable(seatsIn(p.Sheet, from, to))
		for _, table := range tables {
			holds := func(mark sheet.Mark) bool { return slices.Contains(vocab.PathOf(mark.Props()), table) }
			t := newSeating(old[table], now[table], !holds(b.before), !holds(b.behind))
			if b.crossesCells {
				t.seatByRows(p)
			}
			for _, row := range t.rowsInDoubt(b.crossesCells) {
				listRow(p, row)
			}
		}
		hasSpans = hasSpans || HasSpans(p, from, to)
	}
	if hasSpans {
		PartSpans(p)
	}
}

func byTable(seats []seat) (of map[grid.Container][]seat, inOrder []grid.Container) {
	of = map[grid.Container][]seat{}
	for _, x := range seats {
		if of[x.table] == nil {
			inOrder = append(inOrder, x.table)
		}
		of[x.table] = append(of[x.table], x)
	}
	return of, inOrder
}

// listRow spares the lines that have a doubt already, which lists the references to them, unless all have.
func listRow(p *sheet.Plan, row []seat) {
	sure := slices.DeleteFunc(slices.Clone(row), seat.hasDoubt)
	if len(sure) == 0 {
		sure = row[:1]
	}
	for _, x := range sure {
		p.SetProperty(x.From, vocab.DoubtKey, vocab.InRow+p.Edit())
	}
}
