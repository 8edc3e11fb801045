package replica

import (
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// After a partial snapshot a replica votes and serves while it lacks some documents' records. See document/listing.go.

// askForRecords asks at once for all that the log and the decider will need, so that they wait one round trip and not one for each.
func (r *Replica) askForRecords(tick bool) {
	docs, givesUp := r.state.Docs, r.mayGiveUpTexts()
	if givesUp {
		docs.AskAgain()
	}
	if tick || givesUp {
		for site := range mesh.Everyone.All() {
			for _, s := range r.unapplied(site) {
				docs.Knows(s.Entry.Doc)
			}
		}
		for _, name := range r.state.Decider.Docs() {
			docs.Knows(name)
		}
	}
	if givesUp {
		docs.GiveUpRecords()
	}
	r.lister.Ask()
}

// hasRecordFor reports whether an entry may be applied. If its document's record holds it already, it counts the edits that follow it there.
func (r *Replica) hasRecordFor(e *entry.Entry, site mesh.Site, seq uint64) bool {
	docs := r.state.Docs
	if !docs.Knows(e.Doc) {
		return false
	}
	through := docs.HoldsThrough(e.Doc, site)
	if through > r.logs.Held()[site] {
		return false
	}
	e.InRecord, e.LaterEdits = seq <= through, 0
	for later := seq + 1; later <= through && (e.Edit.Asks || e.Edit.GivesTitle()); later++ {
		if other := r.logs.At(site, later).Entry; other.Kind == entry.Edit && other.Doc == e.Doc {
			e.LaterEdits++
		}
	}
	return true
}
