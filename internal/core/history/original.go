package history

import (
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Earlier is where a range lay just before an edit.
type Earlier struct {
	Version mesh.Vector
	review.Range
}

// mostInAConflict is more edits than one can have that still knows its original.
const mostInAConflict = 2000

// Originals gives the places that may hold a conflict's original words, the latest first. They all come before the rivals that it lists, which are only its latest.
func (r *Reader) Originals(at mesh.Vector, c text.Conflict, maxBytes int) (places []Earlier, _ error) {
	// The neighbours are taken in, since what a rival has deleted may lie beyond the words that another has inserted.
	page, err := r.List(Query{Within: at, RangeAt: at, Range: &review.Range{From: max(0, c.From-1), To: c.To + 1}, Limit: mostInAConflict, MaxBytes: maxBytes})
	length := utf8.RuneCountInString(c.Before)
	for _, e := range page.Entries {
		if slices.ContainsFunc(c.Rivals, func(rival text.Rival) bool { _, id := review.ParseID(rival.ID); return id == e.ID }) {
			places = nil
		}
		if e.found.To-e.found.From >= length {
			places = append(places, e.found)
		}
	}
	return places, err
}
