package review

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A suggestion is accepted on its author's base, and so conflicts with whatever it touches that its author had not seen.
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

// isTouched reports whether another author's edit, which its own had not seen, may lie right beside one of its patches.
// The text does not say who deleted a neighbour, so that counts unless the history has been checked.
func (t Text) isTouched(d *text.Doc, s *Suggestion) bool {
	parts := func(neighbour text.PlacedPin, between Range) bool {
		if neighbour.Dead && s.CheckedAt == (mesh.Vector{}) || between.From > between.To {
			return true
		}
		return between.From < between.To && !d.IsAllBy(s.Author.Name, between.From, between.To)
	}
	for i := range len(s.margins) / 2 {
		g, before, after := s.Guards[i], s.margins[2*i], s.margins[2*i+1]
		if s.Rank > 0 {
			before, after = s.neighboursAmong(before, after, t.edgesIn(Range{before.At, after.At}))
		}
		if g.changesStart() && parts(before, Range{before.At, g.From}) || g.changesEnd() && parts(after, Range{g.To, after.At}) {
			return true
		}
	}
	return false
}

// LostNeighbours is for a suggestion that has a base. It gives the characters on both sides of each place
// where one of its patches has lost its neighbour, with any words that now lie between the two. Only the history can tell whether its own author deleted that.
func (t Text) LostNeighbours(s *Suggestion) (places []Range) {
	if !s.hasBase() {
		return nil
	}
	t.placeMargins(s)
	around := func(a, b int) Range { return Range{max(min(a, b)-1, 0), min(max(a, b)+1, t.length(t.at))} }
	for i := range len(s.margins) / 2 {
		g := s.Guards[i]
		if g.changesStart() && s.margins[2*i].Dead {
			places = append(places, around(s.margins[2*i].At, g.From))
		}
		if g.changesEnd() && s.margins[2*i+1].Dead {
			places = append(places, around(g.To, s.margins[2*i+1].At))
		}
	}
	return places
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
	if s.hasMargins || s.Rank > 0 {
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
	if !t.at.Includes(checkedAt) || !usable(checkedAt) {
		return true
	}
	checked := TextOf(d, checkedAt).Find(s.ID, Everywhere)
	if checked == nil || checked.head.ID != s.head.ID {
		return true
	}
	for i, was := range checked.Guards {
		now, length := s.Guards[i], d.Len(checkedAt)
		hasNewEnd := was.From == 0 && now.From > 0 || was.To == length && now.To < t.length(t.at)
		if hasNewEnd || !d.Unchanged(checkedAt, was.From-1, was.To+1) {
			return true
		}
	}
	return false
}

func (g Guard) changesStart() bool { return len(g.Patches) > 0 && g.Patches[0].At == 0 }

func (g Guard) changesEnd() bool {
	last := len(g.Patches) - 1
	return last >= 0 && g.Patches[last].At+g.Patches[last].Delete == utf8.RuneCountInString(g.Words)
}
