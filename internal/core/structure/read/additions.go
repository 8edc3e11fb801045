package read

import (
	"slices"
	"strconv"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
)

// Addition is some paragraphs that might be put before the one that holds an offset.
type Addition struct {
	At     int
	Props  []sheet.Props
	Labels *[]string // is set if any of them would have one
}

// Number gives each of one or more additions the labels that it would have if no other were made. It reads the sheet once for them all.
func Number(s *sheet.Sheet, additions []Addition) {
	slices.SortFunc(additions, func(a, b Addition) int { return a.At - b.At })
	d := OpenUpTo(s, additions[len(additions)-1].At)
	counters, counted := numbering.Counters{}, 0
	for _, addition := range additions {
		for next := d.IndexAt(addition.At); counted < next; counted++ {
			label := d.allLabels()[counted]
			if label.IsOfField {
				label.List = nil
			}
			d.countParagraph(&counters, counted, label.List, label.Level)
		}
		own, labels := counters.Clone(), make([]string, len(addition.Props))
		for i, props := range addition.Props {
			if list := d.Catalog.List(d.Effective(props, "list")); list != nil {
				level, _ := strconv.Atoi(d.Effective(props, "level"))
				labels[i], *addition.Labels = own.Next(list, level).String(), labels
			}
		}
	}
}
