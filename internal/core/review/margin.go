package review

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Unless it IsAlone, a suggestion is accepted on its author's base, and so conflicts with whatever it touches that its author had not seen.
// Once that base is too old, or if it has none, no such conflict can be listed, and the suggestion must not be accepted if there would be one.
// Its margins tell: they part from its bounds when something is inserted between them, and die with the characters that they stay with.
// Those of a tracked change lie around its whole group, within which the edges of the other changes take their place (rank.go).

// marginPins follow the bounds of a new suggestion.
func (s *Suggestion) marginPins() (pins []text.Pin) {
	for _, g := range s.Guards {
		if s.Group != nil {
			g.Range = *s.Group
		}
		pins = append(pins, text.Pin{At: g.From, Side: text.Left, Kind: margin}, text.Pin{At: g.To, Side: text.Right, Kind: margin})
	}
	return pins
}

// placeMargins finds those of a suggestion that has been placed, if it has any. They are nearly always within its span.
func (t Text) placeMargins(s *Suggestion) {
	if !s.hasMargins {
		return
	}
	first := s.boundID(len(s.Guards))
	for _, within := range []Range{s.Span(), Everywhere} {
		s.margins = s.margins[:0]
		for pin := range t.pins(t.at, within.From, within.To, text.KindsOf(margin)) {
			if pin.ID-first < text.PinID(2*len(s.Guards)) {
				s.margins = append(s.margins, pin)
			}
		}
		if len(s.margins) == 2*len(s.Guards) {
			slices.SortFunc(s.margins, func(a, b text.PlacedPin) int { return cmp.Compare(a.ID-first, b.ID-first) })
			return
		}
	}
}

// A gap lies between an end of a guard that a patch reaches, and the neighbour that its author saw there. It is empty at first.
type gap struct {
	Range
	lostNeighbour bool
	isUntouched   bool // no edit has been made in it, even one that has left nothing
}

// gapsOf is for a suggestion whose margins have been placed.
func (t Text) gapsOf(s *Suggestion) (gaps []gap) {
	for i := range len(s.margins) / 2 {
		g, before, after := s.Guards[i], s.margins[2*i], s.margins[2*i+1]
		if s.Rank > 0 {
			before, after = s.neighboursAmong(before, after, t.edgesIn(Range{before.At, after.At}))
		}
		if g.changesStart() {
			gaps = append(gaps, gap{Range{before.At, g.From}, before.Dead, before.Alone})
		}
		if g.changesEnd() {
			gaps = append(gaps, gap{Range{g.To, after.At}, after.Dead, after.Alone})
		}
	}
	return gaps
}

// readGaps reports whether the text shows another author's edit right beside one of a suggestion's patches.
// If not, it gives the places where there may have been one: the text does not say who deleted a neighbour,
// nor who typed or deleted words there that have gone since.
func (t Text) readGaps(s *Suggestion) (touched bool, doubts []Range) {
	for _, g := range t.gapsOf(s) {
		switch {
		case g.From > g.To, g.From < g.To && !t.isAllBy(s.Author.Name, g.From, g.To):
			return true, nil
		case g.lostNeighbour:
			doubts = append(doubts, Range{max(g.From-1, 0), min(g.To+1, t.length(t.at))})
		case (g.From < g.To || !g.isUntouched && !t.hasReturned(s)) && s.hasBase():
			doubts = append(doubts, g.Range)
		}
	}
	return false, doubts
}

// isTouched reports whether another author's edit, which its own had not seen, may lie right beside one of its patches.
func (t Text) isTouched(s *Suggestion) bool {
	touched, doubts := t.readGaps(s)
	return touched || len(doubts) > 0 && s.CheckedAt == mesh.Vector{}
}

// IsAlone reports whether the text proves that nobody has been right beside a suggestion's patches since it was made.
func (t Text) IsAlone(s *Suggestion) bool {
	t.placeMargins(s)
	touched, doubts := t.readGaps(s)
	return s.hasMargins && !touched && len(doubts) == 0
}

// Check is for a suggestion that is to be accepted. If that has a base, it gives the places where
// only the history can tell whether another author has been. If there are none, it sets CheckedAt.
func (t Text) Check(s *Suggestion) (doubts []Range) {
	if !s.hasBase() || !s.hasMargins {
		return nil
	}
	t.placeMargins(s)
	if _, doubts = t.readGaps(s); len(doubts) == 0 {
		s.CheckedAt = t.at
	}
	return doubts
}

// marginsAtBase is for guards that lie as their author placed them.
func (s *Suggestion) marginsAtBase() (margins []text.PlacedPin) {
	if !s.hasMargins {
		return nil
	}
	for i, pin := range s.marginPins() {
		margins = append(margins, text.PlacedPin{Pin: pin, ID: s.boundID(len(s.Guards)) + text.PinID(i)})
	}
	return margins
}

// Surroundings is for a suggestion of format 8, and is empty for any that has margins or a rank. For each end of a guard that
// a patch reaches, it gives the empty range there, and the character beyond it.
func (s *Suggestion) Surroundings() (places []Range) {
	if s.hasMargins || s.Rank > 0 || s.On != "" {
		return nil
	}
	for _, g := range s.Guards {
		if g.changesStart() {
			places = append(places, Range{g.From, g.From}, Range{max(g.From-1, 0), g.From})
		}
		if g.changesEnd() {
			places = append(places, Range{g.To, g.To}, Range{g.To, g.To + 1})
		}
	}
	return places
}

// needsCheckingAgain reports whether an edit may have come beside a suggestion since the version at which the history was checked.
// Only the history knows whose it is, so the request lapses, and its person is told to send it again.
func (t Text) needsCheckingAgain(d *text.Doc, s *Suggestion, checkedAt mesh.Vector, usable func(base mesh.Vector) bool) bool {
	if checkedAt == (mesh.Vector{}) || s.Outdated || s.hasBase() && usable(s.Base) {
		return false
	}
	if _, doubts := t.readGaps(s); s.hasMargins && len(doubts) == 0 {
		return false
	}
	if !t.at.Includes(checkedAt) || !usable(checkedAt) {
		return true
	}
	then := TextOf(d, checkedAt)
	checked := then.Find(s.ID, Everywhere)
	if checked == nil || checked.head.ID != s.head.ID {
		return true
	}
	then.placeMargins(checked)
	length := d.Len(checkedAt)
	hasNewInsert := func(at int) bool { return d.UnseenAt(checkedAt, at).Any } // even one that has been deleted again
	for i, g := range checked.Guards {
		was, now := checked.reachOf(i), s.Guards[i]
		hasNewEnd := was.From == 0 && now.From > g.From || was.To == length && t.length(t.at)-now.To > length-g.To
		if hasNewEnd || g.changesStart() && hasNewInsert(was.From) || g.changesEnd() && hasNewInsert(was.To) || !d.Unchanged(checkedAt, was.From-1, was.To+1) {
			return true
		}
	}
	return false
}

// reachOf is a guard's range, with any words between that and its margins.
func (s *Suggestion) reachOf(guard int) Range {
	g := s.Guards[guard]
	if !s.hasMargins {
		return g.Range
	}
	return Range{min(g.From, s.margins[2*guard].At), max(g.To, s.margins[2*guard+1].At)}
}

func (g Guard) changesStart() bool { return len(g.Patches) > 0 && g.Patches[0].At == 0 }

func (g Guard) changesEnd() bool {
	last := len(g.Patches) - 1
	return last >= 0 && g.Patches[last].At+g.Patches[last].Delete == utf8.RuneCountInString(g.Words)
}
