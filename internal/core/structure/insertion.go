package structure

import (
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// An item and a pending insertion may lie at one offset, and the item's pins cannot tell on which side the words belong.
// So an insertion's words have a pin at either end, with an Order, and the items keep their sides of those.

// An insertion is the words of a fragment that is now in the text.
type insertion struct {
	from, to    int
	first, last int // the Orders of its own items are above first, and up to last
}

// insertionPins returns those at the two ends of a fragment.
func insertionPins(length, first, last int) (start, end text.Pin) {
	var data wire.Writer
	data.Count(first)
	data.Count(last)
	return text.Pin{Side: text.Right, Kind: kindInserted, Data: string(data)}, text.Pin{At: length, Side: text.Left, Kind: kindInserted, Data: string(data)}
}

// layerOfInsertion is for the pins of an edit that accepts one.
func layerOfInsertion(pins []text.Pin) stamp {
	data := fields(pins[slices.IndexFunc(pins, func(pin text.Pin) bool { return pin.Kind == kindInserted })].Data)
	return stamp(data.int())
}

// comeBeforeLaterInsertions is for the words of an insertion with some layer. A later insertion's is higher, and if that begins
// a paragraph it takes in whatever is put there. So its first boundary is moved behind these words, and gets no stand-in before them.
func (k *keeper) comeBeforeLaterInsertions(r *rewrite, layer stamp) {
	last := r.new[len(r.new)-1]
	r.near = slices.DeleteFunc(r.near, func(pin text.PlacedPin) bool {
		if pin.Kind != kindLayer || pin.Data == "" {
			return false
		}
		data := fields(pin.Data)
		group, index := stamp(data.uint()), data.int()
		isLater := layer < group && group < stampStep
		if isLater && pin.At == r.from && pin.Side == text.Left && !pin.Dead {
			k.pins = appendAnchor(k.pins, kindLayer, anchor{group: group, index: index, at: last.to, data: data}, !last.isEnded())
			k.unpins = append(k.unpins, text.Unpin{ID: pin.ID, At: pin.At})
		}
		return isLater
	})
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
