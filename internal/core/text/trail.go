package text

// landmarks are a trail: where the merge of a short patch found the characters of its base, in order. Its footprints need the same ones,
// and in a busy clause each lies in a leaf of its own. A trail may have gaps, and does not survive a split.
type landmarks []landmark

// landmark is the start of a segment that the base has.
type landmark struct {
	address
	place
	count int // how many characters of the base text come before it
}

const longestTrail = 128

// beginTrail is for a patch that is about to be merged. A later one could move what it has found.
func (m *merge) beginTrail() {
	if len(m.edit.Patches) == 1 && !m.dense && !m.limits.ignoresConflicts {
		m.trail = m.placing.trail[:0]
		m.hasTrail = true
	}
}

func (m *merge) pass(c *cursor, count int) {
	if m.hasTrail && len(m.trail) < longestTrail {
		m.trail = append(m.trail, landmark{c.address, c.place, count})
		m.placing.trail = m.trail
		prefetchAt(&m.leafAt(c.address).data[c.offset]) // It will be quoted.
	}
}

// followTrail takes the walk to the last landmark that is not beyond character k, unless it is further on already.
func (w *charWalk) followTrail(k int) {
	n := 0
	for n < len(w.trail) && w.trail[n].count <= k {
		n++
	}
	if n == 0 {
		return
	}
	to := w.trail[n-1]
	if w.trail = w.trail[n:]; w.leaf.before(to.address) {
		w.leaf, w.place, w.char = to.address, place{}, 0
	} else if w.leaf != to.address || to.segment < w.segment {
		return
	}
	w.char += storedChars(w.leafAt(w.leaf).segments[w.segment:to.segment])
	w.place, w.count = to.place, to.count
}
