package writing

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// mostRepeated bounds the bytes that the copies of split wrappers add to an export. Each counts as at least leastRepeated.
const mostRepeated, leastRepeated = 4 << 20, 200

// A place is that of a piece among the lines.
type place struct{ line, piece int }

// splitWrappers gives each paragraph a copy of the links and controls that reach into it, since in Word none can pass a paragraph's end.
func splitWrappers(lines []wordfile.Line) {
	s := splitter{lines: lines, starts: map[int][]wordfile.Piece{}, ends: map[int][]wordfile.Piece{}, spare: mostRepeated}
	var open []place
	for i, l := range lines {
		for j, p := range l.Pieces {
			switch kind, top := p.Kind, len(open)-1; {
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
			lines[i].Pieces = slices.Concat(s.starts[i], lines[i].Pieces, s.ends[i])
		}
	}
}

type splitter struct {
	lines        []wordfile.Line
	starts, ends map[int][]wordfile.Piece // to be added to each line, the innermost first
	spare        int
}

// split leaves out the parts that would be empty.
func (s *splitter) split(from, to place) {
	ownStart, ownEnd := &s.lines[from.line].Pieces[from.piece], &s.lines[to.line].Pieces[to.piece]
	start, end := *ownStart, *ownEnd
	*ownStart, *ownEnd, start.Edited = wordfile.Piece{}, wordfile.Piece{}, true
	for i := from.line; i <= to.line && s.spare > 0; i++ {
		s.spare -= leastRepeated + len(start.Item[markup.KeyXML])
		within := s.lines[i].Pieces
		if i == from.line {
			within = within[from.piece:]
		} else if i == to.line {
			within = within[:to.piece]
		}
		if !slices.ContainsFunc(within, wordfile.Piece.IsShown) {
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
		if start.Kind == vocab.Control {
			start.Item = start.Item.With(property.Props{markup.KeyXML: controlWithout(markup.SetOf("id"), start.Item[markup.KeyXML])})
		}
	}
}
