package sheet

import (
	"iter"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Contents yields all that the document has ever had, in the order of their IDs, whether or not they have a place.
func (s *Sheet) Contents() iter.Seq2[ID, Props] {
	return func(yield func(ID, Props) bool) {
		for key, heads := range s.source.Registers(contentPrefix) {
			if content := valueOf(heads); content != "" && !yield(ID(key[len(contentPrefix):]), Props(content)) {
				return
			}
		}
	}
}

// Placed returns the objects for which the plan has called SetPlace, in the order of their IDs.
func (p *Plan) Placed() (ids []ID) {
	p.draft.writes.AscendGreaterOrEqual(text.Write{Key: placePrefix}, func(w text.Write) bool {
		id, isPlace := strings.CutPrefix(w.Key, placePrefix)
		if isPlace {
			ids = append(ids, ID(id))
		}
		return isPlace
	})
	return ids
}
