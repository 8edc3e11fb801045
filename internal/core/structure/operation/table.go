package operation

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/problem"
)

func (p *planner) newContainerID() uint64 { return rewrite.NewContainerID(p.Plan) }

func (p *planner) move(line sheet.Paragraph, path []grid.Container) {
	p.SetProperty(line.From, vocab.PathKey, vocab.EncodePath(path))
}

func (p *planner) makeTable(op Operation) error {
	lines, err := p.covered(op.From, op.To)
	if err != nil {
		return err
	}
	outer := vocab.PathOf(lines[0].Props())
	liesElsewhere := func(line sheet.Paragraph) bool { return !slices.Equal(vocab.PathOf(line.Props()), outer) }
	switch {
	case op.Columns < 1 || op.Columns > grid.MaxColumns || len(lines)%op.Columns != 0:
		return problem.New(problem.BadRequest, "a table has 1 to %d columns, and as many paragraphs in each row; this range has %d", grid.MaxColumns, len(lines))
	case slices.ContainsFunc(lines, liesElsewhere) || len(outer) >= grid.MaxPath:
		return problem.New(problem.OutOfRange, "a table's paragraphs must all lie outside tables, or in one cell that is not too deep")
	case lines[len(lines)-1].To == p.Len():
		return problem.New(problem.OutOfRange, `a table's last paragraph needs a \n: insert one`)
	}
	table, row := grid.Container{Kind: grid.Table, ID: p.newContainerID()}, grid.Container{Kind: grid.Row}
	for i, line := range lines {
		if i%op.Columns == 0 {
			row.ID = p.newContainerID()
		}
		cell := grid.Container{Kind: grid.Cell, ID: p.newContainerID(), Line: grid.LineOf(i % op.Columns)}
		path := slices.Concat(outer, []grid.Container{table, row, cell})
		p.SpreadProperty(line.From, vocab.PathKey, vocab.EncodePath(path)) // Another may split it meanwhile.
	}
	return nil
}

func (p *planner) changeTable(op Operation) error {
	if op.At < 0 || op.At > p.Len() {
		return errBeyond
	}
	i := p.base.IndexAt(op.At)
	at, err := p.base.TreeAround(i, i).PlaceOf(i, op.At)
	if err != nil {
		return err
	}
	switch op.Op {
	case "insert_row":
		return p.insertRow(at, op.After)
	case "insert_column":
		return p.insertColumn(at, op.After)
	case "merge_cells":
		return p.mergeCells(at)
	case "delete_row":
		p.passSpansDown(at)
		p.deleteBlocks(at.Row)
	case "delete_column":
		p.deleteBlocks(at.Column()...)
	default:
		p.deleteBlocks(at.Table)
	}
	return nil
}

func (p *planner) deleteBlocks(blocks ...*grid.Block) {
	var patches []Patch
	for _, b := range slices.Backward(blocks) {
		from, to := p.base.Extent(b)
		for _, o := range p.Objects(from, to) {
			if o.Char() >= from && (o.Char() < to || p.base.Paragraphs()[b.Last].To == to) {
				p.SetPlace(o.ID, sheet.Place{State: sheet.Gone})
			}
		}
		if last := p.base.Paragraphs()[b.Last]; last.To == p.Base().Len() { // An edit has left the text's end in this cell.
			p.move(last, nil)
		}
		p.Replace(from, to, sheet.Slice{})
		patches = append(patches, Patch{At: from, Delete: to - from})
	}
	p.releaseRanges(patches)
}

// A newCell is an empty paragraph to insert beside a block. It looks like the first of some other cell.
type newCell struct {
	beside  *grid.Block
	isAfter bool
	model   *grid.Block
	path    []grid.Container
}

func (p *planner) insertCells(cells []newCell) error {
	if err := p.spend(len(cells), 0); err != nil {
		return err
	}
	all := p.base.Paragraphs()
	for i, c := range cells {
		model, last := all[c.model.First], all[c.beside.Last]
		mark := p.copyOf(model.WithProps(model.Props().With(vocab.PathKey, vocab.EncodePath(c.path))))
		look := vocab.Formatting(p.Base().LookAt(model.From))
		at := all[c.beside.First].From + i
		if c.isAfter {
			at = last.To + 1 + i
		}
		if at > p.Len() { // An edit has left the text's end in that cell, so its paragraph gets the \n, and the new one the end.
			p.Append(sheet.Words("\n", p.lineAt(p.Len()).On(look)))
			p.SetMark(p.Len(), mark)
		} else {
			p.Replace(at, at, sheet.Words("\n", mark.On(look)))
		}
	}
	return nil
}

func (p *planner) insertRow(at grid.Place, after bool) error {
	row := grid.Container{Kind: grid.Row, ID: p.newContainerID(), Def: at.Row.Def}
	var cells []newCell
	for _, model := range at.Row.Parts() {
		cell := model.Container
		cell.ID = p.newContainerID()
		if after && at.CoveredBelow(model) != nil || !after && model.Covered {
			cell = rewrite.InSpan(p.Plan, p.base, cell, "true")
		}
		cells = append(cells, newCell{at.Row, after, model, slices.Concat(at.Outer, []grid.Container{row, cell})})
	}
	return p.insertCells(cells)
}

// passSpansDown has the spans that begin in a row begin in the next. They would otherwise join the cells above once the row had gone.
func (p *planner) passSpansDown(at grid.Place) {
	for _, top := range at.Row.Parts() {
		if below := at.CoveredBelow(top); below != nil && !top.Covered {
			rewrite.BeginSpan(p.Plan, p.base, below)
		}
	}
}

// pathTo is that of a block's first paragraph, down to a container.
func (p *planner) pathTo(b *grid.Block, holder grid.Container) []grid.Container {
	path := vocab.PathOf(p.base.Paragraphs()[b.First].Props())
	return path[:slices.Index(path, holder)+1]
}

func (p *planner) insertColumn(at grid.Place, after bool) error {
	column, line, err := at.NewColumn(after, p.newContainerID())
	if err != nil {
		return err
	}
	var cells []newCell
	for _, row := range at.Table.Parts() {
		if model, isAfter := grid.Neighbour(row.Parts(), column, after); model != nil { // Otherwise a cell spans the place, and grows.
			cell := grid.Container{Kind: grid.Cell, ID: p.newContainerID(), Def: model.Def, Line: line}
			cells = append(cells, newCell{model, isAfter, model, append(p.pathTo(model, row.Container), cell)})
		}
	}
	return p.insertCells(cells)
}

func (p *planner) mergeCells(at grid.Place) error {
	cells := at.Row.Parts()
	i := slices.Index(cells, at.Cell)
	if i < 0 || i+1 == len(cells) {
		return problem.New(problem.OutOfRange, "this cell has none to its right")
	}
	left, right := p.pathTo(at.Cell, at.Cell.Container), cells[i+1]
	if err := p.spend(right.Last+1-right.First, 0); err != nil {
		return err
	}
	for _, line := range p.base.Paragraphs()[right.First : right.Last+1] {
		path := vocab.PathOf(line.Props())
		p.move(line, slices.Concat(left, path[slices.Index(path, right.Container)+1:]))
	}
	return nil
}
