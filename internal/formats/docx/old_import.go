package docx

import (
	"maps"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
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
	for id, tag := range rangesAround(agreed, a.to, detail.Order) {
		for i, run := range change.Inserted.Runs {
			change.Inserted.Runs[i].Look = run.Look.With(vocab.RangeKey(id), tag)
		}
	}
	a.Tracked, a.twins = vocab.Tracked{Inserted: change.Inserted, Removed: change.Removed, Order: detail.Order}, detail.Twins
}

// rangesAround gives the tags of those between whose markers the file had an item.
func rangesAround(s *sheet.Sheet, at, order int) map[sheet.ID]string {
	near := maps.Collect(vocab.RangesIn(s.LookAt(at)))
	maps.Insert(near, vocab.RangesIn(s.LookAt(at-1)))
	for _, o := range s.Objects(at, at) {
		near[o.ID] = vocab.Tag{Order: o.Order}.Encode()
	}
	maps.DeleteFunc(near, func(id sheet.ID, _ string) bool {
		opening, closing := vocab.Parts(s.Content(id))
		return len(opening) == 0 || order < opening[len(opening)-1].Order || order > closing[0].Order
	})
	return near
}
