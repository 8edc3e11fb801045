package text

import (
	"cmp"
	"slices"
)

// pile holds footprints of one shape, so that a crowd at one place is moved, split and passed over as one. So is a long run of keys, which all close at one place.
type pile struct {
	footprint
	patches []patchID // oldest first. They are only appended to, so a copy of the pile stays valid.
	// The last few patches are by one author, whose next need not look at them.
	streak int32
	author authorCode
}

func (t *patchTable) newPile(shape footprint, patches []patchID) pile {
	p := pile{footprint: shape, patches: patches[:0]}
	t.extend(&p, patches...)
	return p
}

func (t *patchTable) extend(p *pile, patches ...patchID) {
	for _, id := range patches {
		if author := t.record(id).author(); author != p.author {
			p.author, p.streak = author, 0
		}
		p.patches, p.streak = append(p.patches, id), p.streak+1
	}
}

func (p *pile) footprintOf(id patchID) footprint {
	return footprint{p.from, p.to, markerOf(id, p.marker)}
}
func (p *pile) newest() patchID { return p.patches[len(p.patches)-1] }

func (p *pile) countBefore(id patchID) int {
	n, _ := slices.BinarySearchFunc(p.patches, id, patchID.compare)
	return n
}

func (l *footprintList) sortPiles() {
	slices.SortStableFunc(l.piles, func(a, b pile) int { return a.newest().compare(b.newest()) })
}

// addFootprint takes a footprint that is no older than any in the list.
func (d *Doc) addFootprint(l *footprintList, m footprint) {
	const recentPiles = 64
	d.weight.estimated += bytesPerFootprint
	for i := len(l.piles) - 1; i >= max(0, len(l.piles)-recentPiles); i-- {
		if p := l.piles[i]; p.footprint == m.shape() {
			d.patches.extend(&p, m.patch())
			l.piles = append(slices.Delete(l.piles, i, i+1), p)
			return
		}
	}
	if len(l.spread) == cap(l.spread) { // Doubling would waste megabytes, and smaller steps make much garbage.
		d.pileUp(l)
		l.spread = cloneWithRoom(l.spread, 1+len(l.spread)/8)
	}
	l.spread, l.lastBorn = append(l.spread, m), (l.lastBorn+1)*bit(m.is(born))
}

// pileUp makes piles of a long list's common shapes.
func (d *Doc) pileUp(l *footprintList) {
	if len(l.spread) >= d.limits.pileFrom {
		counts, piled := map[footprint]int{}, map[footprint][]patchID{}
		for _, m := range l.spread {
			counts[m.shape()] += bit(!m.is(exact))
		}
		l.spread = shrinkToFit(slices.DeleteFunc(l.spread, func(m footprint) bool {
			isCommon := counts[m.shape()] > d.limits.pileFrom/8
			if isCommon {
				piled[m.shape()] = append(piled[m.shape()], m.patch())
			}
			return isCommon
		}))
		for shape, patches := range piled {
			l.piles = append(l.piles, d.patches.newPile(shape, patches))
		}
	}
	for l.lastBorn = 0; l.lastBorn < len(l.spread) && l.spread[len(l.spread)-1-l.lastBorn].is(born); {
		l.lastBorn++
	}
	if len(l.piles) > 1 {
		d.mergePiles(l)
	}
}

// mergePiles leaves each shape a few piles. It copies a pile only if that grows by half, since each leaf that it passes through may keep an earlier copy.
func (d *Doc) mergePiles(l *footprintList) {
	slices.SortFunc(l.piles, func(a, b pile) int {
		return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to), cmp.Compare(a.marker, b.marker), len(b.patches)-len(a.patches), a.newest().compare(b.newest()))
	})
	merged := l.piles[:0]
	for _, p := range l.piles {
		for ; len(merged) > 0 && merged[len(merged)-1].footprint == p.footprint && !p.onlyPasses(); merged = merged[:len(merged)-1] {
			if larger := merged[len(merged)-1]; larger.newest().before(p.patches[0]) {
				d.patches.extend(&larger, p.patches...)
				p = larger
			} else if 2*len(p.patches) >= len(larger.patches) {
				p = d.patches.newPile(p.footprint, slices.SortedFunc(slices.Values(slices.Concat(larger.patches, p.patches)), patchID.compare))
			} else {
				break
			}
		}
		merged = append(merged, p)
	}
	l.piles = slices.Delete(l.piles, len(merged), len(l.piles))
	l.sortPiles()
}
