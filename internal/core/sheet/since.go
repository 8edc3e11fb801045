package sheet

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Since is what Trail.Take needs of the changes from an edit's base to the version that a Hindsight has reached, just before that edit.
// It is exact for the characters that the edit names, and has all others as replaced. So it costs nothing for what has changed elsewhere.
func (r Replaced) Since(h *text.Hindsight, base mesh.Vector) (since []Change) {
	if base == h.Version() {
		return nil
	}
	length, next, shift := h.Doc().Len(base), 0, 0
	keep := func(from, to, now int) {
		if from > next || now != from+shift {
			since = append(since, Change{At: next, Deleted: from - next, Inserted: now - next - shift})
		}
		next, shift = to, now-from
	}
	searched := 0
	for _, span := range r.named() {
		for s := range h.Survivors(base, max(span.From, searched), min(span.To, length)) {
			keep(s.From, s.To, s.At)
		}
		searched = max(searched, span.To)
	}
	keep(length, length, h.Doc().Len(h.Version()))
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
