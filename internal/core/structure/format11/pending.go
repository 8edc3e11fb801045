package format11

import (
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11/pins"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Pending has a file's tracked changes that nobody has decided, by their suggestions' IDs: the words and the pins of each one's guard.
// Those pins name definitions that the conversion removes. So it keeps what each does.
type Pending map[string]pins.Fragment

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

// ChangeOf returns what a suggestion does which was Pending at the conversion. Detail.Complete adds the rest.
func ChangeOf(s *sheet.Sheet, suggestion string) (c vocab.Tracked, found bool) {
	r := wire.NewReader([]byte(s.Value(changePrefix + suggestion)))
	inserted, err := sheet.DecodeSlice(r.Text())
	for c.Inserted = inserted; len(r.Rest()) > 0 && r.Err() == nil; {
		c.Removed = append(c.Removed, sheet.ID(r.Text()))
	}
	return c, err == nil
}
