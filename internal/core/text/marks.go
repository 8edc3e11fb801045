package text

import (
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// overlapMark is a range of some version's text that one of several concurrent rewrites inserted.
//
// An edit's record normally says so. But a document with a cold history purges records that are inside its
// window, and editors ask for passages too often to restore them each time. So it keeps these marks instead.
type overlapMark struct {
	from, to int32
	inserts  dots // the mark lapses when the true watermark has any of these
}

// marksAt lists the marks of the text at a version that is in memory, in order. f must have a cold history.
func (f *Frozen) marksAt(at mesh.Vector) (marks []overlapMark) {
	v, inMemory, watermark := versionSetOf(at), versionSetOf(f.watermark), versionSetOf(f.coldHistory.watermark)
	add := func(from, to int32, inserts dots) {
		if watermark.hasAny(inserts) {
			return
		}
		if k := len(marks) - 1; k >= 0 && marks[k].to == from && marks[k].inserts == inserts {
			marks[k].to = to
			return
		}
		marks = append(marks, overlapMark{from, to, inserts})
	}
	old := f.coldHistory.marks
	var start, oldStart int32 // of the segment, in the texts at v and at f.watermark
	for l := range f.leaves() {
		for s, body := range l.all() {
			length, oldLength := int32(f.lengthAt(&v, l.dots, s, body)), int32(f.lengthAt(&inMemory, l.dots, s, body))
			for len(old) > 0 && old[0].to <= oldStart {
				old = old[1:]
			}
			ins := l.dots[s.ins]
			switch {
			case length == 0:
			case oldLength > 0:
				for i := 0; i < len(old) && old[i].from < oldStart+length; i++ {
					add(start+max(old[i].from-oldStart, 0), start+min(old[i].to-oldStart, length), old[i].inserts)
				}
			case f.record(ins).who&overlapped != 0:
				add(start, start+length, f.copiesOf(ins))
			}
			start, oldStart = start+length, oldStart+oldLength
		}
	}
	return marks
}

// withMarks divides passages where marks begin and end, and sets Overlap within the marks alone.
func withMarks(passages []Passage, marks []overlapMark) (marked []Passage) {
	for _, p := range passages {
		for from := p.From; from < p.To; {
			for len(marks) > 0 && int(marks[0].to) <= from {
				marks = marks[1:]
			}
			piece := Passage{From: from, To: p.To, Author: p.Author}
			if len(marks) > 0 && int(marks[0].from) <= from {
				piece.To, piece.Overlap = min(p.To, int(marks[0].to)), true
			} else if len(marks) > 0 {
				piece.To = min(p.To, int(marks[0].from))
			}
			marked, from = appendPassage(marked, piece), piece.To
		}
	}
	return marked
}

func writeMarks(w *wire.Writer, marks []overlapMark) {
	var end int32
	for _, m := range marks {
		w.Count(int(m.from - end))
		w.Count(int(m.to - m.from))
		for _, d := range m.inserts {
			w.Uint(uint64(d))
		}
		end = m.to
	}
}

func readMarks(r *wire.Reader) (marks []overlapMark) {
	var end int32
	for len(r.Rest()) > 0 {
		var m overlapMark
		m.from = end + int32(r.Below(1<<31-uint64(end)))
		m.to = m.from + int32(r.Below(1<<31-uint64(m.from)))
		for i := range m.inserts {
			m.inserts[i] = dot(r.Below(1 << 32))
		}
		marks, end = append(marks, m), m.to
	}
	return shrinkToFit(marks)
}
