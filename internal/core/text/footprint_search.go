package text

import "slices"

// search finds a patch's rivals among the footprints. A span shares a gap with the patch's if it is open where that begins, or opens within it.
//
// Once the patch has a rival that its site had seen, it is born in conflict, and passes over the rivals that are too:
// neither has anything to learn. So a crowd costs each patch little.
type search struct {
	*Doc
	base, seen versionSet
	seenByAll  versionSet
	author     authorCode
	login      string
	oldest     patchID   // the base has all patches before it
	earlier    dots      // the copies of the edit that came before it
	original   patchID   // the first patch of the first of those
	old        *oldPatch // nil unless it is from before format 12

	isBorn bool
	rivals []marker // enough to tell which versions have a conflict
	reader *excerptReader
}

func (m *merge) newSearch() search { return m.newSearchBy(codeOfAuthor(m.edit)) }

func (m *merge) newSearchBy(author authorCode) search {
	s := search{Doc: m.Doc, base: m.base, seen: m.seen, oldest: m.patches.firstOutside(m.base.vector), earlier: noDots}
	s.author, s.login = author, LoginOf(m.edit.Author.Name)
	m.seenBy[m.edit.Site] = m.seen.vector
	s.seenByAll = versionSetOf(m.seenBy[0].Meet(m.seenBy[1]).Meet(m.seenBy[2]).Join(m.watermark))
	return s
}

func (s *search) between(from, to position) {
	last := func(a address) slot {
		if a == to.leaf {
			return to.slot
		}
		return endSlot
	}
	s.scanLeaf(from.leaf, wanted{beforeAll, last(from.leaf), from.slot})
	s.scan(&s.blocks[from.leaf.block].footprints, around(from.leaf.leaf, from.leaf.leaf), true)
	if s.partition != nil {
		s.scan(&s.partition.wide, around(from.leaf.block, from.leaf.block), false)
	}
	s.scan(&s.footprints, around(from.leaf.block, from.leaf.block), s.partition == nil)
	if from.leaf.block != to.leaf.block {
		s.oldest = s.patches.firstOutsideFrom(s.oldest, &s.base)
	}
	for a := s.following(from.leaf); !to.leaf.before(a); {
		if s.canPassBlock(&s.blocks[a.block].openings) {
			a = address{a.block + 1, 0}
			continue
		}
		s.prefetchAfter(a, to.leaf)
		s.scanLeaf(a, wanted{startSlot, last(a), startSlot})
		a = s.following(a)
	}
}

// prefetchAfter keeps the next leaves of a long span on their way from memory: the nearer one's newest footprints, and the further one's lists.
func (s *search) prefetchAfter(a, last address) {
	leaves := s.blocks[a.block].leaves
	if a.block == last.block {
		leaves = leaves[:last.leaf+1]
	}
	if i := a.leaf + 2*spansAhead; i < len(leaves) {
		prefetchAt(&leaves[i].footprints)
		prefetchAt(&leaves[i].owner)
	}
	if i := a.leaf + spansAhead; i < len(leaves) {
		l := &leaves[i].footprints
		prefetch(l.spread[max(0, len(l.spread)-16):])
		prefetch(l.piles[max(0, len(l.piles)-16):])
	}
}

// wanted describes the footprints that open from one slot to another, and close no sooner than a third.
type wanted struct{ firstFrom, lastFrom, firstTo slot }

// around wants the footprints that have all of some characters, leaves or blocks.
func around(first, last int) wanted {
	return wanted{beforeAll, slotOf(first, leftSide), slotOf(last, rightSide)}
}

func (w wanted) accepts(m footprint) bool {
	return bit(w.firstFrom <= m.from)&bit(m.from <= w.lastFrom)&bit(w.firstTo <= m.to) != 0
}

func (s *search) canPass(m marker) bool { return s.isBorn && m.is(born|told) }

func (s *search) canPassBlock(o *openings) bool {
	return !s.oldest.before(o.all) || s.isBorn && !s.oldest.before(o.unborn) || s.author == o.author && !s.oldest.before(o.byOthers)
}

func (s *search) scanLeaf(a address, w wanted) {
	l := s.leafAt(a)
	s.scan(&l.footprints, w, s.generations.owns(l.owner))
}

// scan goes from the newest to the oldest.
func (s *search) scan(l *footprintList, w wanted, mayChange bool) {
	for i := len(l.spread) - 1; i >= 0 && !l.spread[i].patch().before(s.oldest); i-- {
		if m := l.spread[i]; w.accepts(m) && !s.canPass(m.marker) && !m.is(exact) {
			s.meet(m.marker)
			if mayChange && !m.is(born) && s.seenByAll.hasAny(s.patches.rivalsOf(m.patch())) {
				l.spread[i].marker |= told
			}
		}
		if s.isBorn {
			i = min(i, len(l.spread)-l.lastBorn)
		}
	}
	for i := len(l.piles) - 1; i >= 0; i-- {
		p := &l.piles[i]
		if i%16 == 15 && p.newest().before(s.oldest) { // Each such look waits for memory.
			break
		}
		if !w.accepts(p.footprint) || s.canPass(p.marker) {
			continue
		}
		for _, id := range slices.Backward(p.patches[:len(p.patches)-int(p.streak)*bit(p.author == s.author)]) {
			if id.before(s.oldest) || s.canPass(p.marker) {
				break
			}
			s.meet(markerOf(id, p.marker))
		}
	}
}

// meet is for a patch whose span shares a gap with this one's.
func (s *search) meet(m marker) {
	other := s.patches.record(m.patch())
	if other.author().isSame(s.author) || !s.isConcurrent(m.patch()) {
		return
	}
	if areOld := s.old != nil && other.has(isOld); !areOld || s.claimsSame(m) {
		s.addRival(m)
	}
}

// isConcurrent reports whether another patch is of another request, and neither's base has a copy of the other.
func (s *search) isConcurrent(id patchID) bool {
	copies := s.patches.copiesOf(id)
	if s.base.hasAny(copies) || copies[0] == s.earlier[0] {
		return false
	} else if s.earlier == noDots || id.before(s.original) {
		return true
	}
	theirs := versionSetOf(s.excerpts().baseOf(id))
	return !theirs.hasAny(s.earlier)
}

func (s *search) excerpts() *excerptReader {
	if s.reader == nil {
		s.reader = s.newExcerptReader(readerBytes)
	}
	return s.reader
}

func (s *search) addRival(m marker) {
	s.rivals = append(s.rivals, m)
	s.isBorn = s.isBorn || s.seen.has(s.patches.record(m.patch()).dot)
}
