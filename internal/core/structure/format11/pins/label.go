package pins

import (
	"strconv"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
)

// allLabels has one for each paragraph.
func (d *Document) allLabels() []numbering.Label {
	if d.labels != nil {
		return d.labels
	}
	type use struct {
		list  *List
		level int
	}
	all := d.Paragraphs()
	d.labels = make([]numbering.Label, len(all))
	counters, byDef := numbering.Counters{}, map[Def]use{}
	for i := range all {
		p := &all[i]
		u, known := byDef[p.mark.def]
		if !known || len(p.mark.changes) > 0 {
			level, _ := strconv.Atoi(d.effective(p, "level"))
			u = use{d.list(d.effective(p, "list")), level}
		}
		if len(p.mark.changes) == 0 && !known {
			byDef[p.mark.def] = u
		}
		list, level := u.list, u.level
		if list == nil || i == len(all)-1 && d.IsHidden(p) || d.isBreak(p) {
			continue
		}
		d.labels[i] = counters.Next(list, level)
	}
	return d.labels
}

// isBreak reports whether a paragraph is one of the Catalog's Breaks, and still empty.
func (d *Document) isBreak(p *Paragraph) bool {
	return p.From == p.To && d.defs.get(contents)[breakPrefix+strconv.Itoa(p.Source())] != ""
}

// IsHidden reports whether a paragraph is the empty line after the text's last \n, and nobody has given it properties.
func (d *Document) IsHidden(p *Paragraph) bool { return p.From == d.text.Len() && !p.marked }

// Label is the computed number or bullet of the paragraph that holds an offset, or "".
func (d *Document) Label(offset int) string { return d.PlaceInList(offset).String() }

// PlaceInList is that of the paragraph that holds an offset.
func (d *Document) PlaceInList(offset int) numbering.Label { return d.allLabels()[d.IndexAt(offset)] }

// Heading reports whether the paragraph that holds an offset is one.
func (d *Document) Heading(offset int) (h Heading, isHeading bool) {
	i := d.IndexAt(offset)
	p, l := &d.paragraphs[i], d.allLabels()[i]
	return numbering.HeadingOf(d.effective(p, "outline"), l, p.From < p.To)
}

// IndexAt is the index of the paragraph that holds an offset.
func (d *Document) IndexAt(offset int) int { return indexAt(d.Paragraphs(), offset) }
