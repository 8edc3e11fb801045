package writing

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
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
func (a *Alteration) completeOld(agreed *sheet.Sheet, s *review.Suggestion) {
	detail := format11.DecodeDetail(s.Extra)
	change, found := format11.ChangeOf(agreed, s.ID)
	if !found && len(s.Guards[0].Patches) > 0 {
		change.Inserted.Text = s.Guards[0].Patches[0].Insert
	}
	if whole, found := format11.ChangeOf(agreed, format11.WholeOf(s.ID)); found {
		change.Inserted = whole.Inserted
		for _, w := range detail.Withdrawn {
			a.Withdrawn = append(a.Withdrawn, Withdrawal{w.From, w.To, []sheet.ID{w.Item}, &wordfile.Revision{Author: w.Author, UnixMS: w.UnixMS}})
		}
	}
	a.Tracked, a.twins = detail.Complete(change, agreed, a.To), detail.Twins
}

// HasTextInForms is true of a document whose import kept words as an object because the file had them in several forms, as release 0.3 did.
// A turn must read their file likewise, or it would strike those words out beside the object.
func (e *Exporter) HasTextInForms(lines []wordfile.Line) (found bool) {
	look := func(xml string) {
		if strings.Contains(xml, "AlternateContent") {
			found = found || slices.ContainsFunc(slices.Collect(ooxml.Parse("<w:r/>"+xml).Children()), reading.OffersText)
		}
	}
	look(e.Origin.Epilogue)
	for i, l := range lines {
		for _, s := range slices.Concat(e.sourceOf(&lines[i]).Before, e.sourceOf(&lines[i]).After) {
			look(s.XML)
		}
		for _, c := range l.Path {
			look(e.Doc.Definition(c.Def)[markup.KeyXML])
		}
		for _, p := range l.Pieces {
			look(p.Item[markup.KeyXML])
		}
	}
	return found
}
