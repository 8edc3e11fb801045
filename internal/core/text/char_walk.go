package text

import "unicode/utf8"

// charWalk finds where the characters of an edit's base text are stored. It only goes forwards.
type charWalk struct {
	*Doc
	base   versionSet
	length int       // of the base text
	trail  landmarks // that lies ahead

	// The walk is before a segment of this leaf, unless the leaf is nowhere.
	leaf address
	place
	char  int // how many stored characters of the leaf come before it
	count int // how many characters of the base text do
}

var nowhere = address{block: -1}

func (m *merge) newCharWalk() charWalk {
	return charWalk{Doc: m.Doc, base: m.base, length: m.whole.take(&m.history, &m.base).length, leaf: nowhere}
}

// findInBase returns the leaf of character k, and its index among those stored there.
// The document's start is character -1, and its end the one after the last.
func (w *charWalk) findInBase(k int) (address, int) {
	if k < 0 {
		return address{}, -1
	}
	if k == w.length {
		return w.lastLeaf(), w.leafAt(w.lastLeaf()).stored
	}
	if w.followTrail(k); w.leaf == nowhere || !w.walkBase(k) {
		w.leaf, w.count = w.leafOf(&w.base, k)
		w.place, w.char = place{}, 0
		w.walkBase(k)
	}
	return w.leaf, w.char + k - w.count
}

// leafOf returns the leaf that holds code point k of the text at v, and the leaf's offset in that text.
func (d *Doc) leafOf(v *versionSet, k int) (a address, start int) {
	var rest int
	a.block, rest = d.whole.take(&d.history, v).seek(k)
	a.leaf, rest = d.part.take(&d.blocks[a.block].history, v).seek(rest)
	return a, k - rest
}

// walkBase goes on to the segment that holds character k, if that is in the walk's leaf.
func (w *charWalk) walkBase(k int) bool {
	l, v := w.leafAt(w.leaf), &w.base
	i, offset, char, count := w.segment, w.offset, w.char, w.count
	for ; i < len(l.segments); i++ {
		s := &l.segments[i]
		n := l.dots.plainLength(v, s)
		if s.needsFullCheck(n) {
			n = w.lengthAt(v, l.dots, s, l.data[offset:])
		}
		if k < count+n {
			break
		}
		offset, char, count = offset+int(s.size), char+s.length(), count+n
	}
	w.place, w.char, w.count = place{i, offset}, char, count
	return i < len(l.segments)
}

// segmentEnd counts the leaf's stored characters, up to the end of the segment in which one was last found.
func (w *charWalk) segmentEnd() int { return w.char + w.leafAt(w.leaf).segments[w.segment].length() }

// charFinder is a charWalk for the text that an edit's author has after the edit.
type charFinder struct {
	charWalk
	name  dot     // by which the edit's inserts go
	rest  []Patch // that have not been reached
	patch Patch   // the last that has
	// The insert of that patch is [from, to) in the author's text.
	from, to int
	inInsert bool // count is of that insert's characters, and not the base text's
}

func (m *merge) newCharFinder() charFinder {
	return charFinder{charWalk: m.newCharWalk(), name: m.insertName(), rest: m.edit.Patches}
}

// find is as findInBase.
func (f *charFinder) find(k int) (address, int) {
	for len(f.rest) > 0 && k >= f.to+f.rest[0].At-f.patch.At-f.patch.Delete {
		f.from = f.to + f.rest[0].At - f.patch.At - f.patch.Delete
		f.patch, f.rest = firstPatch(f.rest)
		f.to = f.from + utf8.RuneCountInString(f.patch.Insert)
		f.leaveInsert()
	}
	if k >= 0 && k < f.to {
		return f.findInserted(k - f.from)
	}
	f.leaveInsert()
	return f.findInBase(k - f.to + f.patch.At + f.patch.Delete)
}

func (f *charFinder) leaveInsert() {
	if f.inInsert {
		f.inInsert, f.leaf = false, nowhere
	}
}

// findInserted looks for the edit's own segments, from the character before the patch on.
func (f *charFinder) findInserted(k int) (address, int) {
	if !f.inInsert {
		if f.patch.At > 0 {
			f.findInBase(f.patch.At - 1)
		} else {
			f.leaf, f.place, f.char = address{}, place{}, 0
		}
		f.inInsert, f.count = true, 0
	}
	for ; ; f.leaf, f.place, f.char = f.following(f.leaf), (place{}), 0 {
		for l := f.leafAt(f.leaf); f.segment < len(l.segments); {
			s := &l.segments[f.segment]
			n := s.length() * bit(l.dots[s.ins] == f.name)
			if k < f.count+n {
				return f.leaf, f.char + k - f.count
			}
			f.place = place{f.segment + 1, f.offset + int(s.size)}
			f.char, f.count = f.char+s.length(), f.count+n
		}
	}
}
