package sheet

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// A line of plain text gets its ID from the first edit that styles or names it. An edit that has not seen that one knows of no ID to hand on.

// A FirstMark is what an edit gave a \n that had no ID in some base.
type FirstMark struct {
	At int // in that base
	// IsStyled means that the line has other properties with it. IsSpread means that every part of the line has those, if it is split.
	IsStyled, IsSpread bool
	Stored             Mark
}

// FirstMarkAt is given the stored look that a character has in a base, and the one that it has in this sheet.
func (s *Sheet) FirstMarkAt(at int, was, is text.Look) (m FirstMark, found bool) {
	old, _ := splitMark(was)
	now, _ := splitMark(is)
	if old.ID() != "" || now.ID() == "" {
		return m, false
	}
	stored := Mark(text.Look(now).With(spreadKey, ""))
	return FirstMark{at, s.current(now).Props() != old.withSpread().Props(), stored != now, stored}, true
}

// FirstMarks are those that the plan gives, in order.
func (p *Plan) FirstMarks() (marks []FirstMark) {
	for _, x := range p.draft.pieces.within(0, p.Len()) {
		if Mark(x.paints).ID() == "" {
			continue
		}
		was := p.Base().storedLook(x.base)
		if m, found := p.FirstMarkAt(x.base, was, x.painted(was)); found {
			marks = append(marks, m)
		}
	}
	return marks
}

// Foreseeing returns a sheet that reads the same, but knows the marks that its lines have been given since. Those are in order.
func (s *Sheet) Foreseeing(marks []FirstMark) *Sheet {
	return &Sheet{source: s.source, foreseen: marks}
}

// Foreseen are those marks.
func (s *Sheet) Foreseen() []FirstMark { return s.foreseen }

func (s *Sheet) foreseenFrom(at int) []FirstMark {
	i, _ := slices.BinarySearchFunc(s.foreseen, at, func(m FirstMark, at int) int { return m.At - at })
	return s.foreseen[i:]
}

// WithForeseen returns the sheet in which the lines have them.
func (s *Sheet) WithForeseen() *Sheet {
	if len(s.foreseen) == 0 {
		return s
	}
	return s.Overlaid(func(from, to int) (spans []Span) {
		for marks := s.foreseenFrom(from); len(marks) > 0 && marks[0].At < to; marks = marks[1:] {
			spans = append(spans, Span{marks[0].At, marks[0].At + 1, text.Look(marks[0].Stored)})
		}
		return spans
	})
}

// HandOn gives the line with an offset whatever is foreseen for the \n at an offset of the base.
// It draws no name, so copies of an edit have the same pins, whatever their sites had seen.
func (p *Plan) HandOn(end, heir int) {
	marks := p.Base().foreseenFrom(end)
	if len(marks) == 0 || marks[0].At != end {
		return
	}
	line := p.ParagraphAt(heir)
	mark, props := line.Mark, line.Props()
	for id := range marks[0].Stored.IDs() {
		mark = mark.WithID(id)
	}
	old, _ := splitMark(p.Base().storedLook(end))
	for name, value := range Changes(old.Props(), marks[0].Stored.Props()) {
		props = props.With(name, value)
	}
	p.setMark(line, mark.WithProps(props))
}

// HasHandedOn reports whether it has done so with a mark. It goes through the whole document.
func (p *Plan) HasHandedOn(m FirstMark) bool { return p.Uses(m.Stored.ID()) > 0 }
