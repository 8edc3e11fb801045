package text

// gap is what lies between two neighbours of an edit's base text: segments that
// its author had not seen. The merge rule finds the new insert's position there.
//
// The rule is FugueMax, as the YjsMod scan. Each insert remembers its origins: the
// visible character to its left at its base, and the next character after that,
// deleted or not. Within a gap, the dot of an origin's edit is enough to identify it.
type gap struct {
	*merge
	start, end     cursor
	right          insertion
	swept, unswept [2]dot       // what the leaves on each side of the sweep call left and right
	names          map[dot]bool // of the inserts in the gap, once they are needed
}

// gapAfter returns the gap after the segment left, which ends at c.
func (m *merge) gapAfter(c cursor, left insertion) gap {
	g := gap{merge: m, start: c, end: c}
	g.right = m.nextInserted(&g.end, &m.base)
	target, done := versionSetOf(m.sweep.target), versionSetOf(m.sweep.done)
	g.swept = [2]dot{m.originName(left, &target), m.originName(g.right, &target)}
	g.unswept = [2]dot{m.originName(left, &done), m.originName(g.right, &done)}
	return g
}

// verdict says how an insert in the gap stands to the new one.
type verdict int

const (
	follows   verdict = iota // it goes wherever the segment before it goes
	precedes                 // it comes before the new insert
	undecided                // it goes wherever a later one goes
	succeeds                 // it comes after the new insert
	same                     // it is a copy of the new insert
)

// position returns where the new insert goes, or where a copy of it already is.
func (g *gap) position() (at cursor, found bool) {
	if !g.start.before(&g.end) {
		return g.start, false
	}
	c, scanning := g.start, false
	var reach versionSet
	long := g.following(c.address).before(g.end.address)
	if long {
		c, reach = g.bisectSiblings(), g.reach(&g.base)
	}
	for at = c; c.before(&g.end); {
		if l := g.leafAt(c.address); c.segment < len(l.segments) {
			switch g.judge(&c, l) {
			case precedes:
				scanning = false
			case undecided:
				scanning = true
			case succeeds:
				return at, false
			case same:
				return c, true
			}
			c.step(l)
		} else if g.nextLeaf(&c); long {
			// Inserts that hang from others in the gap can only follow or be undecided.
			g.skip(&c, g.end.address, func(f *minDots) bool {
				return !f.parent.anyIn(&reach) && (scanning || !f.left.anyIn(&reach))
			})
		}
		if !scanning {
			at = c
		}
	}
	return at, false
}

func (g *gap) judge(c *cursor, l *leaf) verdict {
	s := &l.segments[c.segment]
	if !s.is(head) {
		return follows
	}
	left, right := l.dots.origins(l.data[c.offset:])
	ourLeft, ourRight := g.origins(c.address)
	switch {
	case left != ourLeft && g.includes(&g.base, left):
		return succeeds
	case left != ourLeft:
		return follows
	case right == ourRight:
		return g.byKey(l.dots[s.ins])
	case !g.includes(&g.base, right) && (s.is(glued) || g.holds(right)):
		return undecided
	}
	return precedes
}

// byKey orders inserts that have the same origins.
func (g *gap) byKey(sibling dot) verdict {
	switch key := g.record(sibling).key(); {
	case key < g.edit.Key:
		return precedes
	case key > g.edit.Key:
		return succeeds
	}
	return same
}

// origins names the new insert's origins as the heads of one leaf would.
func (g *gap) origins(a address) (left, right dot) {
	names := &g.unswept
	if a.before(g.sweep.next) {
		names = &g.swept
	}
	return names[0], names[1]
}

// originName is what a leaf that has been purged up to swept calls a neighbour.
func (r *metadata) originName(in insertion, swept *versionSet) dot {
	if r.inserted(swept, in) {
		return near
	}
	return in.dot
}

// glued reports whether the right neighbour was itself inserted just after the left one.
func (g *gap) glued() bool {
	if g.right.bits&head == 0 {
		return false
	}
	l := g.leafAt(g.end.address)
	theirs, _ := l.dots.origins(l.data[g.end.offset:])
	ours, _ := g.origins(g.end.address)
	return theirs == ours
}

// holds reports whether the insert named d has a segment in the gap.
func (g *gap) holds(d dot) bool {
	if g.names == nil {
		g.names = map[dot]bool{}
		for c := g.start; c.before(&g.end); {
			if l := g.leafAt(c.address); c.segment < len(l.segments) {
				g.names[l.dots[l.segments[c.segment].ins]] = true
				c.step(l)
			} else {
				g.nextLeaf(&c)
			}
		}
	}
	return g.names[d]
}

// bisectSiblings returns a position from which the scan reaches the same result as from the
// start. Siblings with our origins lie in the order of their keys, so it bisects, first
// the blocks and then the leaves, for a late leaf with one that precedes us.
func (g *gap) bisectSiblings() cursor {
	best := g.start.address
	bisect := func(low, high int, at func(int) address) {
		for low < high {
			mid := (low + high) / 2
			probe := cursor{address: at(mid)}
			g.skip(&probe, g.end.address, func(f *minDots) bool { return !f.parent.anyIn(&g.base) })
			if probe.address.before(g.end.address) && g.siblingPrecedes(probe.address) {
				best, low = probe.address, mid+1
			} else {
				high = mid
			}
		}
	}
	bisect(best.block+1, g.end.block+1, func(i int) address { return address{i, 0} })
	block := best.block
	bisect(best.leaf+1, len(g.blocks[block].leaves), func(i int) address { return address{block, i} })
	if best == g.start.address {
		return g.start
	}
	return g.startOf(best)
}

// siblingPrecedes looks at the first insert with our origins in a leaf that is wholly within the gap.
func (g *gap) siblingPrecedes(a address) bool {
	ourLeft, ourRight := g.origins(a)
	l := g.leafAt(a)
	for c := (cursor{}); c.segment < len(l.segments); c.step(l) {
		if s := &l.segments[c.segment]; s.is(head) {
			if left, right := l.dots.origins(l.data[c.offset:]); left == ourLeft && right == ourRight {
				return g.byKey(l.dots[s.ins]) == precedes
			}
		}
	}
	return false
}
