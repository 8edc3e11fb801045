package format11

import (
	"maps"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11/pins"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Detail is what an import kept of a tracked change for its export, as the suggestion's Extra.
type Detail struct {
	Order int // of the insertion among the items
	// Withdrawn is what others had deleted from the insertion. That is in neither the old text nor the new, but in the change of WholeOf.
	Withdrawn []Withdrawal
	Whole     pins.Fragment
	// Twins are objects of the agreed text that stand for some of the insertion's own.
	Twins []sheet.ID
}

// Withdrawal is some characters, or an item, that were inserted and then deleted.
type Withdrawal struct {
	From, To int
	Item     sheet.ID
	Author   string
	UnixMS   int64
}

// WholeOf names the change that inserts all that a suggestion's file had, if it has any Withdrawn.
func WholeOf(suggestion string) string { return suggestion + "/whole" }

// DecodeDetail reads a suggestion's Extra.
func DecodeDetail(extra string) (d Detail) {
	r := wire.NewReader([]byte(extra))
	number := func() int { return int(r.Below(1 << 31)) }
	d.Order = number()
	for range r.Count() {
		d.Withdrawn = append(d.Withdrawn, Withdrawal{number(), number(), vocab.File("").ItemID(number()), r.Text(), r.Int()})
	}
	d.Whole.Text = r.Text()
	for range r.Count() {
		d.Whole.Pins = append(d.Whole.Pins, text.Pin{At: number(), Side: text.Side(r.Byte()), Kind: text.PinKind(r.Byte()), Data: r.Text()})
	}
	for len(r.Rest()) > 0 && r.Err() == nil {
		d.Twins = append(d.Twins, vocab.File("").ItemID(number()))
	}
	return d
}

// Complete gives a change from ChangeOf its Order, and puts its words in the ranges that the file had around them. They belong at an offset.
func (d Detail) Complete(change vocab.Tracked, s *sheet.Sheet, at int) vocab.Tracked {
	for id, tag := range rangesAround(s, at, d.Order) {
		for i, run := range change.Inserted.Runs {
			change.Inserted.Runs[i].Look = run.Look.With(vocab.RangeKey(id), tag)
		}
	}
	change.Order = d.Order
	return change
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
