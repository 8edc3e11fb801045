// Package grid works out tables from their paragraphs, each of which names the containers that hold it.
// Whatever those name, the result is a valid table.
package grid

import (
	"math"
	"slices"
	"strconv"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
)

// ContainerKind says what holds a paragraph.
type ContainerKind int

const (
	Table ContainerKind = iota + 1
	Row
	Cell
	// BlockWrapper is anything else, such as a content control. It may lie between any of the others.
	BlockWrapper
)

// The properties of containers' definitions that this package reads. Columns are those of the import, counted from 0.
const (
	TableWidths  = "widths"  // in twentieths of a point, with spaces between
	TableLines   = "lines"   // the columns in which no cell started, likewise
	TableBorders = "borders" // "true" or absent
	RowStart     = "start"   // the first column, if the row leaves some empty before it
	RowEnd       = "end"     // the column after the last, if it leaves some empty after
	CellShade    = "shade"
	CellMerged   = "merged" // "true" if it continues the cell above
	CellID       = "cell"   // that of the one new cell which is in a span of rows as this says. Any other is only modelled on it
	CellInColumn = "column" // the Name of the one new cell that was suggested for a column which its table had
)

// Container is one step of a paragraph's path.
type Container struct {
	Kind ContainerKind
	ID   uint64
	Def  property.Def
	// Line orders a table's columns: a cell starts at its line, and reaches to that of the next cell in its row.
	Line uint64
}

const (
	lineStep = 1 << 40
	// FirstNewID is the least that an edit may give a container.
	FirstNewID = 1 << 32
)

// LineOf is the line at which one of an imported table's columns starts.
func LineOf(column int) uint64 { return uint64(column+1) * lineStep }

// IsNew reports whether the container was made by an edit. Its Def, if any, is then that of the one it was modelled on.
func (c Container) IsNew() bool { return c.ID >= FirstNewID }

// Name is its ID, as a definition has that.
func (c Container) Name() string { return strconv.FormatUint(c.ID, 10) }

// ColumnOf gives the ID of the table and the line of the cell that ends a path.
func ColumnOf(path []Container) (column [2]uint64) {
	for _, c := range path {
		if column[1] = c.Line; c.Kind == Table {
			column[0] = c.ID
		}
	}
	return column
}

// Block is a container with what it holds.
type Block struct {
	Container
	First, Last int      // the indexes of its paragraphs
	Children    []*Block // the containers directly within it. Its other paragraphs lie directly in it

	// For a table:
	Widths     []int // of its columns, in twentieths of a point
	Reshaped   bool  // its columns are not those of the import
	lines      []uint64
	hasBorders bool

	// For a cell, and the first two for a row:
	Column, Span int
	RowSpan      int
	Covered      bool // by a cell above
	Unmerged     bool // the file had it covered, but it has words, which that would hide
	shade        string
}

// Tree arranges some paragraphs, which must not begin or end within a table, in their containers.
// It asks whether a paragraph has words only of those in cells that the file had covered.
func Tree(first, last int, pathOf func(paragraph int) []Container, hasWords func(paragraph int) bool, defs func(property.Def) property.Props) *Block {
	root := &Block{First: first, Last: last}
	open := []*Block{root}
	var tables []*Block
	for i := first; i <= last; i++ {
		path := pathOf(i)
		shared := 0
		for shared < len(path) && shared+1 < len(open) && open[shared+1].Container == path[shared] {
			shared++
		}
		open = open[:shared+1]
		for _, c := range path[shared:] {
			b, parent := &Block{Container: c, First: i}, open[len(open)-1]
			parent.Children = append(parent.Children, b)
			open = append(open, b)
			if c.Kind == Table {
				tables = append(tables, b)
			}
		}
		for _, b := range open[1:] {
			b.Last = i
			b.Unmerged = b.Unmerged || b.Kind == Cell && defs(b.Def)[CellMerged] != "" && hasWords(i)
		}
	}
	for _, table := range tables {
		definitions(defs).layOut(table)
	}
	return root
}

// Parts returns a table's rows or a row's cells, through any wrappers.
func (b *Block) Parts() (parts []*Block) {
	for _, child := range b.Children {
		if child.Kind == BlockWrapper {
			parts = append(parts, child.Parts()...)
		} else {
			parts = append(parts, child)
		}
	}
	return parts
}

// Holding returns the blocks within b that hold a paragraph, outermost first.
func (b *Block) Holding(paragraph int) (path []*Block) {
	for {
		i, _ := slices.BinarySearchFunc(b.Children, paragraph, func(c *Block, p int) int { return c.Last - p })
		if i == len(b.Children) || b.Children[i].First > paragraph {
			return path
		}
		b = b.Children[i]
		path = append(path, b)
	}
}

// layOut works out a table's grid. Whatever lines its cells name, they come to lie side by side.
func (defs definitions) layOut(table *Block) {
	rows := table.Parts()
	rowLines := make([][]uint64, len(rows))
	for _, column := range property.Numbers(defs(table.Def)[TableLines]) {
		table.lines = append(table.lines, LineOf(column))
	}
	for i, row := range rows {
		rowLines[i] = linesOf(row.Parts())
		table.lines = append(table.lines, rowLines[i]...)
	}
	slices.Sort(table.lines)
	table.lines = slices.Compact(table.lines)
	defs.measure(table)
	table.hasBorders = table.Def == 0 || defs(table.Def)[TableBorders] != ""

	above := map[int]*Block{} // by column, the cells that reach down to the row before
	for i, row := range rows {
		defs.place(row, table, rowLines[i])
		reaching := map[int]*Block{}
		for _, cell := range row.Parts() {
			top := above[cell.Column]
			cell.shade = defs(cell.Def)[CellShade]
			cell.Covered = !cell.Unmerged && top != nil && top.Span == cell.Span && defs.isFromFile(top) && defs.isFromFile(cell) && defs(cell.Def)[CellMerged] != ""
			if !cell.Covered {
				top = cell
			}
			top.RowSpan++
			reaching[cell.Column] = top
		}
		above = reaching
	}
}

func (defs definitions) isFromFile(cell *Block) bool {
	return !cell.IsNew() || defs(cell.Def)[CellID] == cell.Name()
}

// linesOf gives a row's cells lines that rise, even if concurrent edits have left them in another order.
func linesOf(cells []*Block) []uint64 {
	lines := make([]uint64, len(cells))
	for i, cell := range cells {
		lines[i] = cell.Line
	}
	slices.Sort(lines)
	for i := 1; i < len(lines); i++ {
		lines[i] = max(lines[i], lines[i-1]+1)
	}
	return lines
}

func (table *Block) columnOf(line uint64) int {
	column, _ := slices.BinarySearch(table.lines, line)
	return column
}

func (defs definitions) place(row, table *Block, lines []uint64) {
	if len(lines) == 0 {
		return
	}
	props := defs(row.Def)
	start, end := 0, len(table.lines)
	if props[RowStart] != "" {
		start = table.columnOf(min(lines[0], LineOf(props.Number(RowStart))))
	}
	if props[RowEnd] != "" {
		end = table.columnOf(max(lines[len(lines)-1]+1, LineOf(props.Number(RowEnd))))
	}
	row.Column, row.Span = start, end-start
	for i, cell := range row.Parts() {
		next := end
		if i+1 < len(lines) {
			next = table.columnOf(lines[i+1])
		}
		cell.Column, cell.Span, start = start, next-start, next
	}
}

// pageWidth is the width of a new table: six and a half inches.
const pageWidth = 9360

// measure keeps a table as wide as it was, and its imported columns in proportion.
func (defs definitions) measure(table *Block) {
	imported := property.Numbers(defs(table.Def)[TableWidths])
	total := 0
	for _, width := range imported {
		total += width
	}
	if total <= 0 {
		total = pageWidth
	}
	table.Reshaped = len(imported) != len(table.lines)
	sum := 0
	for i, line := range table.lines {
		width := total / max(1, len(imported))
		if column := int(line/lineStep) - 1; line%lineStep == 0 && column >= 0 && column < len(imported) && imported[column] > 0 {
			width = imported[column]
		}
		table.Widths, sum = append(table.Widths, width), sum+width
		table.Reshaped = table.Reshaped || line != LineOf(i)
	}
	for i, width := range table.Widths {
		table.Widths[i] = int(math.Round(float64(width) * float64(total) / float64(max(1, sum))))
	}
}

type definitions func(property.Def) property.Props
