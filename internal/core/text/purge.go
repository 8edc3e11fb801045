package text

// purge is what the steps of a sweep work with. It can be made anew at any step.
//
// A sweep changes about one segment in twenty. So it first sorts a leaf's segments into
// lists, with no branch to mispredict, and then works only on those that it must.
type purge struct {
	*Doc
	done, target versionSet
	reach        versionSet // of target
	folder       *folder
	rounds       rounds

	names []dot      // of the settled segments, with those on either side of the leaf
	heads []openHead // the heads that stay
	due   []place    // the segments that may change
	runs  purgedRuns

	nextRegister string        // the keys before it have been folded
	painted      map[Look]Look // see share
}

type openHead struct {
	offset int
	next   int // the index in names of the first settled segment after it
}

func (d *Doc) newPurge() *purge {
	p := &purge{Doc: d, folder: d.newFolder(), done: versionSetOf(d.sweep.done), target: versionSetOf(d.sweep.target)}
	p.reach = d.reach(&p.target)
	return p
}

func (p *purge) weight() int {
	if p == nil {
		return 0
	}
	return p.folder.details.bytes
}

// leaf rewrites a leaf in place. No usable version reads differently afterwards,
// so the histories need not hear of it.
func (p *purge) leaf(a address) {
	l := p.ownLeaf(a)
	l.prefetch()
	p.sort(l)
	last := len(p.names) - 2
	if last > 0 {
		p.sweep.behind, p.sweep.ahead = p.names[last], never
	}
	if n := len(p.heads); n > 0 && p.heads[n-1].next > last {
		p.names[last+1] = p.lookAhead(a)
	}
	for _, h := range p.heads {
		origins := l.data[h.offset:][:pairSize]
		origins[0], origins[1] = p.rename(l.dots, origins[0], p.names[h.next-1]), p.rename(l.dots, origins[1], p.names[h.next])
	}
	if last == 0 {
		l.summarize()
	} else {
		l.minDots = settledMinDots
		l.touched.forget(&p.target)
		p.moveAnchors(l)
		p.rewrite(l)
	}
	// A dot that is no longer mentioned does no harm, so a few may stay.
	if l.stale += int32(len(p.due)); l.stale > 16 || p.limits.fill(0, 0, len(l.dots)) > 75 {
		l.compact()
	}
}

// sort fills the lists. It writes every segment to each, and counts only those that belong.
func (p *purge) sort(l *leaf) {
	if n := len(l.segments) + 2; cap(p.names) < n {
		n = max(n, min(2*n, p.limits.leafSegments+2))
		p.names, p.heads, p.due = make([]dot, n), make([]openHead, n), make([]place, n)
	}
	names, heads, due := p.names[:cap(p.names)], p.heads[:cap(p.heads)], p.due[:cap(p.due)]
	names[0] = p.sweep.behind
	offset, nameCount, headCount, dueCount := 0, 1, 0, 0
	for i := range l.segments {
		s := &l.segments[i]
		in := l.dots.insertion(s)
		settled, name := p.target.has(in.dot), in.dot
		if p.done.has(name) {
			name = near
		}
		if s.is(copied) {
			settled, name = p.inserted(&p.target, in), p.originName(in, &p.done)
		}
		names[nameCount], heads[headCount], due[dueCount] = name, openHead{offset, nameCount}, place{i, offset}
		nameCount += bit(settled)
		headCount += bit(s.is(head)) &^ bit(settled)
		dueCount += bit(settled) & (bit(in.dot.real()) | bit(p.target.has(l.dots[s.del])) | bit(s.is(redeleted)))
		offset += int(s.size)
	}
	p.names, p.heads, p.due = names[:nameCount+1], heads[:headCount], due[:dueCount]
}

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}

// rename gives near or far for an origin that has settled.
func (p *purge) rename(t table, old byte, nearest dot) byte {
	name, origin := ref(old), t[old]
	if p.target.has(origin) {
		name = refFar
	}
	if p.reach.lacks(origin) != p.target.lacks(origin) && p.includes(&p.target, origin) {
		name = refFar
	}
	if origin == nearest {
		name = refNear
	}
	return byte(name)
}

// lookAhead names the first settled segment after a leaf.
func (p *purge) lookAhead(a address) dot {
	if p.sweep.ahead == never {
		c, in := cursor{address: a}, edge
		if p.Doc.nextLeaf(&c) {
			in = p.nextInserted(&c, &p.target)
		}
		p.sweep.ahead = p.originName(in, &p.done)
	}
	return p.sweep.ahead
}

// moveAnchors closes up a leaf's anchors over the characters that rewrite is about to remove.
func (p *purge) moveAnchors(l *leaf) {
	if l.anchors.isEmpty() {
		return
	}
	p.runs = append(p.runs[:0], purgedRun{from: startSlot, to: startSlot})
	char, counted, gone := 0, 0, 0
	for _, at := range p.due {
		s := &l.segments[at.segment]
		if s.length() == 0 || !p.target.hasAny(l.dots.deletions(s, l.data[at.offset:])) {
			continue
		}
		char, counted = char+storedChars(l.segments[counted:at.segment]), at.segment
		p.runs = append(p.runs, purgedRun{slotOf(char, 0), slotOf(char+s.length(), 0), slotOf(gone, 0)})
		gone += s.length()
	}
	if gone > 0 {
		before := l.looks.unsharedBytes()
		l.anchors.closeUp(p.runs)
		p.Doc.weight.looksChanged += before - l.looks.unsharedBytes()
	}
}

// rewrite settles the segments that are due, in a leaf that has a settled one, and closes up the rest.
func (p *purge) rewrite(l *leaf) {
	last := len(l.segments) - 1
	for !p.inserted(&p.target, l.dots.insertion(&l.segments[last])) {
		last--
	}
	out := packer{l.segments[:0], l.data[:0], l.dots, p.limits.segmentBytes}
	var read place
	for _, at := range p.due {
		out.addAll(l.segments[read.segment:at.segment], l.data[read.offset:at.offset])
		s := l.segments[at.segment]
		read = place{at.segment + 1, at.offset + int(s.size)}
		// Leaves yet to be swept may know the last settled segment by its dot.
		kept := near
		if at.segment == last {
			kept = p.sweep.behind
			l.touched.note(kept)
		}
		p.settle(&out, s, l.data[at.offset:], kept)
	}
	out.addAll(l.segments[read.segment:], l.data[read.offset:])
	l.segments, l.data, l.dots = shrinkToFit(out.segments), shrinkToFit(out.data), out.dots
	l.stored = storedChars(l.segments)
}

// settle writes what must be kept of a segment that every usable version has inserted.
// It goes by its author from now on, unless it is given a real dot to keep.
func (p *purge) settle(out *packer, s segment, body []byte, kept dot) {
	dead := s.length() == 0 || p.target.hasAny(out.dots.deletions(&s, body))
	author := p.authorOf(out.dots[s.ins])
	if dead && s.length() > 0 {
		p.countChars(author, -s.length())
	}
	body = body[s.deletionsAt():s.size]
	if dead {
		// Without a fence, new inserts on the left could mingle with the unsettled ones on the right.
		s.del, s.bits, body, author = refNever, s.bits&copied, nil, 0
	}
	s.size, s.bits = uint16(len(body)), s.bits&^(head|glued)
	if kept.real() {
		s.ins = out.dots.refer(kept)
	} else {
		// The edit's other segments are due too, and so is what it deleted: its author will do for them.
		s.ins, s.bits = out.dots.succeed(s.ins, settledBy(author)), s.bits&^copied
	}
	out.addSettled(s, body)
}

// packer writes segments end to end. It may write a leaf over itself, behind what is being read.
type packer struct {
	segments []segment
	data     []byte
	dots     table
	limit    int
}

// addAll adds segments that are already packed among themselves.
func (p *packer) addAll(segments []segment, data []byte) {
	if len(segments) > 0 && !p.dots[segments[0].ins].real() {
		s := segments[0]
		p.addSettled(s, data[:s.size])
		segments, data = segments[1:], data[s.size:]
	}
	p.segments, p.data = append(p.segments, segments...), append(p.data, data...)
}

// addSettled extends the last segment, if nothing tells the two apart.
func (p *packer) addSettled(s segment, body []byte) {
	p.data = append(p.data, body...)
	k := len(p.segments) - 1
	if k >= 0 && p.segments[k] == fence { // a fence is of no use before a settled segment
		p.segments, k = p.segments[:k], k-1
	}
	if k >= 0 && !p.dots[s.ins].real() {
		last := &p.segments[k]
		if last.ins == s.ins && last.del == s.del && (last.bits|s.bits)&redeleted == 0 && int(last.size+s.size) <= p.limit {
			last.size, last.bits = last.size+s.size, last.bits+s.bits
			return
		}
	}
	p.segments = append(p.segments, s)
}
