package operation

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/problem"
)

// These settle the items of read.LinesToCheck.

// settleLines takes the doubt from an item's paragraphs, and returns them.
func (p *planner) settleLines(it read.Item) ([]sheet.Paragraph, error) {
	d := p.current()
	lines := d.Paragraphs()[d.IndexAt(*it.At) : d.IndexAt(it.To)+1]
	if err := p.spend(len(lines), it.To-*it.At); err != nil {
		return nil, err
	}
	for _, line := range lines {
		if it.Reason != read.Torn {
			p.SetProperty(line.From, vocab.DoubtKey, "")
		}
	}
	return lines, nil
}

// confirmLines leaves them where they are. If they have torn a table, its later part becomes a table of its own.
func (p *planner) confirmLines(it read.Item) error {
	if _, err := p.settleLines(it); err != nil || it.Reason != read.Torn {
		return err
	}
	d := p.current()
	next := d.IndexAt(it.To) + 1
	holders := d.TreeAround(next, next).Holding(next)
	depth := slices.IndexFunc(holders, func(b *grid.Block) bool { return b.First == next })
	lines, id := d.Paragraphs()[next:holders[depth].Last+1], p.newContainerID()
	if err := p.spend(len(lines), 0); err != nil {
		return err
	}
	for _, line := range lines {
		path := vocab.PathOf(line.Props())
		path[depth].ID = id
		p.move(line, path)
	}
	return nil
}

// placeLines has them lie where their neighbour on the side of At does: in its cell, or outside the table. From and To may choose only some.
func (p *planner) placeLines(it read.Item, op Operation) error {
	if it.Kind == read.Clause {
		return problem.New(problem.OutOfRange, "%.40q is some new paragraphs: give them the styles that they should have, and confirm them", it.ID)
	}
	if it.Reason == read.InRow {
		return problem.New(problem.OutOfRange, "%.40q is a table's row: put its words in the right cells, and confirm it", it.ID)
	}
	neighbour := it.To + 1
	if op.At <= *it.At {
		neighbour = *it.At - 1
	}
	var path []grid.Container
	if 0 <= neighbour && neighbour <= p.Len() {
		path = vocab.PathOf(p.lineAt(neighbour).Props())
	}
	lines, err := p.settleLines(it)
	for _, line := range lines {
		if op.From == op.To || op.From <= line.To && line.From < op.To {
			p.move(line, path)
		}
	}
	return err
}
