package review

import "unicode/utf8"

// A suggestion is accepted on its author's base, so its words tie with any that have since been typed at the same place, and the edits' keys break the tie.
// But the reviewer was shown it on one side of those. So its acceptance gets a key that is very high or very low.

// Order says where an acceptance's words go among others that were inserted at the same place.
type Order uint8

const (
	AnyOrder Order = iota
	Last
	First
)

// Orders lists them all, for whoever must recognise an acceptance by its key.
var Orders = []Order{AnyOrder, Last, First}

// Key gives the key of an acceptance that has a hash. Half of what a dedup record keeps of it is left.
func (o Order) Key(hash uint64) uint64 {
	const top = 0xffff << 48
	switch o {
	case Last:
		return hash | top
	case First:
		return hash &^ top
	}
	return hash
}

// order is for a suggestion whose margins have been placed. A replacement's words go before those that it deletes, so only a pure insert ties at a guard's end.
func (s *Suggestion) order() (order Order) {
	if s.Mode != Suggest {
		return AnyOrder
	}
	for i := range len(s.margins) / 2 {
		g := s.Guards[i]
		if g.changesStart() && s.margins[2*i].At < g.From {
			return Last
		}
		if g.changesEnd() && g.Patches[len(g.Patches)-1].At == utf8.RuneCountInString(g.Words) && g.To < s.margins[2*i+1].At {
			order = First
		}
	}
	return order
}
