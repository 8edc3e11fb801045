package review

import (
	"math"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// A suggestion is accepted on its author's base, so its words tie with any that have since been typed at the same place, and the edits' keys break the tie.
// But the reviewer was shown it on one side of those. So its acceptance gets a key that is higher or lower than all of theirs.

// Order says where an acceptance's words go among others that were inserted at the same place: behind them if it is above 0, and ahead if it is below.
// Of two acceptances that go the same way, the one whose Order is further from 0 goes further.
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

// order is for a suggestion whose margins have been placed. If some of its words must go behind others, and some ahead, it also gives the offsets of the latter.
// A replacement's words go before those that it deletes, so only a pure insert ties at a guard's end.
func (s *Suggestion) order(d *text.Doc) (order Order, aheadAt []int) {
	if s.Mode != Suggest {
		return 0, nil
	}
	var behind, ahead Order
	for i := range len(s.margins) / 2 {
		g := s.Guards[i]
		if g.changesStart() && s.margins[2*i].At < g.From {
			_, greatest := d.UnseenKeys(s.Base, g.atBase)
			for behind = max(behind, 1); behind < FurthestOrder && behind.Key(0) <= greatest; {
				behind++
			}
		}
		if g.appends() && g.To < s.margins[2*i+1].At {
			least, _ := d.UnseenKeys(s.Base, g.endAtBase())
			for ahead = min(ahead, -1); ahead > -FurthestOrder && ahead.Key(math.MaxUint64) >= least; {
				ahead--
			}
			aheadAt = append(aheadAt, g.endAtBase())
		}
	}
	if behind == 0 {
		return ahead, nil
	}
	return max(behind, -ahead), aheadAt // The complement of an Order's key is one of the opposite Order.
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
