package docx

import (
	"maps"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/wire"
)

// oldAlteration is for a tracked change that was imported before format 12. Its Extra has its Order, what other authors
// had deleted from its insertion, that insertion whole in a form that is no longer read, and its twins.
func oldAlteration(agreed *sheet.Sheet, s *review.Suggestion, a *alteration) {
	change, found := format11.ChangeOf(agreed, s.ID)
	if !found && len(s.Guards[0].Patches) > 0 {
		change.Inserted.Text = s.Guards[0].Patches[0].Insert
	}
	r := wire.NewReader([]byte(s.Extra))
	a.Tracked = vocab.Tracked{Inserted: change.Inserted, Removed: change.Removed, Order: readInt(r)}
	for range r.Count() {
		from, to, _ := readInt(r), readInt(r), readInt(r)
		a.withdrawn = append(a.withdrawn, withdrawal{from: from, to: to, by: &revision{author: r.Text(), unixMS: r.Int()}})
	}
	whole := []rune(r.Text())
	for range r.Count() {
		_, _, _, _ = readInt(r), r.Byte(), r.Byte(), r.Text()
	}
	for len(r.Rest()) > 0 && r.Err() == nil {
		a.twins = append(a.twins, vocab.File("").ItemID(readInt(r)))
	}

	inserted := sheet.NewPlan(a.Inserted.Open(), "", 0)
	for _, w := range a.withdrawn {
		if w.from <= inserted.Len() && w.from <= w.to && w.to <= len(whole) {
			inserted.Replace(w.from, w.from, sheet.Words(string(whole[w.from:w.to]), inserted.LookAt(max(0, w.from-1))))
		}
	}
	for id, tag := range rangesAround(agreed, a.to, a.Order) {
		inserted.Paint(0, inserted.Len(), vocab.RangeKey(id), tag)
	}
	a.Inserted = inserted.Slice(0, inserted.Len())
	if a.Inserted.Objects = inserted.Objects(0, inserted.Len()); a.Inserted.Len() == 0 {
		a.Inserted = change.Inserted
	}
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
