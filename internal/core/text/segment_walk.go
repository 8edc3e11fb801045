package text

// segmentWalk passes over a leaf's segments, of which a busy text has hundreds of thousands. The zero value is at the leaf's start.
type segmentWalk struct {
	place
	char  int // the stored characters that have been passed
	count int // those of them that the version has
}

// passBefore stops at the segment that holds a byte of the leaf's data, or else at the leaf's end.
func (w *segmentWalk) passBefore(r *metadata, l *leaf, v *versionSet, dataByte int) {
	i, offset, char, count := w.segment, w.offset, w.char, w.count
	for segments, dots := l.segments, l.dots; i < len(segments); i++ {
		s := &segments[i]
		if offset+int(s.size) > dataByte {
			break
		}
		n := dots.plainLength(v, s)
		if s.needsFullCheck(n) {
			n = r.lengthAt(v, dots, s, l.data[offset:])
		}
		offset, char, count = offset+int(s.size), char+s.length(), count+n
	}
	*w = segmentWalk{place{i, offset}, char, count}
}

// passOne takes the segment that the walk has stopped at. It returns the text of that, or nil if the version lacks it.
func (w *segmentWalk) passOne(r *metadata, l *leaf, v *versionSet) (text []byte) {
	s, body := &l.segments[w.segment], l.data[w.offset:]
	n := r.lengthAt(v, l.dots, s, body)
	*w = segmentWalk{place{w.segment + 1, w.offset + int(s.size)}, w.char + s.length(), w.count + n}
	if n == 0 {
		return nil
	}
	return s.text(body)
}
