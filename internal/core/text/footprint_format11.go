package text

// Two patches of format 11 or earlier are rivals by a narrower rule. Some sites have them in an image already, so those that replay them must keep to it.
//
// Such a patch claims the near sides of its neighbours, and the characters that it deletes, on which it leaves exact footprints. A long deletion claims all its span.
// Two are rivals if they claim the same. From format 9 on they also are if one covers the other, and that is not born in conflict by a claim.

// oldPatch is the one for which a search is made.
type oldPatch struct {
	from, to   position
	insertedAs dot
	isLong     bool
	canCover   bool

	covers, coveredBy []marker
	doubts            []doubt
}

// doubt is a patch that covers this one if its base has one of a neighbour's deleters. Reading that base is slow, and needless once this one is born.
type doubt struct {
	marker
	deleters dots
}

func (l *limits) traitsOfOld(deleted int) uint64 {
	return isOld | uint64(bit(deleted > l.longOldDeletion))*isOldAndLong
}

// meetByCovering follows the search.
func (s *search) meetByCovering() {
	if s.old == nil || !s.old.canCover {
		return
	}
	if s.rivals = append(s.rivals, s.old.covers...); s.isBorn {
		return
	}
	s.rivals = append(s.rivals, s.old.coveredBy...)
	for _, d := range s.old.doubts {
		if base := versionSetOf(s.excerpts().baseOf(d.patch())); base.hasAny(d.deleters) {
			s.rivals = append(s.rivals, d.marker)
		}
	}
}

// claimsSame is for another old patch, whose span shares a gap with this one's. If it is false, it notes which of the two covers the other:
// has one of its neighbours in its span, and had seen that deleted, or else opens before it, and has its own words in both spans.
func (s *search) claimsSame(other marker) bool {
	p, id := s.old, other.patch()
	sharesEnd := func(m footprint) bool { return !m.is(exact) && m.from == p.from.slot }
	for range s.leafAt(p.from.leaf).footprints.of(id, id.plus(1), sharesEnd) {
		return true
	}
	isLong := s.patches.record(id).has(isOldAndLong)
	var doubts []doubt
	opensLater, covers, isCovered := false, false, false
	for a := p.from.leaf; !p.to.leaf.before(a); a = s.following(a) {
		l, ours := s.leafAt(a), p.spanIn(a)
		theirs, isHere := s.spanIn(a, id)
		both := footprint{from: max(ours.from, theirs.from), to: min(ours.to, theirs.to)}
		if !isHere || both.from > both.to {
			continue
		}
		hasEndIn := func(m, chars footprint) bool { return chars.has(m.from) || chars.has(m.to) }
		theyClaim := func(chars footprint) bool {
			for range l.footprints.of(id, id.plus(1), func(m footprint) bool {
				return m.is(exact) && m.from <= chars.to && chars.from <= m.to && (p.isLong || m.from < m.to)
			}) {
				return true
			}
			return isLong || hasEndIn(theirs, chars)
		}
		if p.isLong && theyClaim(both) {
			return true
		}
		opensLater = opensLater || both.has(theirs.from)
		for _, end := range []*slot{&theirs.from, &theirs.to} {
			if both.has(*end) && end.isPurged() {
				covers, *end = true, beforeAll
			}
		}
		char := 0
		for segment, body := range l.all() {
			chars := footprint{from: max(both.from, slotOf(char, leftSide)), to: min(both.to, slotOf(char+segment.length()-1, rightSide))}
			if char += segment.length(); chars.from > chars.to {
				continue
			}
			if s.lengthAt(&s.base, l.dots, segment, body) > 0 && theyClaim(chars) {
				return true
			}
			inserter, deleters := l.dots[segment.ins], l.dots.deletions(segment, body)
			covers = covers || hasEndIn(theirs, chars) && s.base.hasAny(deleters) || opensLater && inserter == p.insertedAs
			if hasEndIn(ours, chars) && deleters != noDots {
				doubts = append(doubts, doubt{other, deleters})
			}
			isCovered = isCovered || !opensLater && inserter == s.patches.copiesOf(id)[0]
		}
		if a == p.to.leaf && theirs.to == ours.to {
			return true // It may be the document's end.
		}
	}
	if covers && !other.is(born) {
		p.covers = append(p.covers, other)
	} else if isCovered {
		p.coveredBy = append(p.coveredBy, other)
	} else {
		p.doubts = append(p.doubts, doubts...)
	}
	return false
}

// has is false for beforeAll and endSlot.
func (m footprint) has(s slot) bool { return max(m.from, startSlot) <= s && s <= min(m.to, endSlot-1) }

func (p *oldPatch) spanIn(a address) footprint {
	span := footprint{from: beforeAll, to: endSlot}
	if a == p.from.leaf {
		span.from = p.from.slot
	}
	if a == p.to.leaf {
		span.to = p.to.slot
	}
	return span
}

// spanIn returns the part of a patch's span that lies in a leaf.
func (d *Doc) spanIn(a address, id patchID) (span footprint, ok bool) {
	for m := range d.leafAt(a).footprints.of(id, id.plus(1), func(m footprint) bool { return !m.is(exact) }) {
		return m, true
	}
	_, ok = d.patchOver(a, id, id.plus(1))
	return footprint{from: beforeAll, to: endSlot}, ok
}
