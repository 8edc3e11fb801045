package read

import (
	"slices"
	"strconv"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
)

// Table is the Kind of some paragraphs that may be on the wrong side of a table's edge.
const Table = "table"

func (d *Document) tablesToCheck() (items []Item) {
	all := d.Paragraphs()
	add := func(lines []sheet.Paragraph, reason Reason, edit string) {
		from, to := lines[0].From, lines[len(lines)-1].To
		items = append(items, d.itemOn(from, to, Item{ID: "T" + strconv.Itoa(from), Kind: Table, Reason: reason, Edit: edit}))
	}
	var visit func(holder *grid.Block)
	visit = func(holder *grid.Block) {
		for i, b := range holder.Children {
			if visit(b); b.Kind != grid.Table {
				continue
			}
			if i > 0 && holder.Children[i-1].Container == b.Container {
				add(all[holder.Children[i-1].Last+1:b.First], Torn, "")
			}
			for _, lines := range d.edgesInDoubt(b) {
				if slices.ContainsFunc(lines, func(p sheet.Paragraph) bool { return p.From < p.To }) {
					add(lines, InCell, doubtOfLine(lines[0]))
				}
			}
		}
	}
	visit(d.TreeAround(0, len(all)-1))
	return items
}

// edgesInDoubt returns the paragraphs at a table's start, and those at its end, that a plain edit may have meant to stand outside it.
// A row that has a paragraph which is not in doubt needs one for each of its cells.
func (d *Document) edgesInDoubt(table *grid.Block) [2][]sheet.Paragraph {
	all := d.Paragraphs()
	first, last := table.Last+1, table.First-1 // of those that the table needs
	for _, row := range table.Parts() {
		cells := row.Parts()
		for i := row.First; i <= row.Last && len(cells) > 0; i++ {
			if doubtOfLine(all[i]) == "" {
				first, last = min(first, i, cells[0].Last), max(last, i, cells[len(cells)-1].First)
			}
		}
	}
	return [2][]sheet.Paragraph{all[table.First:first], all[max(first, last+1) : table.Last+1]}
}
