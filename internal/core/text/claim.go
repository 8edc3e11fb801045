package text

import (
	"iter"
	"math"
	"slices"
	"sort"
)

// A patch claims the characters that it deletes, and the near sides of the two that it lies between in its base text.
// Two patches meet if their claims have a slot in common, or one covers the other (claim_cover.go). Claims are kept until their patch has settled.

// claim is the part of one patch's claim that lies in a run of one leaf's slots, both ends included.
type claim struct {
	from, to slot
	claimant
}

// claimant is a patchID, and then the flags below.
type claimant uint32

const (
	opens  claimant = 1 << iota // from is where the patch's whole claim begins
	closes                      // to is where it ends
	// born means that the patch has a rival in every version that has the patch, so later rivals need not tell it.
	born
	// solid is for a long deletion. It claims all that lies or comes to lie between its ends,
	// so that it needs only one claim in each leaf, however fragmented the text is.
	solid
	claimFlags = iota
)

func (c claimant) is(flags claimant) bool { return c&flags != 0 }
func (c claimant) patch() patchID         { return patchID(c >> claimFlags) }

// depth is 1 if it only opens, and -1 if it only closes.
func (c claimant) depth() int { return bit(c.is(opens)) - bit(c.is(closes)) }

func byPatch(a, b claim) int { return a.patch().compare(b.patch()) }

// pile holds claims to one slot, oldest first. Without piles, the keystrokes at one place would
// each have to move the claims of all the others. It is only appended to, so a copy of it stays valid.
type pile struct {
	slot      slot
	claimants []claimant // all born, or none
	// The last few claimants are by one author, whose next patch need not look at them.
	author authorCode
	streak int32
}

func (p *pile) add(c claimant, author authorCode) {
	if author != p.author {
		p.author, p.streak = author, 0
	}
	p.claimants, p.streak = append(p.claimants, c), p.streak+1
}

func (p pile) movedBy(distance slot) pile {
	p.slot += distance
	return p
}

// claimList is a leaf's claims.
type claimList struct {
	spread []claim // oldest first
	piles  []pile
}

func (l *claimList) isEmpty() bool { return len(l.spread)+len(l.piles) == 0 }

func (l *claimList) weight() int {
	n := capacity(l.spread) + capacity(l.piles)
	for _, p := range l.piles {
		n += capacity(p.claimants)
	}
	return n
}

// add takes a claim that is no older than those of its slot. Piles begin once there are so many claims.
func (l *claimList) add(c claim, author authorCode, pileFrom int) {
	if c.from == c.to && !c.is(solid) {
		for i := range l.piles {
			if p := &l.piles[i]; p.slot == c.from && p.claimants[0]&born == c.claimant&born {
				p.add(c.claimant, author)
				return
			}
		}
		if len(l.spread) >= pileFrom && l.hasRecentClaimTo(c.from) {
			l.piles = append(l.piles, pile{c.from, []claimant{c.claimant}, author, 1})
			return
		}
	}
	l.reserve(1)
	l.spread = append(l.spread, c)
}

// reserve grows in steps of an eighth: doubling would waste megabytes, and smaller steps make much garbage.
func (l *claimList) reserve(n int) {
	if len(l.spread)+n > cap(l.spread) {
		l.spread = cloneWithRoom(l.spread, n+len(l.spread)/8)
	}
}

func (l *claimList) hasRecentClaimTo(s slot) bool {
	recent := l.spread[max(0, len(l.spread)-64):]
	return slices.ContainsFunc(recent, func(c claim) bool { return c.from == s && c.to == s })
}

// all yields the claims in no particular order.
func (l *claimList) all(yield func(claim) bool) {
	for _, c := range l.spread {
		if !yield(c) {
			return
		}
	}
	for _, p := range l.piles {
		for _, c := range p.claimants {
			if !yield(claim{p.slot, p.slot, c}) {
				return
			}
		}
	}
}

// since yields the claims of the patches from oldest on, but for those in piles that are not strictly between two slots.
func (l *claimList) since(oldest patchID, after, before slot) iter.Seq[claim] {
	return func(yield func(claim) bool) {
		for i := len(l.spread) - 1; i >= 0 && !l.spread[i].patch().before(oldest); i-- {
			if !yield(l.spread[i]) {
				return
			}
		}
		for _, p := range l.piles {
			for i := len(p.claimants) - 1; after < p.slot && p.slot < before && i >= 0 && !p.claimants[i].patch().before(oldest); i-- {
				if !yield(claim{p.slot, p.slot, p.claimants[i]}) {
					return
				}
			}
		}
	}
}

// has reports whether a patch has a claim here.
func (l *claimList) has(id patchID) bool {
	_, found := slices.BinarySearchFunc(l.spread, id, func(c claim, id patchID) int { return c.patch().compare(id) })
	return found || slices.ContainsFunc(l.piles, func(p pile) bool {
		return slices.ContainsFunc(p.claimants, func(c claimant) bool { return c.patch() == id })
	})
}

// oldest returns the oldest patch with a claim here, if it is older than another.
func (l *claimList) oldest(than patchID) patchID {
	if len(l.spread) > 0 && l.spread[0].patch().before(than) {
		than = l.spread[0].patch()
	}
	for _, p := range l.piles {
		if p.claimants[0].patch().before(than) {
			than = p.claimants[0].patch()
		}
	}
	return than
}

// anyBefore reports whether a function returns true for any claim of the patches before one.
func (l *claimList) anyBefore(end patchID, is func(claim) bool) bool {
	if l.oldest(end) == end {
		return false
	}
	for c := range l.all {
		if c.patch().before(end) && is(c) {
			return true
		}
	}
	return false
}

// remove drops the claims, of patches before end, for which a function returns true.
func (l *claimList) remove(end patchID, goes func(claim) bool) {
	n := 0
	for n < len(l.spread) && l.spread[n].patch().before(end) {
		n++
	}
	kept := slices.DeleteFunc(l.spread[:n], goes)
	l.spread = append(kept, l.spread[n:]...)
	if cap(l.spread) > len(l.spread)*3/2 {
		l.spread = cloneWithRoom(l.spread, 0)
	}
	for i := range l.piles {
		p := &l.piles[i]
		if !p.claimants[0].patch().before(end) {
			continue
		}
		var kept []claimant
		streakStart := len(p.claimants) - int(p.streak)
		for k, c := range p.claimants {
			if !c.patch().before(end) || !goes(claim{p.slot, p.slot, c}) {
				kept = append(kept, c)
			} else if k >= streakStart {
				p.streak--
			}
		}
		p.claimants = kept
	}
	l.piles = shrinkToFit(slices.DeleteFunc(l.piles, func(p pile) bool { return len(p.claimants) == 0 }))
}

// cut divides a claim before the character whose first slot is at.
func (c claim) cut(at slot) (left, right claim) {
	return claim{c.from, at + startSlot, c.claimant &^ closes}, claim{at, c.to, c.claimant &^ opens}
}

// makeRoom leaves the new characters out of every claim that is not solid.
func (l *claimList) makeRoom(at, distance slot) {
	cuts := 0
	for i := range l.spread {
		c := &l.spread[i]
		moveFrom, moveTo := slot(bit(c.from >= at)), slot(bit(c.to >= at))
		cuts += int(moveTo-moveFrom) & bit(!c.is(solid))
		c.from, c.to = c.from+moveFrom*distance, c.to+moveTo*distance
	}
	old := len(l.spread)
	l.reserve(cuts)
	l.spread = l.spread[:old+cuts]
	for i := old - 1; cuts > 0; i-- {
		c := l.spread[i]
		if c.from < at && c.to >= at && !c.is(solid) {
			c, l.spread[i+cuts] = c.cut(at)
			l.spread[i+cuts].from += distance
			cuts--
		}
		l.spread[i+cuts] = c
	}
	for i := range l.piles {
		l.piles[i].slot += slot(bit(l.piles[i].slot >= at)) * distance
	}
}

// share returns the claims to the slots [from, to), for a leaf that has only those.
func (l *claimList) share(from, to slot) (part claimList) {
	start := max(from, 0)
	for _, c := range l.spread {
		if c.to < from || c.from >= to || from == to && !c.is(solid) {
			continue
		}
		if c.to >= to {
			c, _ = c.cut(to)
			if c.is(solid) {
				c.to = to // so that it takes in what is added at the leaf's end
			}
		}
		if c.from < from {
			_, c = c.cut(from)
			if c.is(solid) {
				c.from = start + startSlot // and at its start
			}
		}
		part.spread = append(part.spread, claim{c.from - start, c.to - start, c.claimant})
	}
	for _, p := range l.piles {
		if from <= p.slot && p.slot < to {
			part.piles = append(part.piles, p.movedBy(-start))
		}
	}
	part.spread = shrinkToFit(part.spread)
	return part
}

// join adds the claims of the next leaf, whose first slot becomes start.
func (l *claimList) join(next *claimList, start slot) {
	l.spread = cloneWithRoom(l.spread, len(next.spread))
	for _, c := range next.spread {
		l.spread = append(l.spread, claim{max(c.from, 0) + start, c.to + start, c.claimant})
	}
	slices.SortStableFunc(l.spread, byPatch)
	for _, p := range next.piles {
		l.piles = append(l.piles, p.movedBy(start))
	}
}

// run is a range of one leaf's slots, both ends included, that a patch is about to claim.
type run struct {
	leaf     address
	from, to slot
}

// meets reports whether a claim has a slot in common with some runs, which are in order.
func (c claim) meets(runs []run, areSolid bool) bool {
	if c.from == c.to && c.from.isPurged() && !areSolid {
		return false // The runs would have left its characters out, had they still been there.
	}
	i := sort.Search(len(runs), func(i int) bool { return runs[i].to >= c.from })
	return i < len(runs) && runs[i].from <= c.to
}

// endSlot is beyond every slot.
const endSlot slot = math.MaxInt32
