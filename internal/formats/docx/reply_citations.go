package docx

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
)

// recordCitations takes each reference that they have typed to mean the clause that has its number once all their words are accepted.
func (r *receiver) recordCitations() {
	if !read.HasNewCitations(r.doc.Sheet, r.wording.Words) {
		return
	}
	staying := slices.DeleteFunc(slices.Clone(r.earlier), func(s *review.Suggestion) bool { return !r.stays[s] || s.Outdated })
	ofWords := slices.DeleteFunc(append(staying, r.made...), func(s *review.Suggestion) bool {
		g := s.Guards[0]
		return g.Effect != "" || g.From == g.To && g.Words != "" // See suggestOutdated.
	})
	changes, _ := alterationsOf(r.ctx, r.agreed.doc, nil, ofWords)
	accepted := sheet.NewPlan(r.plan.Sheet, "", unloggedKey)
	for _, c := range slices.Backward(changes) {
		c.Accept(accepted, c.from, c.to)
	}
	read.RecordNewCitations(r.plan, accepted.Sheet)
}
