package text

import "quillmesh.dev/quillmesh/internal/mesh"

// leaf is a stretch of the document: segments in order, and their bodies end to end.
type leaf struct {
	content
	summaries summaries
}

// content is the part of a leaf that only its Doc writes.
type content struct {
	segments   []segment
	data       []byte
	dots       table
	owner      generation
	stale      int32        // segments purged since the table was compacted
	deletedFor mesh.SiteSet // sites whose deletions can change nothing here; see noteDeleted
	newest     int          // its length in the newest text
	stored     int          // its characters, deleted or not
	touched    latest       // at a version with all of these, it reads as in the newest text
	minDots    minDots
	anchors
}

// minDots holds the oldest dots in a leaf or block, so that a search can skip it.
type minDots struct {
	ins    earliest
	left   earliest // of the heads' left origins
	parent earliest // of the right origins of glued heads, and the left origins of the rest
}

var (
	noMinDots = minDots{noEarliest, noEarliest, noEarliest}
	// Every base has a settled segment, so no search passes over a stretch with one.
	settledMinDots = minDots{settledEarliest, settledEarliest, settledEarliest}
)

func (f *minDots) note(t table, s *segment, body []byte) {
	f.ins.note(t[s.ins])
	if s.is(head) {
		left, parent := t.origins(body)
		if !s.is(glued) {
			parent = left
		}
		f.left.note(left)
		f.parent.note(parent)
	}
}

func (f *minDots) absorb(g *minDots) {
	for i := range g.ins {
		f.ins.note(g.ins[i])
		f.left.note(g.left[i])
		f.parent.note(g.parent[i])
	}
}

func newLeaf(segments []segment, data []byte, t table, owner generation) *leaf {
	l := &leaf{content: content{segments: segments, data: data, dots: t, owner: owner}}
	l.summarize()
	return l
}

func (l *leaf) summarize() {
	l.newest, l.touched, l.minDots = 0, noLatest, noMinDots
	l.stored = storedChars(l.segments)
	offset := 0
	for i := range l.segments {
		s := &l.segments[i]
		l.newest += s.newest()
		l.touched.note(l.dots[s.ins])
		l.touched.note(l.dots[s.del])
		l.minDots.note(l.dots, s, l.data[offset:])
		offset += int(s.size)
	}
}

func (l *leaf) clone(owner generation) *leaf {
	c := leaf{content: l.content}
	c.segments, c.data, c.dots, c.owner = cloneWithRoom(l.segments, 2), cloneWithRoom(l.data, 32), cloneWithRoom(l.dots, 1), owner
	c.anchors = l.anchors.clone()
	return &c
}

func (l *leaf) prefetchSegments() {
	prefetch(l.dots)
	prefetch(l.segments)
}

func (l *leaf) prefetch() {
	l.prefetchSegments()
	prefetch(l.data)
	l.prefetchAnchors()
}

// cut splits the segment at p after k code points, unless that is its end.
func (l *leaf) cut(p place, k int) {
	first := l.segments[p.segment]
	if k == first.length() {
		return
	}
	body := l.data[p.offset:]
	size := first.textAt() + byteOffset(first.text(body), first.length(), k)
	rest := segment{first.ins, first.del, first.size - uint16(size), first.bits&^(head|glued) - uint16(k)}
	if first.is(redeleted) {
		l.data = insertSpace(l.data, p.offset+size, pairSize)
		copy(l.data[p.offset+size:][:pairSize], l.data[p.offset+first.deletionsAt():])
		rest.size += pairSize
	}
	first.size, first.bits = uint16(size), first.bits&^maxLength|uint16(k)
	l.segments = insertSpace(l.segments, p.segment, 1)
	l.segments[p.segment], l.segments[p.segment+1] = first, rest
}

// insert writes an insert at p, in segments of at most limit bytes, and returns its length.
// It leaves p after the insert.
func (l *leaf) insert(p *place, in insertion, left, right dot, text string, limit int) (length int) {
	l.deletedFor = 0
	l.data = insertSpace(l.data, p.offset, pairSize+len(text))
	l.data[p.offset], l.data[p.offset+1] = byte(l.dots.refer(left)), byte(l.dots.refer(right))
	copy(l.data[p.offset+pairSize:], text)

	pieces := appendSegments(make([]segment, 0, 4), l.dots.refer(in.dot), text, limit)
	pieces[0].size, pieces[0].bits = pieces[0].size+pairSize, pieces[0].bits|in.bits
	l.minDots.note(l.dots, &pieces[0], l.data[p.offset:])
	l.touched.note(in.dot)
	p.offset += pairSize + len(text)
	length = storedChars(pieces)
	l.makeRoomAt(*p, length)
	l.segments = insertSpace(l.segments, p.segment, len(pieces))
	p.segment += copy(l.segments[p.segment:], pieces)
	l.newest += length
	l.stored += length
	return length
}

// redelete adds a concurrent deletion to the segment at p, which has one already.
func (l *leaf) redelete(p place, d dot) {
	s := &l.segments[p.segment]
	ds := l.dots.deletions(s, l.data[p.offset:]).with(d)
	at := p.offset + s.deletionsAt()
	if !s.is(redeleted) {
		l.data = insertSpace(l.data, at, pairSize)
		s.size, s.bits = s.size+pairSize, s.bits|redeleted
	}
	l.data[at], l.data[at+1] = byte(l.dots.refer(ds[1])), byte(l.dots.refer(ds[2]))
}

// place is a position between two segments of a leaf.
type place struct{ segment, offset int }

// seek finds the segment of l that holds code point k of its text at v. It also
// returns k's index in that segment, and how much of the newest text comes before it.
func (r *metadata) seek(l *leaf, v *versionSet, k int) (p place, rest, newest int) {
	offset := 0
	for i := range l.segments {
		s := &l.segments[i]
		n := l.dots.plainLength(v, s)
		if s.needsFullCheck(n) {
			n = r.lengthAt(v, l.dots, s, l.data[offset:])
		}
		if k < n {
			return place{i, offset}, k, newest
		}
		k -= n
		newest += s.newest()
		offset += int(s.size)
	}
	panic("text: offset past the end of a leaf; the version is forged or below the watermark")
}

// appendText appends up to count code points of l's text at v, starting skip code
// points after p. It returns what is left of count.
func (r *metadata) appendText(out []byte, l *leaf, v *versionSet, p place, skip, count int) ([]byte, int) {
	for body := l.data[p.offset:]; p.segment < len(l.segments) && count > 0; p.segment++ {
		s := &l.segments[p.segment]
		n := l.dots.plainLength(v, s)
		if s.needsFullCheck(n) {
			n = r.lengthAt(v, l.dots, s, body)
		}
		if n > skip {
			text, take := s.text(body), min(count, n-skip)
			if take < n {
				text = text[byteOffset(text, n, skip):byteOffset(text, n, skip+take)]
			}
			out, skip, count = append(out, text...), 0, count-take
		} else {
			skip -= n
		}
		body = body[s.size:]
	}
	return out, count
}
