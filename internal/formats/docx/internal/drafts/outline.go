package drafts

import (
	"fmt"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/redline"
)

// An Outline has a key for each paragraph of a view. Two are equal if the same words lie alike in rows and cells, whatever IDs those have.
type Outline struct {
	Keys  []string
	spans []collate.Span
}

// containersPerTable are a table, a row and a cell.
const containersPerTable = 3

// SharedDepth counts the containers that two paths have in common.
func SharedDepth(a, b []grid.Container) (depth int) {
	a, b = WithoutWrappers(a), WithoutWrappers(b)
	for depth < min(len(a), len(b)) && a[depth] == b[depth] {
		depth++
	}
	return depth
}

// SharedCells does not count a table alone, since Word takes two that touch for one.
func SharedCells(a, b []grid.Container) int {
	depth := SharedDepth(a, b)
	return depth - markup.OneIf(depth%containersPerTable == 1)
}

// Outline leaves out the paragraphs that are there only because Word needs them.
func (v *View) Outline(fillers []collate.Span) (o Outline) {
	var above []grid.Container
	from := 0
	for a, end := range v.Within(collate.Span{To: len(v.Words)}) {
		if a.Key != "\n" {
			continue
		}
		words, path := collate.Span{From: from, To: end.To}, WithoutWrappers(v.LineOf(a).Path)
		if from = end.To; words.Len() == 1 && (v.ClosesCell(end.From) || collate.Meets(fillers, words)) {
			continue
		}
		o.Keys, o.spans, above = append(o.Keys, fmt.Sprint(len(path), SharedCells(above, path), " ", words.Of(v.Words))), append(o.spans, words), path
	}
	return o
}

// Differences gives the spans of this one's view that the other does not have alike.
func (o Outline) Differences(other Outline) (spans []collate.Span) {
	const steps = 1 << 24
	for own := range redline.Unequal(o.Keys, other.Keys, steps) {
		var s collate.Span
		if own[0] > 0 {
			s.From = o.spans[own[0]-1].To
		}
		if s.To = s.From; own[1] > own[0] {
			s.To = o.spans[own[1]-1].To
		}
		spans = append(spans, s)
	}
	return spans
}

// InWrittenCells gives lines the containers that a file has of them: one that other lines cut in two is two.
func InWrittenCells(lines []wordfile.Line) []wordfile.Line {
	written := slices.Clone(lines)
	for i, l := range lines {
		path := slices.Clone(WithoutWrappers(l.Path))
		for k := range path {
			path[k].ID = uint64(i)
		}
		if i > 0 {
			copy(path, written[i-1].Path[:SharedDepth(lines[i-1].Path, l.Path)])
		}
		written[i].Path = path
	}
	return written
}

// CellAt is the path of the paragraph that has a byte, without its wrappers.
func (v *View) CellAt(at int) []grid.Container {
	if end := strings.IndexByte(v.Words[at:], '\n'); end >= 0 {
		return WithoutWrappers(v.LineOf(v.AtomAt(at + end)).Path)
	}
	return nil
}

func (v *View) EndsCell(at int) bool {
	cell := v.CellAt(at)
	return v.Words[at] == '\n' && len(cell) > 0 && !slices.Contains(v.CellAt(at+1), cell[len(cell)-1])
}
