package text

import "slices"

// ref is the place of a dot in its leaf's table. Neighbouring segments name the
// same few edits, so a byte for each mention saves a sixth of a document's memory.
type ref uint8

// Every table begins with these.
const (
	refNever ref = iota
	refNear
	refFar
	fixedRefs = iota
)

// maxDots is as large as a table may grow. Between two splits it gains four at most:
// an edit's own dot, its origins in other leaves, and the dot that a sweep keeps.
const maxDots = 248

// table lists the dots that a leaf mentions, each once.
type table []dot

func newTable(room int) table { return append(make(table, 0, fixedRefs+room), never, near, far) }

// find looks from the end, where the newest are.
func (t table) find(d dot) (r ref, ok bool) {
	for i := len(t) - 1; i >= 0; i-- {
		if t[i] == d {
			return ref(i), true
		}
	}
	return 0, false
}

// refer adds d if it is new.
func (t *table) refer(d dot) ref {
	if r, ok := t.find(d); ok {
		return r
	}
	*t = insertSpace(*t, len(*t), 1)
	(*t)[len(*t)-1] = d
	return ref(len(*t) - 1)
}

// succeed is refer, but if d is new it takes the place of a dot that is of no more use.
func (t table) succeed(old ref, d dot) ref {
	if r, ok := t.find(d); ok {
		return r
	}
	t[old] = d
	return old
}

func (t table) origins(body []byte) (left, right dot) { return t[body[0]], t[body[1]] }

func (t table) deletions(s *segment, body []byte) dots {
	if !s.is(redeleted) {
		return only(t[s.del])
	}
	body = body[s.deletionsAt():]
	return dots{t[s.del], t[body[0]], t[body[1]]}
}

// renumbering says what each ref becomes.
type renumbering [256]ref

// mentions marks the refs of a segment with 1.
func (n *renumbering) mentions(s *segment, body []byte) {
	n[s.ins], n[s.del] = 1, 1
	for _, r := range body[:s.textAt()] {
		n[r] = 1
	}
}

func (n *renumbering) apply(segments []segment, data []byte) {
	for i := range segments {
		s := &segments[i]
		s.ins, s.del = n[s.ins], n[s.del]
		for k, r := range data[:s.textAt()] {
			data[k] = byte(n[r])
		}
		data = data[s.size:]
	}
}

// compact drops the dots that l no longer mentions.
func (l *leaf) compact() {
	l.stale = 0
	var n renumbering
	for s, body := range l.all() {
		n.mentions(s, body)
	}
	kept := 0
	for r, d := range l.dots {
		used := int(n[r]) | bit(r < fixedRefs)
		l.dots[kept], n[r] = d, ref(kept)
		kept += used
	}
	if kept < len(l.dots) {
		n.apply(l.segments, l.data)
		l.dots = shrinkToFit(l.dots[:kept])
	}
}

// share returns a copy of l that can use the table t, which it extends.
func (l *leaf) share(t *table) (segments []segment, data []byte) {
	var n renumbering
	for r, d := range l.dots {
		n[r] = t.refer(d)
	}
	segments, data = slices.Clone(l.segments), slices.Clone(l.data)
	n.apply(segments, data)
	return segments, data
}
