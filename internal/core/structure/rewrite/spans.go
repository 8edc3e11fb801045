package rewrite

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// A cell of a span of rows says only that it continues the cell above. So it would join whichever cell an edit leaves there.

// NewContainerID returns one that nothing has had.
func NewContainerID(p *sheet.Plan) uint64 {
	return xxhash.Sum64String(string(p.NewID()))>>8 | grid.FirstNewID
}

// InSpan has a new cell begin a span of rows, or else go on with one if isMerged is "true".
func InSpan(p *sheet.Plan, d *read.Document, cell grid.Container, isMerged string) grid.Container {
	builder := vocab.NewBuilder(p, vocab.File(p.NewID()))
	cell.Def = builder.Define(d.Definition(cell.Def).With(property.Props{grid.CellMerged: isMerged, grid.CellID: cell.Name()}))
	builder.Mark(0, 0, []grid.Container{cell}) // That records the definition's use.
	return cell
}

// BeginSpan parts a covered cell from the one above. The document has the plan's offsets.
func BeginSpan(p *sheet.Plan, d *read.Document, covered *grid.Block) {
	cell := covered.Container
	cell.ID = NewContainerID(p)
	cell = InSpan(p, d, cell, "")
	for _, line := range d.Paragraphs()[covered.First : covered.Last+1] {
		path := vocab.PathOf(line.Props())
		path[slices.Index(path, covered.Container)] = cell
		p.SetProperty(line.From, vocab.PathKey, vocab.EncodePath(path))
	}
}

// HasSpans reports whether a cell continues the one above, from one offset to the end of the row of another.
func HasSpans(p *sheet.Plan, from, to int) bool {
	d := read.Open(p.Base())
	for line := range p.Paragraphs(from, rowEnd(p.Sheet, to)) {
		if slices.ContainsFunc(vocab.PathOf(line.Props()), func(c grid.Container) bool { return c.Kind == grid.Cell && d.Definition(c.Def)[grid.CellMerged] != "" }) {
			return true
		}
	}
	return false
}

// PartSpans lets no cell join another span than it had, and lists each row that has lost the top of its span. It goes through the whole document.
func PartSpans(p *sheet.Plan) {
	was := map[grid.Container]grid.Container{}
	eachCell(read.Open(p.Base()), func(_, cell, top *grid.Block) { was[cell.Container] = top.Container })
	d, above := read.Open(p.Sheet), map[*grid.Block]grid.Container{} // by top, the old span of the last cell under it
	eachCell(d, func(row, cell, top *grid.Block) {
		span, isOld := was[cell.Container]
		if !isOld {
			above[top] = top.Container
			return
		}
		joinsAnother := cell.Covered && above[top] != span
		if above[top] = span; joinsAnother {
			BeginSpan(p, d, cell)
		}
		if span != cell.Container && (joinsAnother || !cell.Covered && !cell.Unmerged) {
			listRow(p, seatsIn(p.Sheet, d.Paragraphs()[row.First].From, d.Paragraphs()[row.Last].To))
		}
	})
}

// eachCell visits every table's cells in order, each with the cell that begins its span.
func eachCell(d *read.Document, visit func(row, cell, top *grid.Block)) {
	var within func(b *grid.Block)
	within = func(b *grid.Block) {
		if b.Kind == grid.Table {
			tops := map[int]*grid.Block{}
			for _, row := range b.Parts() {
				for _, cell := range row.Parts() {
					if !cell.Covered {
						tops[cell.Column] = cell
					}
					visit(row, cell, tops[cell.Column])
				}
			}
		}
		for _, child := range b.Children {
			within(child)
		}
	}
	within(d.TreeAround(0, len(d.Paragraphs())-1))
}
