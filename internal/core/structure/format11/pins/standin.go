package pins

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Once the words on both sides of an anchor have been replaced, its pins lie behind all the new ones. So a replacement that
// begins at some anchors leaves a stand-in for them: one pin at the start of its words, whose data is their IDs.
// It stays with the character after it, or at a paragraph's start with the \n before. The next such replacement removes it.

// The items of a rewritten paragraph have one too, at the end of its new words, and its bookmarks at their start. That has their Orders, and no IDs.

// nameOf is what a stand-in knows an anchor by, given its own pin. An ID is as small as an Order by a chance of one in 2^33.
func nameOf(pin text.PlacedPin) text.PinID {
	if !itemKinds.Has(pin.Kind) {
		return pin.ID
	}
	data := fields(pin.Data)
	_, order := data.uint(), data.int()
	return text.PinID(order)
}

func idsOf(standIn text.PlacedPin) (ids []text.PinID) {
	for data := fields(strings.TrimPrefix(standIn.Data, endPrefix)); data != ""; {
		ids = append(ids, text.PinID(data.uint()))
	}
	return ids
}

// allStandIns gives their offsets, by the ID of each anchor. Of an anchor's several, the first counts. It also finds the pauses.
func (d *Document) allStandIns() map[text.PinID]int {
	if d.standIns != nil {
		return d.standIns
	}
	d.standIns, d.pauses = map[text.PinID]int{}, map[text.PinID]stretches{}
	for pin := range d.text.Pins(0, d.text.Len(), text.KindsOf(kindStandIn)) {
		for _, id := range idsOf(pin) {
			switch _, found := d.standIns[id]; {
			case found && isEnd(pin):
				d.pauses[id] = d.pauses[id].openedAt(pin.At)
			case found:
				d.pauses[id].closeAt(pin.At)
			case !isEnd(pin):
				d.standIns[id] = pin.At
			}
		}
	}
	return d.standIns
}

// reachOfStandIns is how far the pins lie of some kinds of anchor that are at or before an offset.
func (d *Document) reachOfStandIns(to int, kinds text.PinKinds) int {
	standIns, reach := d.allStandIns(), to
	if len(standIns) == 0 {
		return to
	}
	for pin := range d.text.Pins(to, d.text.Len(), kinds) {
		if at, found := standIns[nameOf(pin)]; found && at <= to {
			reach = pin.At
		}
	}
	return reach
}
