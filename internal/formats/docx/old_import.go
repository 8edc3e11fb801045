package docx

import (
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
)

// disownRivals has the suggestions and comments of an import that lost a race written as new ones, since their file is not the one that was kept.
func (doc Document) disownRivals() {
	rivals := format11.RivalsOf(doc.Sheet)
	for _, s := range doc.Suggestions {
		if rivals.Added(s.Pin()) {
			s.Extra = ""
		}
	}
	for _, c := range doc.Comments {
		if !rivals.Added(c.Pin) {
			continue
		}
		c.Extra = ""
		for i := range c.Replies {
			c.Replies[i].Extra = ""
		}
	}
}

// completeOld is for a tracked change that was imported before format 12. The conversion has kept what it inserts.
func (a *alteration) completeOld(agreed *sheet.Sheet, s *review.Suggestion) {
	detail := format11.DecodeDetail(s.Extra)
	change, found := format11.ChangeOf(agreed, s.ID)
	if !found && len(s.Guards[0].Patches) > 0 {
		change.Inserted.Text = s.Guards[0].Patches[0].Insert
	}
	if whole, found := format11.ChangeOf(agreed, format11.WholeOf(s.ID)); found {
		change.Inserted = whole.Inserted
		for _, w := range detail.Withdrawn {
			a.withdrawn = append(a.withdrawn, withdrawal{w.From, w.To, []sheet.ID{w.Item}, &revision{author: w.Author, unixMS: w.UnixMS}})
		}
	}
	a.Tracked, a.twins = detail.Complete(change, agreed, a.to), detail.Twins
}
