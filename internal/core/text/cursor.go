package text

// cursor is a position between two segments. It does not survive a split or a join.
type cursor struct {
	address
	place
	newest int // how much of the newest text comes before it
}

func (c *cursor) before(d *cursor) bool {
	return c.address.before(d.address) || c.address == d.address && c.segment < d.segment
}

// step moves c over the next segment of its leaf l.
func (c *cursor) step(l *leaf) {
	s := &l.segments[c.segment]
	c.newest += s.newest()
	c.offset += int(s.size)
	c.segment++
}

// passHidden moves c over the segments of its leaf l that plainly have no text at v.
func (c *cursor) passHidden(l *leaf, v *versionSet) {
	i, offset, newest := c.segment, c.offset, c.newest
	segments, dots := l.segments, l.dots
	for ; i < len(segments); i++ {
		s := &segments[i]
		if s.is(copied) || v.has(dots[s.ins]) && dots.plainLength(v, s) != 0 {
			break
		}
		offset, newest = offset+int(s.size), newest+s.newest()
	}
	c.segment, c.offset, c.newest = i, offset, newest
}

// locate returns the cursor before the segment that holds code point k
// of the text at v, and k's index in that segment.
func (d *Doc) locate(v *versionSet, k int) (c cursor, rest int) {
	c.block, k = d.whole.take(&d.history, v).seek(k)
	b := d.blocks[c.block]
	c.leaf, k = d.part.take(&b.history, v).seek(k)
	l := b.leaves[c.leaf]
	l.prefetch()
	c.place, k, c.newest = d.seek(l, v, k)
	c.newest += d.startOf(c.address).newest
	return c, k
}

func (d *Doc) startOf(a address) cursor {
	return cursor{address: a, newest: d.history.newestBefore(a.block) + d.blocks[a.block].history.newestBefore(a.leaf)}
}

func (d *Doc) lastLeaf() address {
	last := len(d.blocks) - 1
	return address{last, len(d.blocks[last].leaves) - 1}
}

func (d *Doc) following(a address) address {
	if a.leaf+1 < len(d.blocks[a.block].leaves) {
		return address{a.block, a.leaf + 1}
	}
	return address{a.block + 1, 0}
}

// preceding is not for the first leaf.
func (d *Doc) preceding(a address) address {
	if a.leaf > 0 {
		return address{a.block, a.leaf - 1}
	}
	return address{a.block - 1, len(d.blocks[a.block-1].leaves) - 1}
}

// nextLeaf moves c from the end of its leaf to the start of the next, if there is one.
func (d *Doc) nextLeaf(c *cursor) bool {
	next := d.following(c.address)
	if next.block == len(d.blocks) {
		return false
	}
	c.address, c.place = next, place{}
	return true
}

// leafSpan is what one leaf has of a range of text, from the leaf's start.
type leafSpan struct {
	cursor
	length int
}

// So many spans are listed at once, and so many leaves are kept on their way from memory.
const spansAtOnce, spansAhead = 24, 3

// leafSpans lists, as far as there is room, the leaves that hold the next count code points of the text
// at v. It starts from c, at the end of a leaf, and stops at the end of its block. It reads none of them.
func (d *Doc) leafSpans(c cursor, v *versionSet, count int, room []leafSpan) []leafSpan {
	b := d.blocks[c.block]
	s := d.part.take(&b.history, v)
	for c.leaf, c.place = c.leaf+1, (place{}); c.leaf < len(b.leaves) && count > 0 && len(room) < cap(room); c.leaf++ {
		if n := min(count, s.lengthOf(c.leaf)); n > 0 {
			room, count = append(room, leafSpan{c, n}), count-n
			prefetchAt(b.leaves[c.leaf])
		}
		c.newest += int(b.history.newest[c.leaf])
	}
	return room
}

// skip moves c, from the start of a leaf, over the blocks and leaves whose
// minDots satisfy canSkip. It goes no further than the start of the leaf at limit.
func (d *Doc) skip(c *cursor, limit address, canSkip func(*minDots) bool) {
	for c.address.before(limit) {
		b := d.blocks[c.block]
		if c.leaf == 0 && c.block < limit.block && canSkip(&b.minDots) {
			c.newest += int(d.history.newest[c.block])
			c.block++
		} else if l := b.leaves[c.leaf]; canSkip(&l.minDots) {
			c.newest += l.newest
			c.address = d.following(c.address)
		} else {
			return
		}
	}
}

// edge stands for either end of the document, where a neighbour is wanted.
var edge = insertion{dot: near}

// nextInserted moves c up to the next segment that had been inserted at v,
// and returns its insertion, or edge.
func (d *Doc) nextInserted(c *cursor, v *versionSet) insertion {
	var reach versionSet
	for crossed := 0; ; crossed++ {
		for l := d.leafAt(c.address); c.segment < len(l.segments); c.step(l) {
			if in := l.dots.insertion(&l.segments[c.segment]); d.inserted(v, in) {
				return in
			}
		}
		if !d.nextLeaf(c) {
			return edge
		}
		if crossed == 1 { // most searches end sooner, and need not pay for this
			reach = d.reach(v)
		}
		if crossed >= 1 {
			d.skip(c, d.lastLeaf(), func(f *minDots) bool { return !f.ins.anyIn(&reach) })
		}
	}
}
