package review

import (
	"math"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// typedWithKey has a suggestion of 1305 for 30, and an edit that has then put brackets around the 30.
func typedWithKey(key uint64, e text.Edit) *paper {
	s := newPaper("pay 30 days")
	s.suggestAs("a:1", "ann", rewriteOf30(text.Patch{Insert: "1"}, text.Patch{At: 2, Insert: "5"})(s.newest()))
	s.keys, e.Patches = key-1, []text.Patch{{At: 4, Insert: "("}, {At: 6, Insert: ")"}}
	s.edit(e)
	s.keys = 100
	return s
}

func TestNoKeyOfTypedWordsGetsPastAnAcceptance(t *testing.T) {
	for _, key := range []uint64{5, 1<<48 - 1, 1 << 63, 0xffff << 48, math.MaxUint64} {
		for _, hash := range []uint64{7, 1 << 47, math.MaxUint64 - 7} {
			if got, _, _ := typedWithKey(key, text.Edit{}).acceptAsListed("a:1", hash); got != "pay (1305) days" {
				t.Errorf("with the key %x and the hash %x, the text is %q", key, hash, got)
			}
		}
	}
}

func TestAnAcceptancePassesAnEarlierOneOrIsRefused(t *testing.T) {
	for order, want := range map[Order]string{1: "pay (1305) days", FurthestOrder - 1: "pay (1305) days", FurthestOrder: "pay (30) days"} {
		s := typedWithKey(order.Key(math.MaxUint64), text.Edit{Sides: []text.PatchSide{{At: 4, Behind: true}, {At: 6}}})
		if got, _, _ := s.acceptAsListed("a:1", 7); got != want {
			t.Errorf("beside one of the order %d, the text is %q", order, got)
		}
	}
}
