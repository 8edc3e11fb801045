package writing

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// Word keeps the end of a cell, whatever is accepted or rejected. So no tracked change may reach from one cell into another.

// CellOf is a paragraph's path as far as its innermost cell.
func CellOf(p sheet.Paragraph) []grid.Container {
	path := vocab.PathOf(p.Props())
	for len(path) > 0 && path[len(path)-1].Kind != grid.Cell {
		path = path[:len(path)-1]
	}
	return path
}

// inFirstCell counts the paragraphs that lie in the same cell as the first, or like it in none, before any other.
func inFirstCell(all []sheet.Paragraph) int {
	n, cell := 1, CellOf(all[0])
	for n < len(all) && slices.Equal(CellOf(all[n]), cell) {
		n++
	}
	return n
}

// fitToCells gives the parts that are written for a hunk, and reports whether tracked changes can do what it does. It may move its start back by one.
func (d *proposal) fitToCells(h *hunk) (parts []hunk, fits bool) {
	if d.agreed.IndexAt(h.from) == d.agreed.IndexAt(h.to) && !strings.Contains(d.after.Text(h.newFrom, h.newTo), "\n") {
		return []hunk{*h}, true
	}
	if parts, fits = d.splitByCell(*h); fits || h.from == 0 || d.agreed.ParagraphAt(h.from).From < h.from {
		return parts, fits
	}
	// A cell can gain or lose its last paragraph by the end of the one before.
	h.from, h.newFrom = h.from-1, h.newFrom-1
	return d.splitByCell(*h)
}

func (d *proposal) splitByCell(h hunk) (parts []hunk, fits bool) {
	all, first, last := d.agreed.Paragraphs(), d.agreed.IndexAt(h.from), d.agreed.IndexAt(h.to)
	old, new := all[first:last+1], slices.Collect(d.after.Paragraphs(h.newFrom, h.newTo))
	new[len(new)-1].Mark = all[last].Mark // That one's end is no part of this hunk.
	if inFirstCell(old) == len(old) && inFirstCell(new) == len(new) {
		return []hunk{h}, true
	}
	var above sheet.Paragraph // the last that has been passed
	if first > 0 {
		above = all[first-1]
	}
	from, newFrom := h.from, h.newFrom
	add := func(part hunk) {
		part.from, part.newFrom = from, newFrom
		words := d.after.Text(newFrom, part.newTo)
		if words == d.agreed.Sheet.Text(from, part.to) && !strings.Contains(words, "\n") {
			part.from, part.newFrom = part.to, part.newTo
		}
		parts, from, newFrom = append(parts, part), part.to, part.newTo
	}
	for len(old) > 0 && len(new) > 0 {
		olds, news := inFirstCell(old), inFirstCell(new)
		was, now := old[olds-1], new[news-1]
		switch isSame := slices.Equal(CellOf(was), CellOf(now)); {
		case isSame && olds == len(old) && news == len(new):
			add(hunk{to: h.to, newTo: h.newTo})
			return parts, true
		case isSame && olds < len(old) && news < len(new) && samePath(was.Props(), now.Props()):
			part := hunk{to: was.To, newTo: now.To}
			if !looksAlike(was.Props(), now.Props()) {
				part.restyle = &wordfile.Restyle{End: was.To, Props: now.Props(), By: d.by}
			}
			add(part)
			from, newFrom = from+1, newFrom+1
		case from > old[0].From:
			return nil, false
		case len(CellOf(was)) == 0 && olds < len(old): // Whole paragraphs go from above a table,
			add(hunk{to: was.To + 1, newTo: newFrom})
			news = 0
		case len(CellOf(now)) == 0 && news < len(new) && d.canWriteAbove(from): // or come there.
			add(hunk{to: from, newTo: now.To + 1, isAbove: true})
			olds = 0
		case wholeRow(above, old, new) > 0:
			olds, news = wholeRow(above, old, new), 0
			add(hunk{to: old[olds-1].To + 1, newTo: newFrom, row: RowsOf(was)[0]})
		case wholeRow(above, new, old) > 0 && isBetweenRows(above, old[0]):
			olds, news = 0, wholeRow(above, new, old)
			add(hunk{to: from, newTo: new[news-1].To + 1, row: RowsOf(now)[0], isAbove: true})
		default:
			return nil, false
		}
		if olds > 0 {
			above = old[olds-1]
		}
		old, new = old[olds:], new[news:]
	}
	return nil, false
}

// canWriteAbove is for the start of a paragraph in a cell.
func (d *proposal) canWriteAbove(at int) bool {
	return at == 0 || len(CellOf(d.agreed.ParagraphAt(at-1))) == 0
}

// RowsOf gives the IDs of those that hold a paragraph, outermost first.
func RowsOf(p sheet.Paragraph) (rows []uint64) {
	for _, c := range vocab.PathOf(p.Props()) {
		if c.Kind == grid.Row {
			rows = append(rows, c.ID)
		}
	}
	return rows
}

func isBetweenRows(above, below sheet.Paragraph) bool {
	rows := RowsOf(above)
	return len(rows) == 0 || !slices.Contains(RowsOf(below), rows[0])
}

// wholeRow counts the paragraphs of the row that begins one side of a hunk. It is 0 unless that ends before the last,
// has no table within or around it, and is not on the other side too.
func wholeRow(above sheet.Paragraph, side, other []sheet.Paragraph) int {
	row := RowsOf(side[0])
	isInRow := func(p sheet.Paragraph) bool { return slices.Contains(RowsOf(p), row[0]) }
	if len(row) != 1 || isInRow(above) || slices.ContainsFunc(other, isInRow) {
		return 0
	}
	for i, p := range side {
		if !isInRow(p) {
			return i
		}
		if len(RowsOf(p)) > 1 {
			break
		}
	}
	return 0
}

// KeepRowsWhole is for pending paragraphs, which name the cells that they were suggested for. After an edit of the table, that may cut
// an agreed cell or row in two, which rejecting them would not mend. So they go into the cell of the next agreed one.
func KeepRowsWhole(lines []wordfile.Line) {
	above := -1
	for i, l := range lines {
		if !drafts.IsAgreed(l.Mark) {
			continue
		}
		for k := above + 1; above >= 0 && k < i; k++ {
			isCut := func(c grid.Container) bool {
				return (c.Kind == grid.Row || c.Kind == grid.Cell) && slices.Contains(lines[above].Path, c) && !slices.Contains(lines[k].Path, c)
			}
			if pending := &lines[k]; slices.ContainsFunc(l.Path, isCut) {
				pending.Path, pending.Props, pending.IsRehoused = l.Path, pending.Props.With(vocab.PathKey, l.Props.Get(vocab.PathKey)), true
			}
		}
		above = i
	}
}

// KeepEndsOfCells has the pending paragraphs that have come to be the last of a cell come or go by the ends of those before them.
func KeepEndsOfCells(lines []wordfile.Line) {
	for last, l := range lines {
		cell := drafts.WithoutWrappers(l.Path)
		if len(cell) == 0 || last+1 < len(lines) && slices.Contains(lines[last+1].Path, cell[len(cell)-1]) {
			continue
		}
		first := last
		for first > 0 && isTrackedWhole(&lines[first]) && slices.Equal(lines[first-1].Path, l.Path) {
			first--
		}
		for i := first; i < last && lines[i].Mark == (wordfile.Tracking{}); i++ {
			lines[i].Mark, lines[i+1].Mark = lines[i+1].Mark, wordfile.Tracking{}
		}
	}
}

func isTrackedWhole(l *wordfile.Line) bool {
	return l.Mark != (wordfile.Tracking{}) && !slices.ContainsFunc(l.Pieces, func(p wordfile.Piece) bool { return p.IsShown() && !p.Same(l.Mark) })
}

// trackedRows gives those that suggestions would delete or insert, by ID.
func trackedRows(alterations []*Alteration) map[uint64]wordfile.Tracking {
	rows := map[uint64]wordfile.Tracking{}
	for _, a := range alterations {
		if a.row != 0 && a.From < a.To {
			rows[a.row] = wordfile.Tracking{Deleted: a.by}
		} else if a.row != 0 {
			rows[a.row] = wordfile.Tracking{Inserted: a.by}
		}
	}
	return rows
}

// laterTracking is that of a row or a cell which the changes of a negotiation insert or delete whole.
func (e *Exporter) laterTracking(b *grid.Block) wordfile.Tracking {
	isOurs := func(by *wordfile.Revision) bool { return e.turn != nil && by == e.turn.Ours() }
	isLater := e.turn != nil && (b.Kind == grid.Cell || e.Doc.Definition(b.Def)[markup.KeyTracked] == "") // A row may have gained a cell of ours, or lost all that stay.
	goesIf := func(accepts func(*wordfile.Revision) bool) bool {
		return (b.Kind == grid.Row || b.Kind == grid.Cell) && e.HoldsOnly(b, func(t wordfile.Tracking) bool {
			isLater = isLater || t.IsLater()
			return t.Inserted != nil && !accepts(t.Inserted) || t.MovedBy() != nil && !accepts(t.MovedBy()) || t.Deleted != nil && accepts(t.Deleted)
		}) && isLater
	}
	last := b.Last // If some of it stays once all is accepted, so must the whole.
	for i := b.First; i <= b.Last; i++ {
		if mark := e.Lines[i].Mark; drafts.IsProposed(mark) && mark.MovedBy() == nil {
			last = i
		}
	}
	switch t := e.Lines[last].Mark; {
	case !goesIf(isOurs) && !goesIf(func(by *wordfile.Revision) bool { return !isOurs(by) }):
		return wordfile.Tracking{}
	case t.Deleted != nil:
		return wordfile.Tracking{Deleted: t.Deleted}
	default:
		return t
	}
}

// asTrackedCell is asTracked for a cell that comes or goes without its row.
func (e *Exporter) asTrackedCell(before string, t wordfile.Tracking) string {
	all := markup.ElementsOf(ooxml.Parse(before), strings.Fields("tcPr *"))
	tcPr, name := markup.ElementsOf(all.Get("tcPr"), markup.CellOrder), elementFor(t, "cellIns", "cellDel")
	tcPr.Set(name, e.WithFreshIDs("<w:"+name+cmp.Or(t.Deleted, t.Inserted).WithID()+"/>"))
	all.Set("tcPr", markup.Wrapped("tcPr", tcPr.String()))
	return all.String()
}

// asTracked marks a row so, in what comes before its cells.
func (e *Exporter) asTracked(before string, t wordfile.Tracking) string {
	all := markup.ElementsOf(ooxml.Parse(before), strings.Fields("tblPrEx trPr *"))
	trPr := markup.ElementsOf(all.Get("trPr"), markup.RowOrder)
	trPr.Set(elementFor(t, "ins", "del"), e.WithFreshIDs(revisionTags(t, "/>")))
	all.Set("trPr", markup.Wrapped("trPr", trPr.String()))
	return all.String()
}
