package sheet

import (
	"iter"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// lineEnds yields the offset of each \n among the characters [from, to), and a look that has its stored mark.
func lineEnds(source Source, from, to int) iter.Seq2[int, text.Look] {
	switch s := source.(type) {
	case frozen:
		return s.text.LineEnds(s.version, from, to, FirstKey)
	case live:
		return s.doc.LineEnds(s.version, from, to, FirstKey)
	case *metered:
		return s.lineEnds(from, to)
	case *draft:
		return s.lineEnds(from, to)
	case overlaid:
		if s.replaces { // The other overlays are dear to ask for one character at a time.
			return s.lineEnds(from, to)
		}
	}
	return lineEndsByReading(source, from, to)
}

func (d *draft) lineEnds(from, to int) iter.Seq2[int, text.Look] {
	return func(yield func(int, text.Look) bool) {
		for start, x := range d.pieces.within(from, to) {
			if x.base != isNew {
				for at, look := range lineEnds(d.base.source, x.base+max(from-start, 0), x.base+min(to-start, x.length)) {
					if !yield(start+at-x.base, x.painted(look)) {
						return
					}
				}
				continue
			}
			for at := range lineFeedsIn(x.words, start) {
				if from <= at && at < to && !yield(at, x.look) {
					return
				}
			}
		}
	}
}

// lineEnds reads again those that may have other keys.
func (o overlaid) lineEnds(from, to int) iter.Seq2[int, text.Look] {
	return func(yield func(int, text.Look) bool) {
		for at, look := range lineEnds(o.Source, from, to) {
			if spans := o.keys(at, at+1); len(spans) > 0 && spans[0].From <= at {
				for run := range o.Runs(at, at+1) {
					look = run.Look
				}
			}
			if !yield(at, look) {
				return
			}
		}
	}
}

// The text is searched for a \n in reads that double, from the first of these lengths to the second.
const firstRead, longestRead = 256, 64 << 10

func lineEndsByReading(source Source, from, to int) iter.Seq2[int, text.Look] {
	return func(yield func(int, text.Look) bool) {
		var looks lookCursor
		for at, size := from, firstRead; at < to; at, size = at+size, min(2*size, longestRead) {
			words := source.Text(at, min(at+size, to))
			if !strings.Contains(words, "\n") {
				continue
			}
			looks.read(source.Runs(at, min(at+size, to)), at)
			for end := range lineFeedsIn(words, at) {
				if !yield(end, looks.advanceTo(end)) {
					return
				}
			}
		}
	}
}

// lineFeedsIn gives their offsets, counted from that of the words' start.
func lineFeedsIn(words string, start int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for line := range strings.Lines(words) {
			if start += text.CountRunes([]byte(line)); !strings.HasSuffix(line, "\n") || !yield(start-1) {
				return
			}
		}
	}
}

// lookCursor gives the looks of rising offsets.
type lookCursor struct {
	runs  []text.Run
	next  int // the first that has not been passed
	start int // of that one
}

func (c *lookCursor) read(runs iter.Seq[text.Run], start int) {
	c.runs, c.next, c.start = slices.AppendSeq(c.runs[:0], runs), 0, start
}

func (c *lookCursor) advanceTo(at int) text.Look {
	for ; c.next < len(c.runs) && c.start+c.runs[c.next].Length <= at; c.next++ {
		c.start += c.runs[c.next].Length
	}
	if c.next == len(c.runs) {
		return ""
	}
	return c.runs[c.next].Look
}
