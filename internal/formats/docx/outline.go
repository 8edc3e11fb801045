package docx

import (
	"fmt"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/redline"
)

// An outline has a key for each paragraph of a view. Two are equal if the same words lie alike in rows and cells, whatever IDs those have.
type outline struct {
	keys  []string
	spans []collate.Span
}

// containersPerTable are a table, a row and a cell.
const containersPerTable = 3

// sharedDepth counts the containers that two paths have in common.
func sharedDepth(a, b []grid.Container) (depth int) {
	a, b = withoutWrappers(a), withoutWrappers(b)
	for depth < min(len(a), len(b)) && a[depth] == b[depth] {
		depth++
	}
	return depth
}

// sharedCells does not count a table alone, since Word takes two that touch for one.
func sharedCells(a, b []grid.Container) int {
	depth := sharedDepth(a, b)
	return depth - oneIf(depth%containersPerTable == 1)
}

// outline leaves out the paragraphs that are there only because Word needs them.
func (v *view) outline(fillers []collate.Span) (o outline) {
	var above []grid.Container
	from := 0
	for a, end := range v.within(collate.Span{To: len(v.Words)}) {
		if a.key != "\n" {
			continue
		}
		words, path := collate.Span{From: from, To: end.To}, withoutWrappers(v.lineOf(a).path)
		if from = end.To; words.Len() == 1 && (v.closesCell(end.From) || collate.Meets(fillers, words)) {
			continue
		}
		o.keys, o.spans, above = append(o.keys, fmt.Sprint(len(path), sharedCells(above, path), " ", words.Of(v.Words))), append(o.spans, words), path
	}
	return o
}

// differences gives the spans of this one's view that the other does not have alike.
func (o outline) differences(other outline) (spans []collate.Span) {
	const steps = 1 << 24
	for own := range redline.Unequal(o.keys, other.keys, steps) {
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

// inWrittenCells gives lines the containers that a file has of them: one that other lines cut in two is two.
func inWrittenCells(lines []line) []line {
	written := slices.Clone(lines)
	for i, l := range lines {
		path := slices.Clone(withoutWrappers(l.path))
		for k := range path {
			path[k].ID = uint64(i)
		}
		if i > 0 {
			copy(path, written[i-1].path[:sharedDepth(lines[i-1].path, l.path)])
		}
		written[i].path = path
	}
	return written
}
