package docx

import (
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/formats/docx/ooxml"
)

// Word keeps the end of a cell, whatever is accepted or rejected. So no tracked change may reach from one cell into another.

// cellOf is a paragraph's path as far as its innermost cell.
func cellOf(p *structure.Paragraph) []structure.Container {
	path := p.Path()
	for len(path) > 0 && path[len(path)-1].Kind != structure.Cell {
		path = path[:len(path)-1]
	}
	return path
}

// inFirstCell counts the paragraphs that lie in the same cell as the first, or like it in none, before any other.
func inFirstCell(all []structure.Paragraph) int {
	n, cell := 1, cellOf(&all[0])
	for n < len(all) && slices.Equal(cellOf(&all[n]), cell) {
		n++
	}
	return n
}

// fitAllToCells gives the alterations of a new suggestion their parts, and reports whether tracked changes can do what they do.
func fitAllToCells(doc *structure.Document, own []*alteration) bool {
	for i, a := range own {
		from := a.from
		if !a.fitToCells(doc) || a.from < from && i > 0 && a.from < own[i-1].to {
			return false
		}
	}
	return true
}

// fitToCells may move an alteration's start back by one.
func (a *alteration) fitToCells(doc *structure.Document) bool {
	if len(a.ends) == 0 && doc.IndexAt(a.from) == doc.IndexAt(a.to) {
		a.parts = []*alteration{a}
		return true
	}
	if a.splitByCell(doc) {
		return true
	}
	// A cell can gain or lose its last paragraph by the end of the one before.
	all, i := doc.Paragraphs(), doc.IndexAt(a.from)
	if i == 0 || all[i].From < a.from {
		return false
	}
	a.from, a.inserted.Text, a.ends = a.from-1, "\n"+a.inserted.Text, slices.Insert(a.ends, 0, all[i-1].Split())
	return a.splitByCell(doc)
}

func (a *alteration) splitByCell(doc *structure.Document) bool {
	all, first, last := doc.Paragraphs(), doc.IndexAt(a.from), doc.IndexAt(a.to)
	old, new := all[first:last+1], append(slices.Clip(a.ends), all[last])
	if inFirstCell(old) == len(old) && inFirstCell(new) == len(new) {
		a.parts = []*alteration{a}
		return true
	}
	from, lines := a.from, strings.SplitAfter(a.inserted.Text, "\n")
	a.parts = nil
	add := func(to int, words string, ends []structure.Paragraph) {
		if words != doc.Text().Text(from, to) || len(ends) > 0 {
			a.parts = append(a.parts, &alteration{from: from, to: to, inserted: structure.Fragment{Text: words}, ends: ends, by: a.by})
		}
	}
	for len(old) > 0 && len(new) > 0 {
		olds, news := inFirstCell(old), inFirstCell(new)
		was, now, words := &old[olds-1], &new[news-1], strings.Join(lines[:news], "")
		switch isSame := slices.Equal(cellOf(was), cellOf(now)); {
		case isSame && olds == len(old) && news == len(new):
			add(a.to, words, new[:news-1])
			return true
		case isSame && olds < len(old) && news < len(new) && looksAlike(doc, was, now):
			add(was.To, strings.TrimSuffix(words, "\n"), new[:news-1])
			from = was.To + 1
		case from > old[0].From:
			return false
		case len(cellOf(was)) == 0 && olds < len(old): // Whole paragraphs go from above a table,
			add(was.To+1, "", nil)
			from, news = was.To+1, 0
		case len(cellOf(now)) == 0 && news < len(new) && canWriteAbove(doc, from): // or come there.
			add(from, words, new[:news])
			olds = 0
		case wholeRow(all, doc.IndexAt(from), last, now) > 0:
			olds, news = wholeRow(all, doc.IndexAt(from), last, now), 0
			add(old[olds-1].To+1, "", nil)
			from, a.parts[len(a.parts)-1].row = old[olds-1].To+1, rowsOf(was)[0]
		default:
			return false
		}
		old, new, lines = old[olds:], new[news:], lines[news:]
	}
	return false
}

func looksAlike(doc *structure.Document, a, b *structure.Paragraph) bool {
	return maps.Equal(doc.Props(a), doc.Props(b))
}

// canWriteAbove is for the start of a paragraph in a cell. The items that stay before new words would leave the table with them.
func canWriteAbove(doc *structure.Document, at int) bool {
	i := doc.IndexAt(at)
	staysBefore := func(it structure.Item) bool { return it.At == at && it.Props[structure.ItemOpens] == "" }
	return (i == 0 || len(cellOf(&doc.Paragraphs()[i-1])) == 0) && !slices.ContainsFunc(doc.Items(at, at), staysBefore)
}

// rowsOf gives the IDs of those that hold a paragraph, outermost first.
func rowsOf(p *structure.Paragraph) (rows []uint64) {
	for _, c := range p.Path() {
		if c.Kind == structure.Row {
			rows = append(rows, c.ID)
		}
	}
	return rows
}

// wholeRow counts the paragraphs of the row that the first begins. It is 0 unless that ends before the last,
// has no table within or around it, and is not where the new paragraphs go on.
func wholeRow(all []structure.Paragraph, first, last int, new *structure.Paragraph) int {
	row := rowsOf(&all[first])
	isInRow := func(p *structure.Paragraph) bool { return slices.Contains(rowsOf(p), row[0]) }
	if len(row) != 1 || first > 0 && isInRow(&all[first-1]) || isInRow(new) {
		return 0
	}
	for i := first; i <= last; i++ {
		if !isInRow(&all[i]) {
			return i - first
		}
		if len(rowsOf(&all[i])) > 1 {
			break
		}
	}
	return 0
}

// deletedRows gives those that suggestions would delete, by ID.
func deletedRows(alterations []*alteration) map[uint64]*revision {
	rows := map[uint64]*revision{}
	for _, a := range alterations {
		if a.row != 0 {
			rows[a.row] = a.by
		}
	}
	return rows
}

// asDeleted marks a row so, in what comes before its cells.
func (e *exporter) asDeleted(before string, by *revision) string {
	all := elementsOf(ooxml.Parse(before), strings.Fields("tblPrEx trPr *"))
	trPr := elementsOf(all.get("trPr"), rowOrder)
	trPr.set("del", e.withFreshIDs(revisionTags(tracking{deleted: by}, "/>")))
	all.set("trPr", wrapped("trPr", trPr.String()))
	return all.String()
}
