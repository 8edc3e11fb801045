package pins

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// The properties of an item's definition that this package reads.
const (
	ItemType   = "type"
	ItemText   = "text"   // an object's or a note's words, or a piece of a field's code
	ItemTarget = "target" // a bookmark's name, a link's address, or a simple field's code
	ItemLabel  = "label"  // a note's own mark, if it is not numbered
	ItemFormat = "format" // of a note's number, as in Level
	ItemWords  = "words"  // at the end of a field or a control: the Fingerprint of what it held at the import

	ItemReferences = "references" // those within a note: see NoteReferences
)

// The types of item that this package reads. Those in objectTypes are shown as objects, and any other is passed over.
const (
	Bookmark    = "bookmark" // its start
	FieldStart  = "field_start"
	FieldCode   = "field_code"
	FieldResult = "field_result" // ends the code
	FieldEnd    = "field_end"
	Link        = "link" // this and the next three open a wrapper
	Control     = "control"
	SimpleField = "simple_field"
	Wrapper     = "wrapper"
	WrapperEnd  = "wrapper_end"
	Footnote    = "footnote"
	Endnote     = "endnote"
)

var objectTypes = []string{Footnote, Endnote, "page_break", "picture", "text_box", "equation", "symbol", "object"}

// IsObject reports whether an item of this type is shown as an object.
func IsObject(itemType string) bool { return slices.Contains(objectTypes, itemType) }

// canBeCut is false of the parts of something that may reach beyond the words which went.
func canBeCut(itemType string) bool { return IsObject(itemType) || itemType == Bookmark }

// OpensWrapper reports whether an item of this type is ended by a WrapperEnd.
func OpensWrapper(itemType string) bool {
	return itemType == Link || itemType == Control || itemType == SimpleField || itemType == Wrapper
}

var itemKinds = text.KindsOf(kindItem, kindLandmark)

// Item is something of no width in a paragraph.
type Item struct {
	At int
	// Order is the item's place among all that the import held, and names it.
	Order int
	Props Props

	name   int // its Order, unless it is a copy: see copy.go
	group  stamp
	isSoft bool
	source int // the paragraph that it was imported in
	def    Def
	pins   anchorPins
}

// Type is the item's ItemType.
func (it Item) Type() string { return it.Props[ItemType] }

// Items returns those of the paragraphs that touch a range, in order.
func (d *Document) Items(from, to int) []Item {
	items := d.items(from, to, itemKinds)
	for i := range items {
		items[i].Props = d.defs.get(items[i].def)
	}
	return items
}

// items leaves their Props out.
func (d *Document) items(from, to int, kinds text.PinKinds) (items []Item) {
	all := d.Paragraphs()
	first, last := indexAt(all, from), indexAt(all, to)
	fates := d.allFates()
	// The items of a deleted paragraph lie at the start of the next.
	from, to = fates.inserted.widen(all[first].From, min(all[last].To+1, d.text.Len()))
	anchors := d.readAnchors(from, d.reachOfStandIns(to, kinds), kinds)
	anchors = slices.CompactFunc(anchors, func(a, b anchor) bool { return a.index == b.index && a.group == 0 }) // Two restores at once may both bring one back.
	items = make([]Item, 0, len(anchors))
	least := 0 // Items keep their order. But those whose words are gone lie behind all that has been written there, and say nothing of the rest.
	var group stamp
	for _, a := range anchors {
		if a.group != group {
			group, least = a.group, 0
		}
		def, source, wasMoved := Def(a.data.int()), a.data.int(), a.data.int() != 0
		isCut := fates.cut.has(a.index)
		if fates.removed[a.index%copyStep] || fates.retired.has(a.index) || isCut && canBeCut(d.defs.value(def, ItemType)) {
			continue
		}
		if group == 0 {
			a.at = fates.inserted.place(a.index, a.at)
		}
		a.at = max(least, a.at)
		i := indexAt(all, a.at)
		if deleted, struck := fates.of(source, &all[i]); deleted && a.at == all[i].From {
			if struck && !wasMoved || i == 0 || !all[i-1].mayBeRewritten() {
				continue
			}
			i--
			a.at = all[i].To
		}
		if !isCut {
			least = a.at
		}
		if i <= last && i >= first {
			items = append(items, Item{At: a.at, Order: a.index % copyStep, name: a.index, group: a.group, isSoft: a.isSoft, source: source, def: def, pins: a.pins})
		}
	}
	if group != 0 {
		items = withoutDoubles(items)
	}
	byOffset := func(a, b Item) int { return cmp.Or(a.At-b.At, a.Order-b.Order) }
	if !slices.IsSortedFunc(items, byOffset) {
		slices.SortStableFunc(items, byOffset)
	}
	return items
}

// withoutDoubles keeps one copy of each item. Concurrent edits may have made several.
func withoutDoubles(items []Item) []Item {
	seen := map[int]bool{}
	slices.Reverse(items)
	items = slices.DeleteFunc(items, func(it Item) bool {
		isDouble := seen[it.Order]
		seen[it.Order] = true
		return isDouble
	})
	slices.Reverse(items)
	return items
}

// allLandmarks leaves their Props out, because there are many and most are not looked at.
func (d *Document) allLandmarks() []Item {
	if d.landmarks == nil {
		d.landmarks = d.items(0, d.text.Len(), text.KindsOf(kindLandmark))
	}
	return d.landmarks
}
