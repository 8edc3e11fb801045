package sheet

import (
	"iter"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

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

// NameKey gives a content a name by which Named finds it. Several may have one name, and none may change its own.
const NameKey = "name"

func keyOfName(name string) string {
	return namePrefix + strconv.FormatUint(xxhash.Sum64String(name), 36) + "/"
}

// Named returns the IDs of the contents that have a name, without going through the others.
func (s *Sheet) Named(name string) (ids []ID) {
	prefix := keyOfName(name)
	for key := range s.source.Registers(prefix) {
		ids = append(ids, ID(key[len(prefix):]))
	}
	return ids
}

// ownerOf is the ID whose content, or whose name, a register holds.
func ownerOf(key string) (id string, found bool) {
	if strings.HasPrefix(key, namePrefix) {
		return key[strings.LastIndexByte(key, '/')+1:], true
	}
	return strings.CutPrefix(key, contentPrefix)
}
