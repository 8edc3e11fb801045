package review

import (
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// If a suggestion is accepted on its author's base, its words tie with any that have since been typed at the same place, and the edits' keys break the tie.
// But the reviewer was shown it on one side of those. So its acceptance says which side it takes, and its key passes those of any others that took it.

// Order shapes the key of an acceptance that takes sides. Of two that go the same way, the one with the greater Order goes further.
// Only releases before 0.3 gave one below 0.
type Order int8

// FurthestOrder bounds an Order either way, for whoever must recognise an acceptance by its key.
const FurthestOrder Order = 32

// Key gives the key of an acceptance that has a hash. Half of what a dedup record keeps of it is left.
func (o Order) Key(hash uint64) uint64 {
	const rest = 1<<48 - 1
	switch {
	case o > 0:
		return (0xffff-uint64(FurthestOrder-o))<<48 | hash&rest
	case o < 0:
		return uint64(FurthestOrder+o)<<48 | hash&rest
	}
	return hash
}

// takeSides is for the acceptance, on its base, of a suggestion whose margins have been placed. It fails if it would have to pass the FurthestOrder.
// A replacement's words go before those that it deletes, so only a pure insert ties at a guard's end.
func (s *Suggestion) takeSides(d *text.Doc, acceptance *Decision) (ok bool) {
	if s.Mode != Suggest {
		return true
	}
	pass := func(key uint64) {
		for acceptance.Order <= FurthestOrder && acceptance.Order.Key(0) <= key {
			acceptance.Order++
		}
	}
	for i := range len(s.margins) / 2 {
		g := s.Guards[i]
		if g.changesStart() && g.Patches[0].Insert != "" && s.margins[2*i].At < g.From {
			acceptance.Sides = append(acceptance.Sides, text.PatchSide{At: g.atBase, Behind: true})
			pass(d.UnseenAt(s.Base, g.atBase).Behind)
		}
		if g.appends() && g.To < s.margins[2*i+1].At {
			acceptance.Sides = append(acceptance.Sides, text.PatchSide{At: g.endAtBase()})
			pass(d.UnseenAt(s.Base, g.endAtBase()).Ahead)
		}
	}
	return acceptance.Order <= FurthestOrder
}

func (g Guard) endAtBase() int { return g.atBase + utf8.RuneCountInString(g.Words) }

func (g Guard) appends() bool {
	return len(g.Patches) > 0 && g.Patches[len(g.Patches)-1].At == utf8.RuneCountInString(g.Words)
}

// isParted reports whether words have come between two guards that both write where they met. Those were to be one insert, so its words have changed.
func (s *Suggestion) isParted() bool {
	for i, next := range s.Guards[1:] {
		g := s.Guards[i]
		if g.To < next.From && next.changesStart() && next.Patches[0].Insert != "" && g.appends() && g.endAtBase() == next.atBase {
			return s.Mode == Suggest
		}
	}
	return false
}
