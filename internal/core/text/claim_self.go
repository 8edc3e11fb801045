package text

// Two patches of one author are rivals only if both replace a same character. A claim has both sides of each character that its patch deleted.
// But a solid one also has characters that its base lacks, so for that the base is asked.

// deletesSame reports whether another patch's claim has a character that both deleted. The runs are this patch's in that claim's leaf.
func (s *claimSearch) deletesSame(c claim, runs []run) bool {
	for _, r := range runs {
		first, end := firstCharAfter(max(c.from, r.from)), firstCharAfter(min(c.to, r.to))
		if first < end && (!s.isSolid && !c.is(solid) || s.bothSaw(c, s.leafAt(r.leaf), first, end)) {
			return true
		}
	}
	return false
}

// firstCharAfter returns the first character whose left side is not before a slot.
func firstCharAfter(s slot) int { return (s + slotsPerChar - rightSide).char() }

// bothSaw reports whether this patch's base and that of a claim's patch both show one of a leaf's characters [first, end).
func (s *claimSearch) bothSaw(c claim, l *leaf, first, end int) bool {
	other, char := s.patches.record(c.patch()).dot, 0
	var theirs *versionSet
	for segment, body := range l.all() {
		from, to := max(char, first), min(char+segment.length(), end)
		if char += segment.length(); from >= to || s.lengthAt(&s.base, l.dots, segment, body) == 0 {
			continue
		}
		deletions := l.dots.deletions(segment, body)
		if !c.is(solid) || deletions[0] == other {
			return true
		} else if deletions == only(s.dot) {
			continue // The other patch has left it alone.
		}
		if theirs == nil {
			theirs = new(versionSetOf(s.patches.newReader(0).baseOf(c.patch())))
		}
		for _, inserter := range l.scene.orEmpty().inserters.between(from, to) {
			if s.lengthAt(theirs, l.dots, segment, body) > 0 && (inserter == nil || inserter.isIn(theirs.vector)) {
				return true
			}
		}
	}
	return false
}

// longReplacements lists the solid claims in a leaf that may yet be asked what they saw, though their bases lack some of what is being swept.
// The leaf's scene then keeps who inserted the characters that they had not seen.
func (p *purge) longReplacements(l *leaf) (long spans) {
	for _, c := range l.claims.spread {
		if !c.is(solid) || p.patches.record(c.patch()).traits&replaces == 0 {
			continue
		}
		if base := p.folder.details.baseOf(c.patch()); !base.Includes(p.sweep.target) {
			long = append(long, span{by: &actor{base: base}})
		}
	}
	return long
}
