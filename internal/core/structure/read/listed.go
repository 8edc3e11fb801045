package read

import (
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// CountListed counts the objects, links and fields that a plan puts on the list To check.
// It leaves out references and bookmarks, since only the whole document can tell of those.
func CountListed(p *sheet.Plan) (listed int) {
	for _, id := range p.Placed() {
		kind := vocab.KindOf(p.Sheet, id)
		if !vocab.IsShown(kind) && !vocab.IsListedRange(kind) {
			continue
		}
		if place := p.Place(id); place.By != "" && place.By == p.Edit() {
			listed++
		}
	}
	return listed
}
