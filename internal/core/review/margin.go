package review

import (
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// A suggestion is accepted on its author's base, and so conflicts with whatever it touches that its author had not seen.
// Once that base is too old, or if it has none, no such conflict can be listed, and the suggestion must not be accepted if there would be one.
// Its margins tell: they part from its bounds when something is inserted between them, and die with the characters that they stay with.

// marginPins follow the bounds of a new suggestion.
func (s *Suggestion) marginPins() (pins []text.Pin) {
	for _, g := range s.Guards {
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
			return
		}
	}
}

// isTouched reports whether an edit that its author had not seen lies right beside one of its patches.
func (s *Suggestion) isTouched() bool {
	return slices.ContainsFunc(s.margins, func(pin text.PlacedPin) bool {
		g := s.Guards[(pin.ID-s.boundID(len(s.Guards)))/2]
		if len(g.Patches) == 0 {
			return false
		}
		if pin.Side == text.Left {
			return g.Patches[0].At == 0 && (pin.Dead || pin.At != g.From)
		}
		last := g.Patches[len(g.Patches)-1]
		return last.At+last.Delete == utf8.RuneCountInString(g.Words) && (pin.Dead || pin.At != g.To)
	})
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
