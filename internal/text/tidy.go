package text

import "quillmesh.dev/quillmesh/internal/mesh"

// sweep is the progress of purging, which goes leaf by leaf from left to right.
// The leaves before next have been purged up to target, and the rest up to done.
type sweep struct {
	previous mesh.Vector // the sweep before done; no segment still names an edit in it
	done     mesh.Vector
	target   mesh.Vector
	next     address
	behind   dot // what the leaves from next on call the last settled segment before them
	ahead    dot // the same for the first one after them, or never if that is not known
}

// A sweep reads the whole document, so it waits until it can free this share of the window.
const sweepShare = 16

// Settle raises the horizon. Every later base must include h, and so must Version.
func (d *Doc) Settle(h mesh.Vector) { d.horizon = d.horizon.Join(h) }

// Tidy does a short step of purging, and reports whether there is more to do now.
func (d *Doc) Tidy() (more bool) {
	s := &d.sweep
	if s.next == (address{}) {
		if !d.worthSweeping() {
			return false
		}
		s.target, s.behind, s.ahead = d.horizon, near, never
	}
	p := purge{Doc: d, done: viewOf(s.done), target: viewOf(s.target)}
	p.reach = d.reach(&p.target)
	for work := 0; work < d.shape.tidySegments; {
		work += p.nextLeaf()
		if s.next.block == len(d.blocks) {
			d.history.forget(&p.target)
			d.forget(s.done)
			*s = sweep{previous: s.done, done: s.target, target: s.target}
			return d.worthSweeping()
		}
	}
	return true
}

func (d *Doc) worthSweeping() bool {
	s := &d.sweep
	if s.done == d.horizon {
		// A document at rest gets one more sweep, for the names that the last one had to keep.
		return s.done == d.version && s.previous != s.done
	}
	return sweepShare*(d.horizon.Sum()-s.done.Sum()) >= d.version.Sum()-s.done.Sum()
}

// purge is the state of one call of Tidy.
type purge struct {
	*Doc
	done, target view
	reach        view // of target
}

// nextLeaf advances the sweep by one leaf, and returns the work done, in segments.
func (p *purge) nextLeaf() (work int) {
	a := p.sweep.next
	if l := p.leafAt(a); l.touched != noLatest {
		work = len(l.segments) + len(l.data)/64
		p.leaf(a)
	} else {
		p.sweep.behind, p.sweep.ahead = near, never
	}
	if p.joinLeaves(a) {
		a.leaf--
		work += 2 * p.shape.leafSegments
	}
	p.sweep.next = p.following(a)
	if p.sweep.next.block > a.block {
		b := p.blocks[a.block]
		b.history.forget(&p.target)
		b.summarize()
		if p.joinBlocks(a.block) {
			p.sweep.next.block--
			work += p.shape.tidySegments
		}
	}
	return work + 2
}

// leaf rewrites a leaf in place. No usable version reads differently afterwards,
// so the histories need not hear of it.
func (p *purge) leaf(a address) {
	l := p.ownLeaf(a)
	last := len(l.segments) - 1
	for last >= 0 && !p.inserted(&p.target, &l.segments[last]) {
		last--
	}
	out := packer{segments: l.segments[:0], data: l.data[:0], limit: p.shape.segmentBytes}
	open := make([]int, 0, 64) // the offsets of heads that wait for the next settled segment
	body := l.data
	for i, s := range l.segments {
		if p.inserted(&p.target, &s) {
			name := p.originName(&s, &p.done)
			p.renameRight(out.data, open, name)
			open, p.sweep.behind, p.sweep.ahead = open[:0], name, never
			// Leaves yet to be swept may know the last settled segment by its dot.
			keepDot := i == last && name != near
			beforeSettled := i < last && p.inserted(&p.target, &l.segments[i+1])
			p.settle(&out, s, body, keepDot, beforeSettled)
		} else {
			if s.is(head) {
				p.rename(body, p.sweep.behind)
				open = append(open, len(out.data))
			}
			out.add(s, body[:s.size])
		}
		body = body[s.size:]
	}
	if len(open) > 0 {
		p.renameRight(out.data, open, p.lookAhead(a))
	}
	l.segments, l.data = snug(out.segments), snug(out.data)
	l.summarize()
}

// settle writes what must be kept of a segment that every usable version has inserted.
func (p *purge) settle(out *packer, s segment, body []byte, keepDot, beforeSettled bool) {
	dead := s.length() == 0 || p.target.hasAny(s.deletions(body))
	author := p.authorOf(s.ins)
	if dead && s.length() > 0 {
		p.credit(author, -s.length())
	}
	body = body[s.deletionsAt():s.size]
	if dead {
		if beforeSettled {
			return
		}
		// Without a fence, new inserts on the left could mingle with the unsettled ones on the right.
		s.del, s.bits, body, author = never, s.bits&copied, nil, 0
	}
	s.size, s.bits = uint16(len(body)), s.bits&^(head|glued)
	if !keepDot {
		s.ins, s.bits = settledBy(author), s.bits&^copied
	}
	out.coalesce(s, body)
}

// rename replaces the origin at the start of b by near or far, if it has settled.
func (p *purge) rename(b []byte, nearest dot) {
	if origin := getDot(b); origin == nearest {
		putDot(b, near)
	} else if p.reach.has(origin) && p.includes(&p.target, origin) {
		putDot(b, far)
	}
}

func (p *purge) renameRight(data []byte, heads []int, nearest dot) {
	for _, offset := range heads {
		p.rename(data[offset+4:], nearest)
	}
}

// lookAhead names the first settled segment after a leaf.
func (p *purge) lookAhead(a address) dot {
	if p.sweep.ahead == never {
		c, s := cursor{address: a}, edge
		if p.Doc.nextLeaf(&c) {
			s = p.nextInserted(&c, &p.target)
		}
		p.sweep.ahead = p.originName(&s, &p.done)
	}
	return p.sweep.ahead
}

// packer writes a leaf over itself, always behind what is being read.
type packer struct {
	segments []segment
	data     []byte
	limit    int
}

func (p *packer) add(s segment, body []byte) {
	p.segments, p.data = append(p.segments, s), append(p.data, body...)
}

// coalesce is add, but extends the last segment if nothing tells the two apart.
func (p *packer) coalesce(s segment, body []byte) {
	if k := len(p.segments) - 1; k >= 0 && !s.ins.real() {
		last := &p.segments[k]
		if last.ins == s.ins && last.del == s.del && (last.bits|s.bits)&redeleted == 0 && int(last.size+s.size) <= p.limit {
			last.size, last.bits = last.size+s.size, last.bits+s.bits
			p.data = append(p.data, body...)
			return
		}
	}
	p.add(s, body)
}

// snug gives back spare room, if there is enough to be worth a copy.
func snug[T any](s []T) []T {
	if cap(s)-len(s) > len(s)/6+8 {
		return roomy(s, 0)
	}
	return s
}
