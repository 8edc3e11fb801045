package text

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// AuthorsOfEdit gives the names under which the edit with an ID was applied, if it deleted or inserted anything,
// and a usable version lacks it. It needs no history: a conflict must be able to name any such edit.
// A name may come twice.
func (f *Frozen) AuthorsOfEdit(id string, since mesh.Vector) (names []string) {
	f = f.holding(since)
	details := f.newExcerptReader(readerBytes)
	for patch := f.patches.firstOutside(since); patch != f.patches.end(); patch = patch.plus(1) {
		if row := details.row(patch); row.index == 0 && row.excerpt().editID == id {
			names = append(names, strings.Clone(row.excerpt().author))
		}
	}
	return names
}
