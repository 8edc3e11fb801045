package receiving

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
)

// Accepting a deletion brings its neighbours to one offset, where only their Orders say which comes first.
// So the Orders of a cluster's changes and objects must rise along the text, as those of one file do.

// objectsBefore counts those at a change's start that come before its new words.
func (r *receiver) objectsBefore(h collate.Hunk, c *reading.Change) int {
	var shownBefore sheet.ID
	if a := r.agreed.AtomAt(h.Old.From - 1); a != nil && r.agreed.PieceOf(a) != nil {
		shownBefore = r.agreed.PieceOf(a).ID
	}
	objects := r.doc.Sheet.Objects(c.From, c.From)
	goesOnWithLine := (h.Old.From == 0 || r.agreed.Words[h.Old.From-1] == '\n') && !strings.HasSuffix(c.Tracked.Inserted.Text, "\n")
	before := slices.IndexFunc(objects, func(o sheet.Object) bool { return o.ID == shownBefore }) + 1
	for ; before < len(objects); before++ {
		if o := objects[before]; vocab.IsShown(vocab.KindOf(r.doc.Sheet, o.ID)) || o.Side == text.Right && !goesOnWithLine {
			break
		}
	}
	return before
}

// order gives a cluster's changes their Orders. An object gets a higher one only if there is no other way.
func (r *receiver) order(c *cluster, changes []*reading.Change) {
	objects, next, passed := r.doc.Sheet.Objects(c.From, c.To), 0, map[int]int{}
	if len(objects) > 0 {
		const room = 1000 // for the objects that the changes bring
		next = slices.MinFunc(objects, func(a, b sheet.Object) int { return a.Order - b.Order }).Order - room
	}
	passWhile := func(isBefore func(sheet.Object) bool) {
		for ; len(objects) > 0 && isBefore(objects[0]); objects = objects[1:] {
			o := objects[0]
			if passed[o.At]++; o.Order < next {
				o.Order = next
				r.plan.SetPlace(o.ID, o.Place)
			}
			next = o.Order + 1
		}
	}
	for _, made := range changes {
		passWhile(func(o sheet.Object) bool {
			return o.At < made.To || o.At == made.From && passed[o.At] < made.ObjectsBefore
		})
		made.Tracked.Order = next
		for i := range made.Tracked.Inserted.Objects {
			made.Tracked.Inserted.Objects[i].Order = next
			next++
		}
	}
	passWhile(func(sheet.Object) bool { return len(changes) > 0 })
}

// isOutOfOrder is true if we have put an object among a cluster's pending changes that accepting some would carry past others.
func (r *receiver) isOutOfOrder(c *cluster) bool {
	for _, o := range r.doc.Sheet.Objects(c.From, c.To) {
		if !vocab.IsShown(vocab.KindOf(r.doc.Sheet, o.ID)) {
			continue
		}
		for _, s := range c.earlier {
			g := s.Guards[0]
			end := g.From + g.Offset + len([]rune(g.Words))
			if t := g.Tracked; t != nil && len(s.Guards) == 1 && s.On == "" && (t.Inserted.Len()+len(t.Inserted.Objects) > 0 || g.From < o.At && o.At < end) && !c.removes(o.ID) &&
				(o.At < end && o.Order >= t.Order || o.At > end && o.Order < t.Order+len(t.Inserted.Objects)) {
				return true
			}
		}
	}
	return false
}

func (c *cluster) removes(id sheet.ID) bool {
	for _, s := range c.earlier {
		if t := s.Guards[0].Tracked; t != nil && slices.Contains(t.Removed, id) {
			return true
		}
	}
	return false
}
