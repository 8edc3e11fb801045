package text

import (
	"iter"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// ConflictRanges yields the ranges of a version's conflicts, as far as they lie within the offsets from to to. It reads no details.
func (f *Frozen) ConflictRanges(at mesh.Vector, from, to int) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for s := range f.newConflictReader(at).extents(from, to) {
			if s.from <= to && s.to >= from && !yield(max(s.from, from), min(s.to, to)) {
				return
			}
		}
	}
}

// HasLostNeighbour reports whether a character between which and another a conflict arose has been deleted. Its wordings may then not fit their place.
func (f *Frozen) HasLostNeighbour(at mesh.Vector, c Conflict) bool {
	r := f.newConflictReader(at)
	var missing []bool // for each end, in order
	for l, start := range r.around(&r.at, c.From, c.To) {
		slots := r.readSlots(l, &r.at, start)
		for e, offset := range r.placedEnds(l, &r.at, start) {
			if _, isMissing := slots.read(e.slot); c.From <= offset && offset <= c.To {
				missing = append(missing, isMissing)
			}
		}
	}
	return len(missing) > 0 && (missing[0] || missing[len(missing)-1])
}
