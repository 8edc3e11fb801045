package text

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Follow returns where the range [from, to) of the text at since lies in the text at a later version.
// The range is clamped to the older text. An insert at either end is inside, and a deletion across an end leaves the rest.
func (f *Frozen) Follow(since, at mesh.Vector, from, to int) (newFrom, newTo int) {
	if since == at {
		length := f.Len(at)
		return min(from, length), min(to, length)
	}
	f = f.holding(since)
	w := rangeWalk{from: from, to: to}
	before, after := versionSetOf(since), versionSetOf(at)
	for l := range f.leaves() {
		if w.old > to {
			break
		}
		if l.touched.allIn(&before) {
			w.kept(l.newest)
			continue
		}
		for s, body := range l.all() {
			was, is := f.lengthAt(&before, l.dots, s, body), f.lengthAt(&after, l.dots, s, body)
			in := l.dots.insertion(s)
			changed := changedSegment{ins: never, del: never, length: is}
			if is == 0 {
				changed.del = l.dots[s.del]
			}
			switch {
			case was > 0 && is > 0:
				w.kept(was)
			case was > 0:
				w.deleted(was, changed)
			case f.inserted(&after, in) && !f.inserted(&before, in):
				changed.ins = in.dot
				w.inserted(changed)
			}
		}
	}
	if w.old < from {
		return f.Follow(since, at, w.old, w.old) // The range began beyond the end.
	}
	return w.newFrom - w.insertedAtStart(), w.newTo
}

// rangeWalk moves a range's ends over the segments of a text, in order.
type rangeWalk struct {
	from, to       int // in the older text
	old            int // how much of the older text has been passed
	newFrom, newTo int

	// beforeStart holds the changed segments that lie between the range and the last unchanged character before it.
	beforeStart []changedSegment
}

// mostBeforeStart bounds the work of insertedAtStart. What lies further from the range is outside it.
const mostBeforeStart = 256

type changedSegment struct {
	ins, del dot // never, if that did not happen between the two versions
	length   int // in the newer text
}

func (w *rangeWalk) kept(length int) {
	if length > 0 && w.old < w.from {
		w.beforeStart = w.beforeStart[:0]
	}
	w.newFrom += min(length, max(0, w.from-w.old))
	w.newTo += min(length, max(0, w.to-w.old))
	w.old += length
}

func (w *rangeWalk) deleted(length int, s changedSegment) {
	if w.old < w.from {
		w.beforeStart = append(w.beforeStart, s)
	}
	w.old += length
}

func (w *rangeWalk) inserted(s changedSegment) {
	if w.old < w.from {
		w.beforeStart = append(w.beforeStart, s)
		w.newFrom += s.length
	}
	if w.old <= w.to {
		w.newTo += s.length
	}
}

// insertedAtStart measures the text that was inserted at the range's start after the characters before
// the range had been deleted. The merge rule puts it ahead of those, so only the order of the edits shows that it is inside.
func (w *rangeWalk) insertedAtStart() (inside int) {
	var outside []changedSegment // between the segment in hand and the range
	passed := 0
	for _, s := range slices.Backward(w.beforeStart[max(0, len(w.beforeStart)-mostBeforeStart):]) {
		passed += s.length
		if s.ins == never || slices.ContainsFunc(outside, s.metVisible) {
			outside = append(outside, s)
		} else {
			inside = passed
		}
	}
	return inside
}

// metVisible reports whether the other segment was in the text when s was inserted. Only one site's edits
// have a known order. Otherwise the other is taken to have been inserted before, and deleted before.
func (s changedSegment) metVisible(other changedSegment) bool {
	insertedLater := other.ins.site() == s.ins.site() && other.ins.after(s.ins)
	notYetDeleted := other.del == never || other.del.site() == s.ins.site() && !s.ins.after(other.del)
	return !insertedLater && notYetDeleted
}
