package review

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// hasLostAColumn is true of a change from a reply that has a cell for a column which is no longer there.
func (t Text) hasLostAColumn(s *Suggestion) bool {
	g := s.Guards[0]
	if g.Tracked == nil || !s.IsFromReply() || !strings.Contains(g.Tracked.Inserted.Text, "\n") {
		return false
	}
	agreed, inserted := t.sheet(), g.Tracked.Inserted
	for p := range inserted.Open().Paragraphs(0, inserted.Len()) {
		path := vocab.PathOf(p.Props())
		for i, c := range path {
			if c.Kind == grid.Cell && vocab.Definition(agreed, c.Def).Get(grid.CellInColumn) == c.Name() && !hasColumn(agreed, g.replaced().From, path[:i+1]) {
				return true
			}
		}
	}
	return false
}

// hasColumn looks for that of a new cell in its table, from an offset outwards.
func hasColumn(s *sheet.Sheet, at int, cell []grid.Container) bool {
	column, start := grid.ColumnOf(cell), s.ParagraphAt(min(at, s.Len()))
	liesInIt := func(p sheet.Paragraph) bool {
		path := vocab.PathOf(p.Props())
		return slices.ContainsFunc(path, func(c grid.Container) bool {
			return c.Kind == grid.Cell && grid.ColumnOf(path[:slices.Index(path, c)+1]) == column
		})
	}
	for above, below := start, start; !liesInIt(above) && !liesInIt(below); {
		if above.From == 0 && below.To == s.Len() {
			return false
		}
		above, below = s.ParagraphAt(max(0, above.From-1)), s.ParagraphAt(min(s.Len(), below.To+1))
	}
	return true
}
