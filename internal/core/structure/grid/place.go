package grid

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	// MaxColumns is Word's limit.
	MaxColumns = 63
	// MaxPath is in containers: eight tables within each other.
	MaxPath = 24
)

// Place is the innermost cell that holds a paragraph.
type Place struct {
	Table, Row, Cell *Block
	Outer            []Container // down to the table itself
}

// PlaceOf finds that of a paragraph within b. The offset is the one by which a client named it.
func (b *Block) PlaceOf(paragraph, offset int) (at Place, err error) {
	var path []Container
	for _, holder := range b.Holding(paragraph) {
		path = append(path, holder.Container)
		switch holder.Kind {
		case Table:
			at.Table, at.Outer = holder, slices.Clone(path)
		case Row:
			at.Row = holder
		case Cell:
			at.Cell = holder
		}
	}
	if at.Table == nil || at.Row == nil || at.Cell == nil {
		return at, problem.New(problem.OutOfRange, "offset %d is not in a table at base: read the structure again", offset)
	}
	return at, nil
}

// NewColumn returns the index and the line of a column before this cell, or after it.
// Columns that are inserted at one place concurrently get different lines, if the random numbers differ.
func (at Place) NewColumn(after bool, random uint64) (column int, line uint64, err error) {
	column, lines := at.Cell.Column, at.Table.lines
	if after {
		column += at.Cell.Span
	}
	low, high := uint64(0), lines[len(lines)-1]+lineStep
	if column > 0 {
		low = lines[column-1]
	}
	if column < len(lines) {
		high = lines[column]
	}
	if len(lines) >= MaxColumns || high-low < 4 {
		return 0, 0, problem.New(problem.OutOfRange, "this table has no room for another column there")
	}
	return column, low + (high-low)/4 + random%((high-low)/2), nil
}

// Column returns the cells that lie wholly within the columns of this one.
func (at Place) Column() (cells []*Block) {
	for _, row := range at.Table.Parts() {
		for _, cell := range row.Parts() {
			if at.Cell.Column <= cell.Column && cell.Column+cell.Span <= at.Cell.Column+at.Cell.Span {
				cells = append(cells, cell)
			}
		}
	}
	return cells
}

// Neighbour finds a cell that ends or starts at a column, by preference as after says, and reports whether it ends there.
func Neighbour(cells []*Block, column int, after bool) (found *Block, ends bool) {
	for _, cell := range cells {
		if cell.Column+cell.Span == column {
			found, ends = cell, true
		}
		if cell.Column == column && (found == nil || !after) {
			return cell, false
		}
	}
	return found, ends
}

// CoveredBelow gives the cell of the next row that goes on with one of this row, or nil.
func (at Place) CoveredBelow(cell *Block) *Block {
	rows := at.Table.Parts()
	if next := slices.Index(rows, at.Row) + 1; next < len(rows) {
		for _, below := range rows[next].Parts() {
			if below.Column == cell.Column && below.Covered {
				return below
			}
		}
	}
	return nil
}
