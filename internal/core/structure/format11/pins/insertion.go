package pins

import (
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// An item and a pending insertion may lie at one offset, and the item's pins cannot tell on which side the words belong.
// So an insertion's words have a pin at either end, with an Order, and the items keep their sides of those.

// An insertion is the words of a fragment that is now in the text.
type insertion struct {
	from, to    int
	first, last int // the Orders of its own items are above first, and up to last
}

// insertions are in the order of the import, and so of the text.
type insertions []insertion

func (d *Document) readInsertions() (all insertions) {
	starts := map[string]int{}
	for pin := range d.text.Pins(0, d.text.Len(), text.KindsOf(kindInserted)) {
		if data := fields(pin.Data); pin.Side == text.Right {
			starts[pin.Data] = pin.At
		} else {
			all = append(all, insertion{starts[pin.Data], pin.At, data.int(), data.int()})
		}
	}
	slices.SortFunc(all, func(a, b insertion) int { return a.first - b.first })
	return all
}

// widen gives the range in which the pins may lie of the items that belong in another.
func (all insertions) widen(from, to int) (int, int) {
	for _, in := range all {
		if in.from <= to {
			to = max(to, in.to)
		}
	}
	for _, in := range slices.Backward(all) {
		if in.to >= from {
			from = min(from, in.from)
		}
	}
	return from, to
}

// place moves an item to its own side of the insertions before and after it.
func (all insertions) place(order, at int) int {
	next := sort.Search(len(all), func(i int) bool { return all[i].first > order })
	if next < len(all) {
		at = min(at, all[next].from)
	}
	if next > 0 && order > all[next-1].last {
		at = max(at, all[next-1].to)
	} else if next > 0 {
		at = min(at, all[next-1].to)
	}
	return at
}
