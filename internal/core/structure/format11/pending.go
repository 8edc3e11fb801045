package format11

import (
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11/pins"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Pending has a file's tracked changes that nobody has decided, by their suggestions' IDs: the words and the pins of each one's guard.
// Those pins name definitions that the conversion removes. So it keeps a Change for each.
type Pending map[string]pins.Fragment

// Change is what accepting a tracked change does, besides deleting its words.
type Change struct {
	Inserted sheet.Slice
	// Removed are the objects and the ranges that it deletes.
	Removed []sheet.ID
}

// changePrefix and a suggestion's ID make the key of one of the document's registers.
const changePrefix = "format11:"

func (b *builder) addPending(pending Pending, items []pins.Item) {
	b.apart = map[int]bool{}
	kinds := map[int]string{}
	for _, it := range items {
		kinds[it.Order] = it.Type()
	}
	for _, id := range slices.Sorted(maps.Keys(pending)) {
		fragment := b.old.OpenFragment(pending[id])
		inserted, _ := b.slice(fragment, fragment.Items(0, fragment.Text().Len()))
		// The agreed text has a twin of the marker that a link or a control has in the insertion, if its other is not there.
		inserted.Objects = slices.DeleteFunc(inserted.Objects, func(o sheet.Object) bool {
			content := b.plan.Content(o.ID)
			opening, _ := vocab.Parts(content)
			return content.Get(vocab.KindKey) == vocab.WrapperEnd || vocab.OpensWrapper(content.Get(vocab.KindKey)) && len(opening) == 0
		})
		removed := slices.Sorted(maps.Keys(fragment.Removed()))
		removesField := slices.ContainsFunc(removed, func(order int) bool { return kinds[order] == vocab.FieldStart })
		var w wire.Writer
		w.Text(inserted.Encode())
		for _, order := range removed {
			w.Text(string(vocab.File("").ItemID(order)))
			b.apart[order] = !removesField && kinds[order] == vocab.FieldCode
		}
		b.plan.SetValue(changePrefix+id, string(w))
	}
}

// ChangeOf returns that of a suggestion which was Pending at the conversion.
func ChangeOf(s *sheet.Sheet, suggestion string) (c Change, found bool) {
	r := wire.NewReader([]byte(s.Value(changePrefix + suggestion)))
	inserted, err := sheet.DecodeSlice(r.Text())
	for c.Inserted = inserted; len(r.Rest()) > 0 && r.Err() == nil; {
		c.Removed = append(c.Removed, sheet.ID(r.Text()))
	}
	return c, err == nil
}

// Accept makes the change, whose own words are now the characters [from, to).
func (c Change) Accept(p *sheet.Plan, from, to int) {
	passed, around := p.ObjectsOn(from, to), c.rangesAround(p.Sheet, from, to)
	endsParagraph := strings.Contains(p.Text(from, to), "\n")
	vocab.Insert(p, from, to, c.Inserted)
	end := from + c.Inserted.Len()
	for id, tag := range vocab.RangesIn(around) {
		p.Paint(from, end, vocab.RangeKey(id), tag)
	}
	for _, o := range passed {
		if endsParagraph && vocab.KindOf(p.Sheet, o.ID) == vocab.Bookmark {
			continue
		}
		if o.At, o.Side = from, text.Left; p.Content(o.ID).Get(vocab.OpensKey) != "" || p.ParagraphAt(from).From == from {
			o.Side = text.Right
		}
		p.SetPlace(o.ID, o.Place)
	}
	for _, id := range c.Removed {
		p.SetPlace(id, sheet.Place{State: sheet.Gone})
	}
	vocab.RereadCode(p, end)
}

// rangesAround are those that hold all the words that go, or both the characters beside an insertion.
func (c Change) rangesAround(s *sheet.Sheet, from, to int) (around text.Look) {
	first, last := s.LookAt(from), s.LookAt(to-1)
	for id, tag := range vocab.RangesIn(first) {
		if last.Get(vocab.RangeKey(id)) != "" && !slices.Contains(c.Removed, id) {
			around = around.With(vocab.RangeKey(id), tag)
		}
	}
	return around
}
