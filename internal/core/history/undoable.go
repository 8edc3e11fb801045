package history

import (
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// TakenBack says which edits a restore or an accepted revert took back. It is logged with that, as document.FactTakesBack.
type TakenBack struct {
	// A restore takes back all that its Base has beyond the version that it Kept.
	Base, Kept mesh.Vector
	// A revert takes back what an Author has done since a time, but only at the places of that one suggestion.
	Author  string
	SinceMS int64
}

func (t TakenBack) isOfRestore() bool { return t.Base != mesh.Vector{} }

// Encode is never empty.
func (t TakenBack) Encode() string {
	var w wire.Writer
	w.Vector(t.Base)
	w.Vector(t.Kept)
	w.Text(t.Author)
	w.Int(t.SinceMS)
	return string(w)
}

func decodeTakenBack(encoded string) TakenBack {
	r := wire.NewReader([]byte(encoded))
	return TakenBack{r.Vector(), r.Vector(), r.Text(), r.Int()}
}

// takerBack counts as one more author of each entry that has a TakenBack, so that a block's summary shows those. No author has this name.
const takerBack = "\x00"

// forRevert follows the rest of an entry, and only a revert reads it. An edit of an older format has none.
type forRevert struct {
	before string // see text.Edit
	since  []sheet.Change
	fact   string // an encoded TakenBack, if any
	// base is kept only if the edit may have deleted on both sides of words that it did not know to be gone.
	base *mesh.Vector
}

// forRevertOf is for an edit that a Hindsight is about to pass.
func forRevertOf(e *document.Edit, h *text.Hindsight) (r forRevert) {
	r.fact = e.Facts[document.FactTakesBack]
	if replaced, err := sheet.DecodeReplaced(e.Before); e.Before != "" && err == nil && h.Fits(&e.Edit) {
		r.before, r.since = e.Before, replaced.Since(h, e.Base)
	}
	return r
}

func (r *forRevert) write(w *wire.Writer) {
	w.Text(r.fact)
	w.Text(r.before)
	w.Count(len(r.since))
	for _, c := range r.since {
		w.Count(c.At)
		w.Count(c.Deleted)
		w.Count(c.Inserted)
	}
	if r.base != nil {
		w.Vector(*r.base)
	}
}

// undoable is an entry as a revert needs it.
type undoable struct {
	*Entry
	forRevert
	takesBack TakenBack
	isOld     bool
}

func (b *block) undoable(index int) (u undoable) {
	r := wire.NewReader(b.encoded(index))
	u.Entry = readEntry(r, b.firstMS)
	if u.isOld = len(r.Rest()) == 0; u.isOld {
		return u
	}
	u.takesBack, u.before = decodeTakenBack(r.Text()), r.Text()
	for range r.Count() {
		u.since = append(u.since, sheet.Change{At: int(r.Uint()), Deleted: int(r.Uint()), Inserted: int(r.Uint())})
	}
	if len(r.Rest()) > 0 {
		u.base = new(r.Vector())
	}
	return u
}
