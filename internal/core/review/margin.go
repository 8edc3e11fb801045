package review

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A suggestion's margins tell whether an edit has been made right beside it, however long ago. They part from its bounds when something
// is inserted between them, and die with the characters that they stay with.
// Those of a tracked change lie around its whole group, within which the edges of the other changes take their place (rank.go).

// marginPins follow the bounds of a new suggestion.
func (s *Suggestion) marginPins() (pins []text.Pin) {
	if !s.hasMargins {
		return nil
	}
	for _, g := range s.Guards {
		if s.Group != nil {
			g.Range = *s.Group
		}
		pins = append(pins, text.Pin{At: g.From, Side: text.Left, Kind: margin}, text.Pin{At: g.To, Side: text.Right, Kind: margin})
	}
	return pins
}

// firstLookout names the pin that follows its margins.
func (s *Suggestion) firstLookout() text.PinID {
	if s.hasMargins {
		return s.boundID(2 * len(s.Guards))
	}
	return s.boundID(len(s.Guards))
}

// placeMargins finds those of a suggestion that has been placed, and its lookouts. They are nearly always within its span.
func (t Text) placeMargins(s *Suggestion) {
	first := s.boundID(len(s.Guards))
	count := int(s.firstLookout()-first) + 2*s.lookoutCount
	var pins []text.PlacedPin
	for _, within := range []Range{s.Span(), Everywhere} {
		if len(pins) == count {
			break
		}
		pins = pins[:0]
		for pin := range t.pins(t.at, within.From, within.To, text.KindsOf(margin)) {
			if pin.ID-first < text.PinID(count) {
				pins = append(pins, pin)
			}
		}
	}
	slices.SortFunc(pins, func(a, b text.PlacedPin) int { return cmp.Compare(a.ID-first, b.ID-first) })
	s.setMargins(pins)
}

// placeMarginsAtBase is for guards that lie as their author placed them.
func (s *Suggestion) placeMarginsAtBase() {
	pins := s.marginPins()
	if s.lookoutCount > 0 {
		pins = append(pins, s.lookoutPins()...)
	}
	placed := make([]text.PlacedPin, len(pins))
	for i, pin := range pins {
		placed[i] = text.PlacedPin{Pin: pin, ID: s.boundID(len(s.Guards)) + text.PinID(i)}
	}
	s.setMargins(placed)
}

func (s *Suggestion) setMargins(pins []text.PlacedPin) {
	n := max(0, len(pins)-2*s.lookoutCount)
	s.margins, s.lookouts = pins[:n], pins[n:]
}

// A gap lies between an end of a guard that a patch reaches, and the neighbour that its author saw there. It is empty at first.
type gap struct {
	Range
	patch         int // counted among all the suggestion's
	lostNeighbour bool
	showsEdit     bool
	hasMoved      bool // a paste may have put its ends anywhere
}

// gapsOf is for a suggestion whose margins have been placed.
func (t Text) gapsOf(s *Suggestion) (gaps []gap) {
	hasReturned, first := t.hasReturned(s), 0
	add := func(r Range, margin text.PlacedPin, patch int) {
		if hasReturned && r.From > r.To && !margin.Dead && t.readsAlike(r, margin.Side) {
			r.From = r.To // A restore may put the words beyond their neighbour, and write that again.
		}
		gaps = append(gaps, gap{r, patch, margin.Dead, r.From != r.To || margin.Dead, hasReturned})
	}
	for i := range len(s.margins) / 2 {
		g, before, after := s.Guards[i], s.margins[2*i], s.margins[2*i+1]
		if s.Rank > 0 {
			before, after = s.neighboursAmong(before, after, t.edgesIn(Range{before.At, after.At}))
		}
		if g.changesStart() {
			add(Range{before.At, g.From}, before, first)
		}
		if first += len(g.Patches); g.changesEnd() {
			add(Range{g.To, after.At}, after, first-1)
		}
	}
	return gaps
}

// readsAlike reports whether a range's two ends have equal characters on one side.
func (t Text) readsAlike(r Range, side text.Side) bool {
	a, b := sheet.Place{At: r.From, Side: side}.Char(), sheet.Place{At: r.To, Side: side}.Char()
	return min(a, b) >= 0 && t.slice(t.at, a, a+1) == t.slice(t.at, b, b+1)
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
