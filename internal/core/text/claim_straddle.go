package text

import (
	"iter"
	"maps"
	"slices"
)

// A patch straddles another edit's words if they lie between its neighbours, unseen. The two nearly always have a neighbour in common.
// But if one author has three inserts in flight at one place, somebody who has seen only the outer two has those as neighbours.
// So a patch also covers one that opens between its ends and straddles its words. As with the rest of claim_cover.go,
// whichever of the two is applied later looks for the other.

// insertsBetween yields the first slot and the insertion of each of a leaf's segments that lies between two slots.
func (l *leaf) insertsBetween(after, before slot) iter.Seq2[slot, insertion] {
	return func(yield func(slot, insertion) bool) {
		for i, char := 0, 0; i < len(l.segments) && slotOf(char, leftSide) < before; i++ {
			s, at := &l.segments[i], slotOf(char, leftSide)
			if at > after && !yield(at, l.dots.insertion(s)) {
				return
			}
			char += s.length()
		}
	}
}

// findStraddling goes on through one leaf, with the ends that findCovered has found there. It notes the patches that are open at the edit's own words.
func (m *merge) findStraddling(x *meeting, l *leaf, after, before slot) {
	if len(x.ends)+len(x.open) == 0 {
		return
	}
	if x.open == nil {
		x.open = reaching{}
	}
	own, ends := m.dot, x.ends
	if m.isCopy() {
		own = m.original[0]
	}
	for at, in := range l.insertsBetween(after, before) {
		if in.dot == own {
			ends = x.open.pass(ends, at)
			known := len(x.covered)
			x.covered = slices.AppendSeq(x.covered, maps.Values(x.open))
			slices.Sort(x.covered[known:])
			clear(x.open)
		}
	}
	x.open.pass(ends, before)
}

// pass opens and closes patches by the ends that lie before a slot, and returns the other ends.
func (r reaching) pass(ends []claim, before slot) []claim {
	for ; len(ends) > 0 && ends[0].from < before; ends = ends[1:] {
		if c := ends[0]; c.is(opens) {
			r[c.patch()] = c.claimant
		} else {
			delete(r, c.patch())
		}
	}
	return ends
}

// position is a slot of some leaf.
type position struct {
	leaf address
	slot slot
}

func (p position) before(q position) bool {
	return p.leaf.before(q.leaf) || p.leaf == q.leaf && p.slot < q.slot
}

// leavesBetween yields each leaf from one position to another, with the slots between which it has a part in that.
func (d *Doc) leavesBetween(from, to position) iter.Seq2[position, slot] {
	return func(yield func(position, slot) bool) {
		for a := from.leaf; !to.leaf.before(a); a = d.following(a) {
			after, before := startSlot, endSlot
			if a == from.leaf {
				after = from.slot
			}
			if a == to.leaf {
				before = to.slot
			}
			if !yield(position{a, after}, before) {
				return
			}
		}
	}
}

// meetStraddled adds the rivals that are open from before a patch's left neighbour up to words of their own, which it straddles.
func (m *merge) meetStraddled(x *meeting, id patchID, p Patch) {
	w := m.newCharWalk()
	first, left := w.findInBase(p.At - 1)
	last, right := w.findInBase(p.At + p.Delete)
	from, to := position{first, slotOf(left, rightSide)}, position{last, slotOf(right, leftSide)}
	unseen := m.unseenBetween(from, to)
	if len(unseen) == 0 {
		return
	}
	around := m.coverSearchFor(id).openAt(p.At - 1)
	for start, before := range m.leavesBetween(from, to) {
		for c := range m.leafAt(start.leaf).claims.since(m.covers.oldest, startSlot-1, before) {
			if _, isOpen := around[c.patch()]; isOpen && c.is(closes) && (position{start.leaf, c.to}).before(unseen[m.patches.record(c.patch()).dot]) {
				delete(around, c.patch())
			}
		}
	}
	for _, other := range slices.Sorted(maps.Keys(around)) {
		if _, hasWords := unseen[m.patches.record(other).dot]; hasWords {
			x.addRival(around[other], m.patches.copiesOf(other), 0)
		}
	}
}

// unseenBetween says where the words of each other edit begin that lie between two positions, and that the base lacks.
func (m *merge) unseenBetween(from, to position) map[dot]position {
	var unseen map[dot]position
	for start, before := range m.leavesBetween(from, to) {
		l := m.leafAt(start.leaf)
		if l.touched.allIn(&m.base) {
			continue
		}
		for at, in := range l.insertsBetween(start.slot, before) {
			if in.dot == m.dot || m.inserted(&m.base, in) {
				continue
			}
			if unseen == nil {
				unseen = map[dot]position{}
			}
			if _, known := unseen[in.dot]; !known {
				unseen[in.dot] = position{start.leaf, at}
			}
		}
	}
	return unseen
}
