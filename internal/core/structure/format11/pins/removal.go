package pins

import (
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A move or a restore pins an item anew, so an edit cannot see all the pins that an item has, or is about to get.
// One that removes an item therefore also leaves a removal, which names its Order. Only a restore that has seen that undoes it.

func ordersIn(removal text.PlacedPin) (orders []int) {
	data := fields(removal.Data)
	first, more := data.int(), data.int()
	for i := range more + 1 {
		orders = append(orders, first+i)
	}
	return orders
}

// Removed is the set of items, by Order, that have a removal. For a fragment, it is those that it would delete.
func (d *Document) Removed() map[int]bool {
	removed := map[int]bool{}
	for pin := range d.text.Pins(0, d.text.Len(), text.KindsOf(kindRemoval)) {
		for _, order := range ordersIn(pin) {
			removed[order] = true
		}
	}
	return removed
}
