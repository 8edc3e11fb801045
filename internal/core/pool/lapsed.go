package pool

import (
	"cmp"
	"math"

	"github.com/google/btree"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// lapsedHolds are the copies that were open when their day ended. They pay for nothing more, but their date
// may be opened again, and must then have their tokens. A book cannot free them by itself, since their keeper
// may have spent them in an entry that is still to come. So the keeper's log discards them.
type lapsedHolds struct{ tree *btree.BTreeG[lapsedHold] }

type lapsedHold struct {
	keeper mesh.Site
	day    Day
	holdKey
	tokens  int64
	spender Spender
}

func newLapsedHolds() lapsedHolds {
	return lapsedHolds{btree.NewG(treeDegree, func(a, b lapsedHold) bool {
		return cmp.Or(cmp.Compare(a.keeper, b.keeper), cmp.Compare(a.day, b.day), cmp.Compare(a.id, b.id), cmp.Compare(a.maker, b.maker)) < 0
	})}
}

func (l lapsedHolds) clone() lapsedHolds { return lapsedHolds{l.tree.Clone()} }

func (l lapsedHolds) add(h lapsedHold) { l.tree.ReplaceOrInsert(h) }

// addAll takes over the holds of a day that ends.
func (l lapsedHolds) addAll(day Day, h *holds) {
	h.open.Ascend(func(c *holdCopy) bool {
		l.add(lapsedHold{c.keeper, day, c.holdKey, c.tokens, c.spender})
		return true
	})
}

// remove takes out the copy that an op names. A book from format 8 lacks those that had lapsed by then.
func (l lapsedHolds) remove(op Op) (lapsedHold, bool) {
	for keeper := range mesh.Everyone.All() {
		if h, found := l.tree.Delete(lapsedHold{keeper: keeper, day: op.Day, holdKey: holdKey{op.hold, op.copy}}); found {
			return h, true
		}
	}
	return lapsedHold{}, false
}

func (l lapsedHolds) pass(op Op) {
	if h, found := l.remove(op); found {
		h.keeper = op.peer.Site
		l.add(h)
	}
}

// discardLapsed returns the tokens of this log's lapsed holds to their dates.
func (a *Account) discardLapsed(t *cycle) {
	if t.day > a.ahead.day && a.ahead.holds.open.Len() > 0 {
		t.ops = append(t.ops, Op{kind: opDiscard, Day: t.day}) // It only opens the day, so that they lapse.
	}
	discards := 0
	for keeper := range mesh.Everyone.All() {
		if !a.keeps(keeper) {
			continue
		}
		a.ahead.lapsed.tree.AscendRange(lapsedHold{keeper: keeper}, lapsedHold{keeper: keeper, day: math.MaxInt64}, func(h lapsedHold) bool {
			if discards < maxDiscards {
				t.ops = append(t.ops, Op{kind: opDiscard, Day: h.day, hold: h.id, copy: h.maker, frees: h.tokens, spender: h.spender})
				discards++
			}
			return discards < maxDiscards
		})
	}
}

func (l lapsedHolds) encode(w *wire.Writer) {
	w.Count(l.tree.Len())
	l.tree.Ascend(func(h lapsedHold) bool {
		w.Byte(byte(h.keeper))
		w.Uint(uint64(h.day))
		w.Text(h.id)
		w.Byte(byte(h.maker))
		w.Uint(uint64(h.tokens))
		h.spender.encode(w)
		return true
	})
}

func (l lapsedHolds) decode(r *wire.Reader) {
	for range r.Count() {
		l.add(lapsedHold{r.Site(), Day(decodeAmount(r)), holdKey{r.Text(), r.Site()}, decodeAmount(r), decodeSpender(r)})
	}
}
