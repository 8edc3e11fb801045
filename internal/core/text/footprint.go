package text

import (
	"iter"
	"math"
	"slices"
	"sort"
)

// A patch's span is all that lies, or comes to lie, between its two neighbours in its base text. The patch has a footprint there until it has settled.
//
// It leaves a footprint in the leaf of each neighbour. For the leaves between those it leaves one in their blocks, whose slots are the sides of leaves,
// and for the blocks between those in the document likewise. So a span of any length takes five footprints at most.

// footprint is the part of a span that lies in one leaf or block, or in the document. It has both its slots.
type footprint struct {
	from, to slot // beforeAll and endSlot where the span goes on
	marker
}

const (
	beforeAll = startSlot - 1
	endSlot   = slot(math.MaxInt32)
)

// marker is a patchID, and then the flags below.
type marker uint32

const (
	// born means that the patch's site had seen one of its rivals. It is then in conflict in every version that has it, and need not be told of others.
	born marker = 1 << iota
	// echo is for a copy of a patch. Only later rivals look at it, since the first copy speaks for all in a conflict.
	echo
	// exact is not for a span, but for characters that the patch replaced. It takes in nothing that comes to lie among them. See meetOwn.
	exact
	// told means that every site has seen one of the patch's rivals by now, so it need not be told of others either. Searches set it as they come by.
	told
	markerFlags = iota
)

func markerOf(id patchID, flags marker) marker { return marker(id)<<markerFlags | flags }

func (m marker) is(flags marker) bool { return m&flags != 0 }
func (m marker) flags() marker        { return m & (1<<markerFlags - 1) }
func (m marker) patch() patchID       { return patchID(m >> markerFlags) }

// opens and closes report whether the footprint has an end that bounds a conflict, if its patch is in one.
func (m footprint) opens() bool  { return m.from != beforeAll && !m.is(echo|exact) }
func (m footprint) closes() bool { return m.to != endSlot && !m.is(echo|exact) }
func (m footprint) hasEnd() bool { return m.opens() || m.closes() }
func (m footprint) depth() int   { return bit(m.opens()) - bit(m.closes()) }

// onlyPasses is true of what a split leaves of a footprint between its ends.
func (m footprint) onlyPasses() bool { return m.from == beforeAll && m.to == endSlot }

// shape is the footprint without its patch.
func (m footprint) shape() footprint { return footprint{m.from, m.to, m.flags()} }

func byPatch(a, b footprint) int { return a.patch().compare(b.patch()) }

// moved is for slots that are added before one, or taken away if the distance is negative.
func (m footprint) moved(at, distance slot) footprint {
	m.from += slot(bit(m.from >= at)) * distance
	m.to += slot(bit(m.to >= at)&bit(m.to != endSlot)) * distance
	return m
}

// within gives the footprint's part in the slots [from, to), for a leaf or a block that has only those.
func (m footprint) within(from, to slot) (part footprint, ok bool) {
	start := max(from, 0)
	part = footprint{beforeAll, endSlot, m.marker}
	if m.is(exact) {
		part.from, part.to = 0, to-start+startSlot
	}
	if m.from >= from {
		part.from = m.from - start
	}
	if m.to < to {
		part.to = m.to - start
	}
	return part, m.to >= from && m.from < to && part.from <= part.to
}

// footprintList has the footprints of a leaf, a block or the document.
type footprintList struct {
	spread   []footprint // oldest first
	piles    []pile      // in the order of their newest patches
	lastBorn int         // at least so many of the last that are spread are born
}

func (l *footprintList) isEmpty() bool { return len(l.spread)+len(l.piles) == 0 }

func (l *footprintList) clone() footprintList {
	return footprintList{cloneWithRoom(l.spread, bit(len(l.spread) > 0)), slices.Clone(l.piles), l.lastBorn}
}

func (l *footprintList) weight() int {
	n := capacity(l.spread) + capacity(l.piles)
	for _, p := range l.piles {
		n += capacity(p.patches) * bit(!p.onlyPasses()) // That shares the patches of the pile that it was split from.
	}
	return n
}

// ends yields the footprints that have an end, in no particular order.
func (l *footprintList) ends(yield func(footprint) bool) {
	for _, m := range l.spread {
		if m.hasEnd() && !yield(m) {
			return
		}
	}
	for i := range l.piles {
		for k, p := 0, &l.piles[i]; p.hasEnd() && k < len(p.patches); k++ {
			if !yield(p.footprintOf(p.patches[k])) {
				return
			}
		}
	}
}

// endsOf is ends for the patches [first, end).
func (l *footprintList) endsOf(first, end patchID) iter.Seq[footprint] {
	return l.of(first, end, footprint.hasEnd)
}

// of yields the footprints of the patches [first, end) whose shapes a function accepts.
func (l *footprintList) of(first, end patchID, accepts func(footprint) bool) iter.Seq[footprint] {
	return func(yield func(footprint) bool) {
		for _, m := range l.spread[l.countBefore(first):] {
			if !m.patch().before(end) {
				break
			} else if accepts(m) && !yield(m) {
				return
			}
		}
		for i := range l.piles {
			p := &l.piles[i]
			if !accepts(p.footprint) {
				continue
			}
			for _, id := range p.patches[p.countBefore(first):p.countBefore(end)] {
				if !yield(p.footprintOf(id)) {
					return
				}
			}
		}
	}
}

func (l *footprintList) countBefore(id patchID) int {
	return sort.Search(len(l.spread), func(i int) bool { return !l.spread[i].patch().before(id) })
}

// oldest returns the oldest patch with a footprint here, if it is older than another.
func (l *footprintList) oldest(than patchID) patchID {
	if len(l.spread) > 0 && l.spread[0].patch().before(than) {
		than = l.spread[0].patch()
	}
	for _, p := range l.piles {
		if p.patches[0].before(than) {
			than = p.patches[0]
		}
	}
	return than
}

// remove drops the footprints, of patches before end, for which a function returns true.
// A pile that only passes loses just those before sure, so that it goes on sharing its patches.
func (l *footprintList) remove(sure, end patchID, goes func(footprint) bool) {
	n := l.countBefore(end)
	l.lastBorn = min(l.lastBorn, len(l.spread)-n)
	l.spread = append(slices.DeleteFunc(l.spread[:n], goes), l.spread[n:]...)
	if cap(l.spread) > len(l.spread)*3/2 {
		l.spread = cloneWithRoom(l.spread, 0)
	}
	for i := range l.piles {
		p := &l.piles[i]
		if p.onlyPasses() {
			p.patches = p.patches[p.countBefore(sure):]
			p.streak = min(p.streak, int32(len(p.patches)))
			continue
		}
		n := p.countBefore(end)
		var kept []patchID
		for _, id := range p.patches[:n] {
			if !goes(p.footprintOf(id)) {
				kept = append(kept, id)
			}
		}
		p.streak = min(p.streak, int32(len(p.patches)-n))
		if p.patches = p.patches[n:]; len(kept) > 0 {
			p.patches = append(kept, p.patches...)
		}
	}
	l.piles = shrinkToFit(slices.DeleteFunc(l.piles, func(p pile) bool { return len(p.patches) == 0 }))
	l.sortPiles()
}

func (l *footprintList) dropBefore(id patchID) {
	l.remove(id, id, func(footprint) bool { return true })
}

// makeRoom moves the slots from one on.
func (l *footprintList) makeRoom(at, distance slot) {
	var flags marker
	for i, m := range l.spread {
		l.spread[i], flags = m.moved(at, distance), flags|m.marker
	}
	for i := range l.piles {
		l.piles[i].footprint = l.piles[i].moved(at, distance)
	}
	for i := len(l.spread) - 1; flags.is(exact) && i >= 0; i-- {
		if m := l.spread[i]; m.is(exact) && m.from < at && at <= m.to {
			l.spread = slices.Replace(l.spread, i, i+1, footprint{m.from, at + startSlot, m.marker}, footprint{at + distance, m.to, m.marker})
		}
	}
}

func (l *footprintList) closeUp(runs purgedRuns) {
	move := func(m *footprint) {
		if m.from != beforeAll {
			m.from = runs.after(m.from)
		}
		if m.to != endSlot {
			m.to = runs.after(m.to)
		}
	}
	for i := range l.spread {
		move(&l.spread[i])
	}
	for i := range l.piles {
		move(&l.piles[i].footprint)
	}
}

// share returns the footprints of the slots [from, to), for a leaf or a block that has only those.
func (l *footprintList) share(from, to slot) (shared footprintList) {
	for _, m := range l.spread {
		if part, ok := m.within(from, to); ok {
			shared.spread = append(shared.spread, part)
		}
	}
	for _, p := range l.piles {
		part, ok := p.within(from, to)
		// Only one part may append to the patches where they lie: that with the pile's first end.
		if hasFirstEnd := part.from != beforeAll || p.from == beforeAll && part.to != endSlot; !hasFirstEnd {
			p.patches = slices.Clip(p.patches)
		}
		if p.footprint = part; ok {
			shared.piles = append(shared.piles, p)
		}
	}
	shared.spread = shrinkToFit(shared.spread)
	return shared
}

// canJoin is false while a pile goes on from one list into the next, since it would have to be taken apart.
func (l *footprintList) canJoin(next *footprintList) bool {
	return !slices.ContainsFunc(l.piles, func(p pile) bool { return p.to == endSlot }) &&
		!slices.ContainsFunc(next.piles, func(p pile) bool { return p.from == beforeAll })
}

// joined adds the footprints of the next leaf or block, whose first slot becomes start.
func (l *footprintList) joined(next *footprintList, start slot) footprintList {
	moved := next.clone()
	moved.makeRoom(startSlot, start)
	all := slices.Concat(l.spread, moved.spread)
	slices.SortStableFunc(all, byPatch)
	both := footprintList{spread: all[:0], piles: slices.Concat(l.piles, moved.piles)}
	span := -1 // the last footprint that is not exact
	for _, m := range all {
		if span >= 0 && both.spread[span].marker|told == m.marker|told {
			both.spread[span].to = m.to
			continue
		}
		if !m.is(exact) {
			span = len(both.spread)
		}
		both.spread = append(both.spread, m)
	}
	both.sortPiles()
	return both
}
