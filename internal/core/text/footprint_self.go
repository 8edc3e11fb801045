package text

// Two patches of one author are rivals only if both replace a same character. A character says who deleted it, but leaves out
// an edit whose site had seen it deleted. That loses nothing if the earlier deleter is a rival of the author's replacements:
// it makes a conflict with each. Otherwise the patch leaves an exact footprint on the character.

// replaced is some characters of a leaf that a patch replaces, and that other edits had deleted already.
type replaced struct {
	leaf        address
	first, last int
	deleters    dots
}

func (r replaced) footprint(by marker) footprint {
	return footprint{slotOf(r.first, leftSide), slotOf(r.last, rightSide), by}
}

// meetOwn finds the author's other patches that replaced any of those characters. It reports whether this one must leave a footprint on them.
func (s *search) meetOwn(r replaced, own dot) (needsFootprint bool) {
	isLeftOut, hasSeenRival, mayHaveFootprint := false, false, false
	for _, d := range r.deleters {
		if d != never && d != own {
			isRival := s.meetDeleter(r, d)
			isLeftOut, hasSeenRival, mayHaveFootprint = isLeftOut || s.seen.has(d), hasSeenRival || isRival && s.seen.has(d), mayHaveFootprint || !isRival
		}
	}
	if !mayHaveFootprint {
		return false
	}
	chars := r.footprint(0)
	sharesOne := func(m footprint) bool {
		return m.is(exact) && firstCharAfter(max(m.from, chars.from)) < firstCharAfter(min(m.to, chars.to))
	}
	for m := range s.leafAt(r.leaf).footprints.of(s.oldest, s.patches.end(), sharesOne) {
		if other := s.patches.record(m.patch()); other.author().isSame(s.author) && other.has(replaces) && s.isConcurrent(m.patch()) {
			s.addRival(m.marker)
			hasSeenRival = hasSeenRival || s.seen.has(other.dot) && around(r.first, r.last).accepts(m)
		}
	}
	return isLeftOut && !hasSeenRival
}

// meetDeleter reports whether an edit that deleted the characters is a rival of any of the author's that replaces them.
func (s *search) meetDeleter(r replaced, d dot) (isRival bool) {
	if id := s.authorOf(d); id != 0 && LoginOf(s.names.get(uint32(id)).Name) != s.login {
		return true // That is far quicker than finding its patches.
	}
	first, end := s.patches.ofEdit(d, s.version)
	if first == end {
		return false
	} else if !s.patches.record(first).author().isSame(s.author) {
		return true // Its footprint is found like any other.
	}
	id := s.patchAround(r, first, end)
	if isRival = s.patches.record(id).has(replaces); isRival && s.isConcurrent(id) {
		s.addRival(markerOf(id, 0))
	}
	return isRival
}

// patchAround returns the one of an edit's patches [first, end) whose span has the characters.
func (d *Doc) patchAround(r replaced, first, end patchID) patchID {
	if first.plus(1) == end {
		return first
	}
	for m := range d.leafAt(r.leaf).footprints.of(first, end, around(r.first, r.last).accepts) {
		return m.patch()
	}
	id, _ := d.patchOver(r.leaf, first, end)
	return id
}

// patchOver finds the one of an edit's patches [first, end) that has a footprint in a leaf's block, or the document, for that leaf.
func (d *Doc) patchOver(a address, first, end patchID) (id patchID, found bool) {
	for m := range d.blocks[a.block].footprints.of(first, end, around(a.leaf, a.leaf).accepts) {
		return m.patch(), true
	}
	for m := range d.footprints.of(first, end, around(a.block, a.block).accepts) {
		return m.patch(), true
	}
	return first, false
}

// firstCharAfter returns the first character whose left side is not before a slot.
func firstCharAfter(s slot) int { return (s + slotsPerChar - rightSide).char() }
