package structure

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// The pins of a rewritten paragraph's items fall behind all that the patch writes, and then behind whatever replaces the next words.
// So they get a stand-in, at the end of the line that takes their paragraph's place: its heir.

// handOnItems also cuts the objects of a paragraph that a patch leaves out from among others which it does not change.
func (k *keeper) handOnItems(r *rewrite) {
	if r.old == nil {
		return
	}
	heirs, handed, cut := r.heirs(), make([][]text.PinID, len(r.new)), []int(nil)
	i := 0
	for pin := range k.opened().text.Pins(r.from, r.old[len(r.old)-1].from-1, itemKinds|text.KindsOf(kindStandIn)) {
		for r.old[i].to < pin.At {
			i++
		}
		orders := k.ordersToHandOn(pin, r, r.old[i])
		if heir := r.new[heirs[i]]; heir.model == i || !r.isUnchanged(heir) {
			handed[heirs[i]] = append(handed[heirs[i]], orders...)
			continue
		}
		for _, order := range orders {
			if at, found := k.opened().allStandIns()[order]; !found || at == pin.At {
				cut = append(cut, int(order))
			}
		}
	}
	for i, orders := range handed {
		if slices.Sort(orders); len(orders) > 0 {
			k.pins = append(k.pins, standInPin(r.new[i].to, text.Left, slices.Compact(orders)))
		}
	}
	slices.Sort(cut)
	k.pins = appendCut(k.pins, r.new[0].from, slices.Compact(cut))
}

// ordersToHandOn gives those of the items that a pin holds within an old line. It removes the pin if that is a stand-in.
func (k *keeper) ordersToHandOn(pin text.PlacedPin, r *rewrite, old line) []text.PinID {
	switch {
	case pin.At == r.from && pin.Side == text.Left && !pin.Dead: // It stays before the patch.
	case pin.At == old.from && pin.Dead: // It is of what was deleted before the line.
	case standsForItems(pin):
		k.unpins = append(k.unpins, text.Unpin{ID: pin.ID, At: pin.At})
		return idsOf(pin)
	case pin.Kind != kindStandIn && pin.Data != "":
		return []text.PinID{nameOf(pin)}
	}
	return nil
}

func (r *rewrite) isUnchanged(l line) bool { return l.words != "" && l.words == r.old[l.model].words }

// heirs gives a new line for each old one that has a \n: the one with its words, or else the last whose model is no later.
func (r *rewrite) heirs() []int {
	heirs, heir, next := make([]int, len(r.old)-1), 0, 0
	for i := range heirs {
		for ; next < len(r.new)-1 && r.new[next].model <= i; next++ {
			if r.new[heir].model != i || !r.isUnchanged(r.new[heir]) {
				heir = next
			}
		}
		heirs[i] = heir
	}
	return heirs
}
