package structure

import (
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

func makesPatches(op string) bool {
	return slices.Contains([]string{"insert_row", "insert_column", "delete_row", "delete_column", "delete_table", "merge_cells", "update_references"}, op)
}

func (p *plan) move(d *draft, path []Container) {
	d.set(change{pathKey, encodePath(path), p.stamp})
}

func (p *plan) makeTable(op Operation) error {
	drafts, err := p.covered(op)
	if err != nil {
		return err
	}
	outer := drafts[0].Path()
	liesElsewhere := func(d draft) bool { return !slices.Equal(d.Path(), outer) }
	switch {
	case op.Columns < 1 || op.Columns > grid.MaxColumns || len(drafts)%op.Columns != 0:
		return problem.New(problem.BadRequest, "a table has 1 to %d columns, and as many paragraphs in each row; this range has %d", grid.MaxColumns, len(drafts))
	case slices.ContainsFunc(drafts, liesElsewhere) || len(outer) >= grid.MaxPath:
		return problem.New(problem.OutOfRange, "a table's paragraphs must all lie outside tables, or in one cell that is not too deep")
	case drafts[len(drafts)-1].To == p.drafts[len(p.drafts)-1].To:
		return problem.New(problem.OutOfRange, `a table's last paragraph needs a \n: insert one`)
	}
	p.nextStamp()
	table, row := Container{Kind: Table, ID: p.newID()}, Container{Kind: Row}
	for i := range drafts {
		if i%op.Columns == 0 {
			row.ID = p.newID()
		}
		p.move(&drafts[i], slices.Concat(outer, []Container{table, row, {Kind: Cell, ID: p.newID(), Line: LineOf(i % op.Columns)}}))
	}
	return nil
}

// leaveTable is for new paragraphs, which lie in a cell if they were written just before it, or where it was deleted.
// Those in the middle of a table stay: it was made around them, and would be cut in two. So do those that were parted from its first cell.
func (p *plan) leaveTable(op Operation) error {
	drafts, err := p.covered(op)
	if err != nil {
		return err
	}
	p.nextStamp()
	after, _ := slices.BinarySearch(p.staying, p.draftAt(op.From))
	for i := range drafts {
		path := drafts[i].Path()
		table := slices.IndexFunc(path, func(c Container) bool { return c.Kind == Table })
		if table >= 0 && !((op.Parted || p.staysIn(after-1, path[table])) && p.staysIn(after, path[table])) {
			p.move(&drafts[i], path[:table])
		}
	}
	return nil
}

// enterCell is for restored paragraphs, which lie outside their cell if the paragraph before its table was deleted too.
// It does nothing unless the next paragraph lies in that cell, so that no cell is made in two pieces at the base.
func (p *plan) enterCell(op Operation) error {
	drafts, err := p.covered(op)
	next := p.draftAt(op.From) + len(drafts)
	if err != nil || next == len(p.drafts) {
		return err
	}
	isCell := func(c Container) bool { return c.Kind == Cell && "c"+strconv.FormatUint(c.ID, 36) == op.ID }
	path := p.drafts[next].Path()
	cell := slices.IndexFunc(path, isCell)
	p.nextStamp()
	for i := range drafts {
		if cell >= 0 && !slices.ContainsFunc(drafts[i].Path(), isCell) {
			p.move(&drafts[i], path[:cell+1])
		}
	}
	return nil
}

// findStaying looks at all of a request's operations, since neighbours may leave a table in any order.
func (p *plan) findStaying(operations []Operation) {
	var starts []int // how many more ranges start at each draft than have just ended
	for _, op := range operations {
		if op.Op != "leave_table" {
			continue
		}
		if starts == nil {
			starts = make([]int, len(p.drafts)+1)
		}
		starts[p.draftAt(op.From)]++
		starts[p.draftAt(max(op.From, op.To-1))+1]--
	}
	for i, open := 0, 0; i < len(starts)-1; i++ {
		if open += starts[i]; open == 0 {
			p.staying = append(p.staying, i)
		}
	}
}

// staysIn reports whether there is a kth staying paragraph, and it lies in a table.
func (p *plan) staysIn(k int, table Container) bool {
	isTable := func(c Container) bool { return c.Kind == Table && c.ID == table.ID }
	return 0 <= k && k < len(p.staying) && slices.ContainsFunc(p.drafts[p.staying[k]].Path(), isTable)
}

func (p *plan) placeAt(offset int) (at grid.Place, err error) {
	if offset < 0 || offset > p.text.Len() {
		return at, errBeyond
	}
	i := p.IndexAt(offset)
	return p.treeAround(i, i).PlaceOf(i, offset)
}

func (p *plan) applyAlone(op Operation) error {
	if op.Op == "update_references" {
		return p.updateReferences()
	}
	at, err := p.placeAt(op.At)
	if err != nil {
		return err
	}
	p.nextStamp()
	switch op.Op {
	case "insert_row":
		return p.insertRow(at, op.After)
	case "insert_column":
		return p.insertColumn(at, op.After)
	case "merge_cells":
		return p.mergeCells(at)
	case "delete_row":
		return p.deleteBlocks(at.Row)
	case "delete_column":
		return p.deleteBlocks(at.Column()...)
	}
	return p.deleteBlocks(at.Table)
}

// edge is the offset just before a block, or just after it.
func (p *plan) edge(b *Block, after bool) int {
	if after {
		return p.paragraphs[b.Last].To + 1
	}
	return p.paragraphs[b.First].From
}

func (p *plan) deleteBlocks(blocks ...*Block) error {
	var patches []text.Patch
	deleted := 0
	for _, b := range blocks {
		from, to := p.edge(b, false), min(p.edge(b, true), p.text.Len())
		patches = append(patches, text.Patch{At: from, Delete: to - from})
		p.rememberBlock(b, from-deleted)
		deleted += to - from
	}
	return p.patch(patches)
}

// A newCell is an empty paragraph to insert, which looks like the first of some other cell.
type newCell struct {
	at    int
	model *Block
	path  []Container
}

func (p *plan) insertCells(cells []newCell) error {
	var patches []text.Patch
	for _, c := range cells {
		if k := len(patches) - 1; k >= 0 && patches[k].At == c.at {
			patches[k].Insert += "\n"
		} else {
			patches = append(patches, text.Patch{At: c.at, Insert: "\n"})
		}
	}
	if err := p.patch(patches); err != nil {
		return err
	}
	runs := p.Runs(p.edge(cells[0].model, false), min(p.edge(cells[len(cells)-1].model, true), p.text.Len()))
	for i, c := range cells {
		model := p.paragraphs[c.model.First]
		d := &p.drafts[p.draftAt(c.at+i)]
		d.mark = model.mark.inherited()
		p.nextStamp()
		p.move(d, c.path)
		if k, _ := slices.BinarySearchFunc(runs, model.From, func(r Run, at int) int { return r.To - 1 - at }); k < len(runs) {
			p.paint(d.To, d.To+1, paint{covers: true, Format: runs[k].Format})
		}
	}
	return nil
}

func (p *plan) insertRow(at grid.Place, after bool) error {
	row := Container{Kind: Row, ID: p.newID(), Def: at.Row.Def}
	var cells []newCell
	for _, model := range at.Row.Parts() {
		cell := model.Container
		cell.ID = p.newID()
		cells = append(cells, newCell{p.edge(at.Row, after), model, slices.Concat(at.Outer, []Container{row, cell})})
	}
	return p.insertCells(cells)
}

func (p *plan) insertColumn(at grid.Place, after bool) error {
	column, line, err := at.NewColumn(after, p.newID())
	if err != nil {
		return err
	}
	var cells []newCell
	for _, row := range at.Table.Parts() {
		model, isAfter := grid.Neighbour(row.Parts(), column, after)
		if model == nil { // A cell spans the place, and grows.
			continue
		}
		path := p.paragraphs[model.First].Path()
		path = path[:slices.Index(path, row.Container)+1]
		cell := Container{Kind: Cell, ID: p.newID(), Def: model.Def, Line: line}
		cells = append(cells, newCell{p.edge(model, isAfter), model, append(path, cell)})
	}
	return p.insertCells(cells)
}

func (p *plan) mergeCells(at grid.Place) error {
	cells := at.Row.Parts()
	i := slices.Index(cells, at.Cell)
	if i < 0 || i+1 == len(cells) {
		return problem.New(problem.OutOfRange, "this cell has none to its right")
	}
	if err := p.patch(nil); err != nil {
		return err
	}
	left, right := p.paragraphs[at.Cell.First].Path(), cells[i+1]
	left = left[:slices.Index(left, at.Cell.Container)+1]
	for k := right.First; k <= right.Last; k++ {
		path := p.drafts[k].Path()
		p.move(&p.drafts[k], slices.Concat(left, path[slices.Index(path, right.Container)+1:]))
	}
	return nil
}

// updateReferences replaces the text of each reference that is out of date. Words that replace others stay inside their field.
func (p *plan) updateReferences() error {
	var patches []text.Patch
	end := 0
	r := p.newResolver()
	if r.imported != nil {
		r.imported, p.edit.Pins = nil, append(p.edit.Pins, text.Pin{Kind: kindUpdated})
	}
	written := Props{}
	for _, f := range r.resolveAll(fieldsOf(p.Items(0, p.text.Len()))) {
		if f.Value != "" && f.From >= end && !strings.Contains(f.Value, "\n") {
			patches, end = append(patches, text.Patch{At: f.From, Delete: f.To - f.From, Insert: f.Value}), f.To
			written[strconv.Itoa(f.End)] = Fingerprint(f.Value)
		} else if f.targetKey != "" && !f.Edited {
			written[strconv.Itoa(f.End)] = Fingerprint(p.text.Text(f.From, f.To))
		}
	}
	if len(patches) > 0 {
		p.recordWritten(written)
	}
	return p.patch(patches)
}

// recordWritten says which words are not a person's. It takes the place of the earlier records.
func (p *plan) recordWritten(written Props) {
	for pin := range p.text.Pins(0, 0, text.KindsOf(kindUpdated)) {
		if data := fields(pin.Data); data != "" {
			written = data.props().With(written)
			p.edit.Unpins = append(p.edit.Unpins, text.Unpin{ID: pin.ID})
		}
	}
	var data wire.Writer
	writeProps(&data, written)
	p.edit.Pins = append(p.edit.Pins, text.Pin{Kind: kindUpdated, Data: string(data)})
}
