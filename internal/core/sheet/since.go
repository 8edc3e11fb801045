package sheet

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Since is what Trail.Take needs of the changes from an edit's base to a document's newest text, to which the edit is about to be applied.
// It is exact for the characters that the edit names, and has all others as replaced. So it costs nothing for what has changed elsewhere.
func (r Replaced) Since(d *text.Doc, base mesh.Vector) (since []Change) {
	if base == d.Version() {
		return nil
	}
	length, next, shift := d.Len(base), 0, 0
	keep := func(from, to, now int) {
		if from > next || now != from+shift {
			since = append(since, Change{At: next, Deleted: from - next, Inserted: now - next - shift})
		}
		next, shift = to, now-from
	}
	var search func(from, to int)
	search = func(from, to int) {
		switch {
		case from >= to:
		case d.Unchanged(base, from, to):
			keep(from, to, d.Locate(base, from))
		case to-from == 1:
		case d.Locate(base, from) == d.Locate(base, to-1): // Only the last can be left.
			search(to-1, to)
		default:
			search(from, (from+to)/2)
			search((from+to)/2, to)
		}
	}
	searched := 0
	for _, span := range r.named() {
		search(max(span.From, searched), min(span.To, length))
		searched = max(searched, span.To)
	}
	keep(length, length, d.Len(d.Version()))
	return since
}

// named gives the characters of the base that it says anything of, by their starts.
func (r Replaced) named() []Span {
	spans := slices.Clone(r.deleted)
	for _, x := range r.repainted {
		spans = append(spans, Span{From: x.from, To: x.to})
	}
	for _, m := range r.moves {
		if m.was.State.IsPlaced() {
			spans = append(spans, Span{From: m.was.Char(), To: m.was.Char() + 1})
		}
	}
	slices.SortFunc(spans, func(a, b Span) int { return a.From - b.From })
	return spans
}
