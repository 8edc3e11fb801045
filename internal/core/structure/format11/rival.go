package format11

import (
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11/pins"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// rivalsKey is that of the register with the imports that lost a race for the name. Their suggestions and comments outlive the conversion.
const rivalsKey = "rival-imports"

func (b *builder) recordRivals() {
	var w wire.Writer
	for _, id := range b.old.Rivals() {
		w.Uint(uint64(id))
	}
	if len(w) > 0 {
		b.plan.SetValue(rivalsKey, string(w))
	}
}

// RivalsOf is empty unless a disk of format 8 kept several imports in the document.
func RivalsOf(s *sheet.Sheet) (rivals pins.Rivals) {
	for r := wire.NewReader([]byte(s.Value(rivalsKey))); len(r.Rest()) > 0 && r.Err() == nil; {
		rivals = append(rivals, text.PinID(r.Uint()))
	}
	return rivals
}
