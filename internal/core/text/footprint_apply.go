package text

import "slices"

// placing is what one patch finds where it lies. Its slices are reused from patch to patch.
type placing struct {
	from, to position
	deleted  []byte // see Edit.charsToQuote
	replaced []replaced
	rivals   []marker
	trail    landmarks
}

// placeFootprints has each of an edit's patches, which have been merged, find its rivals and leave its footprints.
func (m *merge) placeFootprints() {
	if len(m.edit.Patches) == 0 {
		return // It may stand in for a rejected edit, and its versions then say nothing of what its site had seen: see seenBy.
	}
	x, t := &m.Doc.placing, &m.patches
	s := m.newSearch()
	walk := m.newCharWalk()
	walk.trail = m.trail
	for index, rest := 0, m.edit.Patches; len(rest) > 0; {
		p, first := Patch{}, len(m.edit.Patches)-len(rest)
		if p, rest = m.edit.firstWithFootprint(rest); p.Delete == 0 && p.Insert == "" {
			continue
		}
		traits := m.edit.traitsOf(p, m.limits)
		m.findSpan(x, &walk, p, traits&replaces != 0)
		if m.edit.IsBeforeFormat12() {
			s.old = &oldPatch{from: x.from, to: x.to, insertedAs: m.insertName(), isLong: traits&isOldAndLong != 0, canCover: !m.edit.OfFormat8}
		}
		id := t.end()
		if m.recorded != nil {
			id = m.recorded.id
		}
		if index == 0 {
			s.original = m.findOriginal(x, &s, id)
			if m.seen.hasAny(s.earlier) {
				if m.recorded != nil { // Its record stays, with no footprint.
					t.excerpts.append(m.edit, m.seen.vector, index, p, x.deleted, m.limits.excerptPageBytes)
				}
				return // No version has this copy without an earlier one.
			}
			m.keepKey(m.dot, m.edit.Key)
		}
		if m.recorded == nil {
			t.records.push(patchRecord{m.dot, never, uint64(s.author) | traits}, &m.generations)
		}
		t.excerpts.append(m.edit, m.seen.vector, index, p, x.deleted, m.limits.excerptPageBytes)
		m.weight.estimated += len(x.deleted) / 2
		if m.edit.Proposal != nil {
			m.placeProposedFootprints(x, &s, id, s.original.plus(index), first, len(m.edit.Patches)-len(rest))
		} else {
			m.placePatchFootprints(x, &s, id, s.original.plus(index))
		}
		index++
	}
	if cap(x.replaced)+cap(x.rivals)+cap(x.deleted)/8 > 256 {
		*x = placing{}
	}
}

// findSpan also quotes what the patch deletes, and if it replaces that, lists what others had deleted of it.
// For a patch of format 11 it lists all of it: see footprint_format11.go.
func (m *merge) findSpan(x *placing, w *charWalk, p Patch, replaces bool) {
	x.deleted, x.replaced = x.deleted[:0], x.replaced[:0]
	if p.At-1 < w.count { // Two patches that touch have each other's characters as neighbours.
		w.leaf = nowhere
	}
	a, char := w.findInBase(p.At - 1)
	x.from = position{a, slotOf(char, rightSide)}
	quoteEnd, claims := p.At+m.edit.charsToQuote(p), m.edit.IsBeforeFormat12() && p.Delete <= m.limits.longOldDeletion
	for k, end := p.At, max(quoteEnd, (p.At+p.Delete)*bit(replaces)); k < end; {
		a, char = w.findInBase(k)
		l := m.leafAt(a)
		s, body, skip := &l.segments[w.segment], l.data[w.offset:], k-w.count
		n, text := min(end-k, s.length()-skip), s.text(body)
		if quoted := min(n, quoteEnd-k); quoted > 0 {
			x.deleted = append(x.deleted, text[byteOffset(text, s.length(), skip):byteOffset(text, s.length(), skip+quoted)]...)
		}
		if deleters := l.dots.deletions(s, body); replaces && deleters[0] != m.dot || claims {
			x.addReplaced(replaced{a, char, char + n - 1, deleters})
		}
		k += n
	}
	a, char = w.findInBase(p.At + p.Delete)
	x.to = position{a, slotOf(char, leftSide)}
}

func (x *placing) addReplaced(r replaced) {
	if k := len(x.replaced) - 1; k >= 0 && x.replaced[k] == (replaced{r.leaf, x.replaced[k].first, r.first - 1, r.deleters}) {
		x.replaced[k].last = r.last
		return
	}
	x.replaced = append(x.replaced, r)
}

// findOriginal is given an edit's first span. It returns the first patch of its first copy, which may be the edit itself, and tells the search of earlier ones.
func (m *merge) findOriginal(x *placing, s *search, own patchID) patchID {
	t := &m.patches
	inserts := func(p Patch) bool { return p.Insert != "" }
	if !m.isCopy() && (len(m.change.Patches) > 0 || slices.ContainsFunc(m.edit.Patches, inserts)) {
		return own
	}
	opensHere := func(other footprint) bool { return other.opens() && other.from == x.from.slot }
	for other := range m.leafAt(x.from.leaf).footprints.of(s.oldest, t.end(), opensHere) {
		if r := t.record(other.patch()); r.author().isSame(s.author) && !m.base.has(r.dot) && m.record(r.dot).key() == m.edit.Key {
			s.earlier = t.copiesOf(other.patch())
			return other.patch()
		}
	}
	return own
}

// placePatchFootprints records on both sides that a patch has rivals, so that the result does not depend on the order of arrival.
func (m *merge) placePatchFootprints(x *placing, s *search, id, original patchID) {
	flags := marker(0)
	if id != original {
		flags = echo
		m.addCopyOfPatch(id, original, m.seen.vector.Sum())
	}
	s.rivals = x.rivals[:0]
	m.meetRivals(x, s, id, flags)
	m.noteRivals(id, s.isBorn, s.rivals)
	m.change.Overlap = m.change.Overlap || len(s.rivals) > 0 && id == original
	x.rivals = s.rivals
}

// meetRivals leaves the patch's footprints too. In a partition it changes only the blocks of the span.
func (m *merge) meetRivals(x *placing, s *search, id patchID, flags marker) {
	s.isBorn = false
	for _, r := range x.replaced {
		if s.old != nil || s.meetOwn(r, m.dot) {
			m.placeLeafFootprint(r.leaf, r.footprint(markerOf(id, exact)))
		}
	}
	s.between(x.from, x.to)
	s.meetByCovering()
	if s.isBorn {
		flags |= born
	}
	m.placeSpanFootprints(x.from, x.to, markerOf(id, flags), s.author)
}

func (m *merge) noteRivals(id patchID, isBorn bool, rivals []marker) {
	t, g := &m.patches, &m.generations
	if isBorn {
		t.noteRival(id, m.dot, nil, g) // Its own dot does for all its rivals.
	}
	for _, rival := range rivals {
		if !isBorn {
			t.noteRival(id, t.record(rival.patch()).dot, nil, g)
		}
		if !rival.is(born) {
			t.noteRival(rival.patch(), m.dot, &m.seen, g)
		}
	}
}
