package receiving

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
)

// recordCitations takes each reference that they have typed to mean the clause that has its number once all their words are accepted.
func (r *receiver) recordCitations() {
	withNumbers := map[[3]int]*vocab.Tracked{}
	for _, c := range r.changes {
		if reading.MayCite(&c.Tracked) {
			withNumbers[[3]int{c.From, c.To, c.Tracked.Order}] = &c.Tracked
		}
	}
	if len(withNumbers) == 0 {
		return
	}
	changes, accepted := r.withAllAccepted()
	witnesses, growth := read.Open(accepted).Witnesses(), 0
	for _, c := range changes {
		if tracked := withNumbers[[3]int{c.From, c.To, c.Order}]; tracked != nil {
			reading.AddWitnesses(r.plan, tracked, witnesses, c.From+growth)
		}
		growth += c.Inserted.Len() - (c.To - c.From)
	}
}

// withAllAccepted gives their pending changes of words, in order, and the sheet that accepting those leaves.
// It is worked out once, unless dropRepeats changes which those are.
func (r *receiver) withAllAccepted() ([]*writing.Alteration, *sheet.Sheet) {
	if r.accepted != nil {
		return r.pending, r.accepted
	}
	staying := slices.DeleteFunc(slices.Clone(r.earlier), func(s *review.Suggestion) bool { return !r.stays[s] || s.Outdated })
	ofWords := slices.DeleteFunc(append(staying, r.Made...), func(s *review.Suggestion) bool { return s.Guards[0].Effect != "" || isMadeOutdated(s) })
	changes, _ := writing.AlterationsOf(r.ctx, r.agreed.Doc, nil, ofWords)
	accepted := sheet.NewPlan(r.plan.Sheet, "", writing.UnloggedKey+2) // Plans that lie on each other need keys of their own.
	for _, c := range slices.Backward(changes) {
		c.Accept(accepted, c.From, c.To)
	}
	r.pending, r.accepted = changes, accepted.Sheet
	return r.pending, r.accepted
}

// isMadeOutdated is true of what suggestOutdated makes.
func isMadeOutdated(s *review.Suggestion) bool {
	g := s.Guards[0]
	return g.From == g.To && g.Words != "" && s.On == ""
}
