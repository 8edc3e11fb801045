package text

import "slices"

// A dense edit has several patches for each leaf of the document. Half of its time would go to
// splitting leaves and blocks again and again, and most of the rest to finding each patch from
// the top. So it lets leaves overflow, finds each patch from the last, and rebuilds the tree once.

func (d *Doc) isDense(e *Edit) bool {
	if len(e.Patches) < d.limits.densePatches {
		return false
	}
	leaves := 0
	for _, b := range d.blocks {
		leaves += len(b.leaves)
	}
	return len(e.Patches) >= d.limits.denseShare*leaves
}

// bookmark is where a dense edit last found a code point. Its later patches change nothing before there.
type bookmark struct {
	cursor
	base int // how much of the base text comes before it
}

// find is locate in the base text.
func (m *merge) find(k int) (c cursor, rest int) {
	if !m.dense {
		return m.locate(&m.base, k)
	}
	c, rest = m.bookmark.cursor, k-m.bookmark.base
	if !m.walk(&c, &rest) {
		c, rest = m.locate(&m.base, k)
	}
	m.bookmark = bookmark{c, k - rest}
	return c, rest
}

// walk moves c to the segment that holds code point k of the base text after it, if that is in its leaf.
func (m *merge) walk(c *cursor, k *int) bool {
	for l := m.leafAt(c.address); c.segment < len(l.segments); c.step(l) {
		n := m.lengthAt(&m.base, l.dots, &l.segments[c.segment], l.data[c.offset:])
		if *k < n {
			return true
		}
		*k -= n
	}
	return false
}

// rebuildTree divides every overfull leaf, and builds the tree anew.
func (d *Doc) rebuildTree() {
	pieces, swept := make([][]*leaf, len(d.blocks)), make([]int, len(d.blocks))
	inParallel(len(d.blocks), func(rank int) {
		for i, l := range d.blocks[rank].leaves {
			if d.limits.overfull(l) {
				divided := d.divide(l, place{}, place{len(l.segments), len(l.data)})
				d.shareAnchors(&l.anchors, divided)
				pieces[rank] = append(pieces[rank], divided...)
			} else {
				pieces[rank] = append(pieces[rank], l)
			}
			if (address{rank, i}).before(d.sweep.next) {
				swept[rank] = len(pieces[rank])
			}
		}
	})
	revision, next := d.history.revision, address{}
	for _, n := range swept {
		next.leaf += n
	}
	d.buildTree(slices.Concat(pieces...))
	d.placeBlockFootprints()
	d.part = layout{} // It points into an old block, and would keep its overfull leaves alive.
	d.history.revision, d.sweep.next = revision+1, d.carry(next)
}
