package replica

import (
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/text"
)

// lookAhead prepares the edits of d that follow each other in a site's log, from seq on, as far as they can be applied at once.
func (r *Replica) lookAhead(d *document, first *entry, site mesh.Site, seq uint64) {
	if first.edit.Prepared() || !d.text.IsLong() {
		return
	}
	edits := append(make([]*text.Edit, 0, text.LookaheadEdits), &first.edit)
	applied := r.state.applied
	for seq++; seq <= r.committed[site] && len(edits) < cap(edits); seq++ {
		e := r.logs[site].at(seq).entry
		if applied[site] = seq - 1; !applied.Includes(e.seen) || e.kind == kindEdit && e.doc != d.name {
			break
		}
		if e.kind == kindEdit {
			edits = append(edits, &e.edit)
		}
	}
	if r.docs.lookahead == nil {
		r.docs.lookahead = new(text.Lookahead)
	}
	r.docs.lookahead.Prepare(d.text, edits)
}
