package docx

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// mostRepeated bounds the bytes that the copies of split wrappers add to an export. Each counts as at least leastRepeated.
const mostRepeated, leastRepeated = 4 << 20, 200

// A place is that of a piece among the lines.
type place struct{ line, piece int }

// splitWrappers gives each paragraph a copy of the links and controls that reach into it, since in Word none can pass a paragraph's end.
func splitWrappers(lines []line) {
	s := splitter{lines: lines, starts: map[int][]piece{}, ends: map[int][]piece{}, spare: mostRepeated}
	var open []place
	for i, l := range lines {
		for j, p := range l.pieces {
			switch kind, top := p.kind, len(open)-1; {
			case vocab.OpensWrapper(kind):
				open = append(open, place{i, j})
			case kind == vocab.WrapperEnd && top >= 0:
				if open[top].line < i {
					s.split(open[top], place{i, j})
				}
				open = open[:top]
			}
		}
	}
	for i := range lines {
		if slices.Reverse(s.starts[i]); len(s.starts[i])+len(s.ends[i]) > 0 {
			lines[i].pieces = slices.Concat(s.starts[i], lines[i].pieces, s.ends[i])
		}
	}
}

type splitter struct {
	lines        []line
	starts, ends map[int][]piece // to be added to each line, the innermost first
	spare        int
}

// split leaves out the parts that would be empty.
func (s *splitter) split(from, to place) {
	ownStart, ownEnd := &s.lines[from.line].pieces[from.piece], &s.lines[to.line].pieces[to.piece]
	start, end := *ownStart, *ownEnd
	*ownStart, *ownEnd, start.edited = piece{}, piece{}, true
	for i := from.line; i <= to.line && s.spare > 0; i++ {
		s.spare -= leastRepeated + len(start.item[keyXML])
		within := s.lines[i].pieces
		if i == from.line {
			within = within[from.piece:]
		} else if i == to.line {
			within = within[:to.piece]
		}
		if !slices.ContainsFunc(within, piece.isShown) {
			continue
		}
		if i == from.line {
			*ownStart = start
		} else {
			s.starts[i] = append(s.starts[i], start)
		}
		if i == to.line {
			*ownEnd = end
		} else {
			s.ends[i] = append(s.ends[i], end)
		}
		if start.kind == vocab.Control {
			start.item = start.item.With(property.Props{keyXML: controlWithout(setOf("id"), start.item[keyXML])})
		}
	}
}
