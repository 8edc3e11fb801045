package text

import (
	"cmp"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A patch covers the characters that lie between its neighbours and that its base had deleted already.
// It meets any patch that has one of those as a neighbour: their words land side by side, though they claim no slot in common.
// A patch that is born in conflict is listed in any case, and is not met in this way. So a busy clause pays little for the rule.
//
// It leaves no claim to what it covers, since each rewrite of a busy clause would claim all the earlier ones.
// So whichever of the two is applied later looks for the other: within its own ends, or to the left of its neighbours.

// findCovered notes the claims that open or close at a character which the patch covers. It reads only the leaves between its ends.
func (m *merge) findCovered(x *meeting, oldest patchID) {
	first, last := x.runs[0], x.runs[len(x.runs)-1]
	for start, before := range m.leavesBetween(position{first.leaf, first.from}, position{last.leaf, last.to}) {
		l, after := m.leafAt(start.leaf), start.slot
		x.ends = m.appendEnds(x.ends[:0], &l.claims, oldest, after, before)
		slices.SortFunc(x.ends, func(a, b claim) int { return cmp.Compare(a.from, b.from) })
		slots := m.readSlots(l, &m.base, 0)
		for _, c := range x.ends {
			if slots.isDeleted(c.from) {
				x.covered = append(x.covered, c.claimant)
			}
		}
		m.findStraddling(x, l, after, before)
	}
}

// appendEnds adds each end that lies strictly between two slots, as a claim to that slot alone, which either opens or closes.
func (m *merge) appendEnds(ends []claim, l *claimList, oldest patchID, after, before slot) []claim {
	for c := range l.since(oldest, after, before) {
		if !c.is(opens|closes) || c.to <= after || c.from >= before || c.is(born) && !m.mayHaveCopies(c.patch()) {
			continue
		}
		if c.is(opens) && after < c.from && c.from < before {
			ends = append(ends, claim{c.from, c.from, c.claimant &^ closes})
		}
		if c.is(closes) && after < c.to && c.to < before {
			ends = append(ends, claim{c.to, c.to, c.claimant &^ opens})
		}
	}
	return ends
}

func (m *merge) mayHaveCopies(id patchID) bool {
	_, hasNotes := m.patches.notes[id]
	return hasNotes
}

// isDeleted reports whether the version has deleted a slot's character. It is called as read is.
func (r *slotReader) isDeleted(s slot) bool {
	if _, missing := r.read(s); !missing || s.isPurged() {
		return missing
	}
	return r.inserted(r.version, r.leaf.dots.insertion(&r.leaf.segments[r.segment]))
}

// noteNeighbour is given the character of the base text that a walk has just found.
func (x *meeting) noteNeighbour(w *charWalk, k int) {
	if k < 0 || k == w.length {
		return
	}
	l := w.leafAt(w.leaf)
	if deletion := l.dots[l.segments[w.segment].del]; deletion != never && deletion != w.dot {
		x.deletedNeighbours = append(x.deletedNeighbours, k)
	}
}

// meetByCovering adds the rivals that the patch covers, and those that cover it. It is never called in a partition.
func (m *merge) meetByCovering(x *meeting, id patchID, p Patch) {
	if m.edit.OfFormat8 {
		return
	}
	for _, c := range x.covered {
		if m.mayBeRival(id, c) {
			notes := m.patches.notesOf(c.patch())
			x.addRival(c, notes.copies, notes.bornCopies|uint8(bit(c.is(born))))
		}
	}
	if x.isBorn || m.patches.log.hasOnlyAuthorOutside(m.base.vector) {
		return
	}
	if p.At > 0 && x.hasGaps {
		m.meetStraddled(x, id, p)
	}
	for _, k := range x.deletedNeighbours {
		m.coverSearchFor(id).meet(x, k)
	}
}

// mayBeRival is true of the first copy of an earlier patch that is a rival if the two meet.
func (m *merge) mayBeRival(id patchID, c claimant) bool {
	if !c.patch().before(id) || m.patches.record(c.patch()).author.isSameAuthor(m.patches.record(id).author) {
		return false
	}
	notes := m.patches.notesOf(c.patch())
	return notes.first == c.patch() && !m.base.hasAny(notes.copies)
}

// addRival takes the claim of a patch's first copy, which alone has ends, for all its copies but those whose bits are set.
func (x *meeting) addRival(c claimant, copies dots, except uint8) {
	for i, d := range copies {
		if d != never && except>>i&1 == 0 {
			x.rivals = append(x.rivals, metRival{c, d})
		}
		c &^= born // That is known only of the first.
	}
}

// coverSearch finds the patches that cover an edit's neighbours. It is given those from left to right,
// and reads each leaf before them only once, however many patches the edit has.
type coverSearch struct {
	merge  // a copy, so that other edits need not allocate theirs
	walk   charWalk
	own    patchID    // one of the edit's patches
	oldest patchID    // the edit's base has all patches before it
	common versionSet // No patch that the base lacks has more than reach of this version's undeleted characters between its ends.
	reach  int

	leaf    address
	open    reaching // at the start of that leaf
	details *patchLogReader
	bases   map[patchID]mesh.Vector
}

// LeavesSearched counts the leaves that merges have read in those searches. Nothing in an edit foretells that work, and a replay must do it again.
func (d *Doc) LeavesSearched() int { return d.searched }

// reaching holds patches that claim something before some place. Those that also close before it have that flag.
type reaching map[patchID]claimant

func (r reaching) dropClosed() {
	maps.DeleteFunc(r, func(_ patchID, c claimant) bool { return c.is(closes) })
}

// coverSearchFor gives the edit's one search.
func (m *merge) coverSearchFor(own patchID) *coverSearch {
	if m.covers == nil {
		oldest := m.patches.log.firstOutside(m.base.vector)
		common, reach := m.patches.log.commonBaseFrom(oldest), 0
		if !common.Includes(m.sweep.target) {
			common, reach = m.sweep.target, m.longestReachFrom(oldest)
		}
		m.covers = &coverSearch{merge: *m, own: own, oldest: oldest, common: versionSetOf(common), reach: reach}
		m.covers.walk = m.covers.newCharWalk()
	}
	return m.covers
}

// openAt gives the possible rivals that have character k of the base text between their ends. It leaves the walk at that character.
func (s *coverSearch) openAt(k int) reaching {
	if k < s.walk.count { // Two patches that touch have each other's characters as neighbours.
		s.walk.leaf = nowhere
	}
	a, char := s.walk.findInBase(k)
	l, around := s.leafAt(a), reaching{}
	if s.passed(0, l, s.walk.segment) <= s.reach {
		s.advance(a)
		maps.Copy(around, s.open)
	}
	s.gather(around, l, slotOf(char, leftSide))
	around.dropClosed()
	return around
}

// meet adds the rivals that cover character k of the base text.
func (s *coverSearch) meet(x *meeting, k int) {
	around := s.openAt(k)
	l := s.leafAt(s.walk.leaf)
	deletions := l.dots.deletions(&l.segments[s.walk.segment], l.data[s.walk.offset:])
	for _, other := range slices.Sorted(maps.Keys(around)) {
		if base := versionSetOf(s.baseOf(other)); base.hasAny(deletions) {
			x.addRival(around[other], s.patches.copiesOf(other), 0)
		}
	}
}

// advance finds the patches that are open at the start of a leaf. It goes left from there only until it has passed
// more common characters than any of them reaches over. That is one, if all their bases show it: they would have claimed it.
func (s *coverSearch) advance(to address) {
	if to.before(s.leaf) {
		s.leaf, s.open = address{}, nil
	}
	open, passed := reaching{}, 0
	for a := to; a != s.leaf && passed <= s.reach; {
		a = s.preceding(a)
		l := s.leafAt(a)
		s.searched++
		s.gatherCrossing(open, l)
		passed = s.passed(passed, l, len(l.segments))
	}
	if passed <= s.reach {
		for other, c := range s.open {
			open[other] |= c
		}
	}
	open.dropClosed()
	s.leaf, s.open = to, open
}

// gather adds the possible rivals that claim any of a leaf's slots before one.
func (s *coverSearch) gather(found reaching, l *leaf, before slot) {
	for c := range l.claims.since(s.oldest, startSlot-1, before) {
		if c.to >= before {
			c.claimant &^= closes
		}
		if c.from < before && s.mayBeRival(s.own, c.claimant) {
			found[c.patch()] |= c.claimant
		}
	}
}

// gatherCrossing is gather for a whole leaf. It passes over the patches that both open and close there, as most do, since a look at a record is a cache miss.
// It also passes over claims that have neither end, unless they are solid: a search goes far enough left to find where those patches open.
func (s *coverSearch) gatherCrossing(found reaching, l *leaf) {
	var run claimant // the last claims, which are of one patch
	flush := func() {
		if run&(opens|closes) != opens|closes && run.is(opens|closes|solid) && s.mayBeRival(s.own, run) {
			found[run.patch()] |= run
		}
	}
	for c := range l.claims.since(s.oldest, startSlot-1, endSlot) {
		if c.patch() != run.patch() {
			flush()
			run = 0
		}
		run |= c.claimant
	}
	flush()
}

func (s *coverSearch) baseOf(id patchID) mesh.Vector {
	if s.bases == nil {
		s.details, s.bases = s.patches.newReader(readerBytes), map[patchID]mesh.Vector{}
	}
	if _, known := s.bases[id]; !known {
		s.bases[id] = s.details.baseOf(id)
	}
	return s.bases[id]
}

// passed adds the common, undeleted characters of a leaf's first segments to a count, until that is out of reach.
func (s *coverSearch) passed(count int, l *leaf, segments int) int {
	for i := 0; i < segments && l.newest > 0 && count <= s.reach; i++ {
		count += s.survivors(&s.common, l, i)
	}
	return count
}
