package review

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"sync"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A suggestion's pins stay with the characters that were deleted, and an undo or a paste inserts new ones. So a slice names the pins of its characters,
// and the edit that inserts it gives each a stand-in: a pin with that one's ID for its data. A Text reads a pin as lying where its stand-in does.
// The suggestion itself is still recorded only once, so a decision that races with an undo holds. Nothing is stored until words come back.

const standIn text.PinKind = 2

// followingKinds are those of the pins that follow their characters.
var followingKinds = text.KindsOf(openHead, openBound, margin, rankEdge)

// mostFollowing bounds the pins that a slice names on one character. A suggestion has two or three there.
const mostFollowing = 64

func charOf(pin text.PlacedPin) int { return sheet.Place{At: pin.At, Side: pin.Side}.Char() }

// following yields the pins that stay with the characters [from, to). Those that only share their kinds, and lie at the text's start, have data.
func (t Text) following(from, to int) iter.Seq[text.PlacedPin] {
	return func(yield func(text.PlacedPin) bool) {
		if from >= to {
			return
		}
		for pin := range t.pins(t.at, from, to, followingKinds) {
			isOwn := pin.Data == "" || pin.Kind == openHead || pin.Kind == rankEdge
			if char := charOf(pin); isOwn && !pin.Dead && max(from, 0) <= char && char < to && !yield(pin) {
				return
			}
		}
	}
}

// PinKeys is a sheet.Overlay that names those pins.
func (t Text) PinKeys(from, to int) (spans []sheet.Span) {
	count := 0
	for pin := range t.following(from, to) {
		if char := charOf(pin); len(spans) == 0 || spans[len(spans)-1].From != char {
			spans, count = append(spans, sheet.Span{From: char, To: char + 1}), 0
		}
		if count++; count <= mostFollowing {
			last := &spans[len(spans)-1]
			last.Look = last.Look.With(vocab.PinKey(pin.ID), vocab.Tag{}.Encode())
		}
	}
	return spans
}

// HasPinsOn reports whether PinKeys would give any.
func (t Text) HasPinsOn(from, to int) bool {
	for range t.following(from, to) {
		return true
	}
	return false
}

// HasLostWords reports whether a waiting suggestion's words have changed, or its first or last character has been deleted.
func (t Text) HasLostWords() bool {
	for pin := range t.pinsFrom(0, openBound) {
		if pin.Dead && pin.Data == "" {
			return true
		}
	}
	open := Whole()
	open.OnlyOpen = true
	return slices.ContainsFunc(t.Suggestions(open, ""), func(s *Suggestion) bool { return s.Outdated })
}

// StandIns lifts the PinKeys off a plan whose base is this text, and returns what its edit must add and remove instead.
// A pin whose own character is still there stays with that, so a copy takes none.
func (t Text) StandIns(p *sheet.Plan, strength text.Strength) (pins []text.Pin, unpins []text.Unpin) {
	named := p.Lift(vocab.PinPrefix)
	if len(named) == 0 && strength != text.Undoing {
		return nil, nil
	}
	patches, within := p.Patches(), Everywhere
	if len(patches) == 0 {
		return nil, nil
	} else if len(named) == 0 {
		within = Range{p.Base().ParagraphAt(patches[0].At).From, p.Base().ParagraphAt(patches[len(patches)-1].At).To + 1}
	}
	shifts := make([]int, len(patches)+1) // of the characters before each patch
	for i, patch := range patches {
		shifts[i+1] = shifts[i] + utf8.RuneCountInString(patch.Insert) - patch.Delete
	}
	move := func(pin text.PlacedPin, char int) {
		if pin.Side == text.Left {
			char++
		}
		pins = append(pins, text.Pin{At: char, Side: pin.Side, Kind: standIn, Data: string(binary.BigEndian.AppendUint64(nil, uint64(pin.ID)))})
		if earlier, found := t.standIns.of(pin.ID); found {
			unpins = append(unpins, text.Unpin{ID: earlier.ID, At: earlier.At})
		}
	}
	starts := map[text.PinID]int{} // by the first bound of a guard, the next patch
	for pin := range t.pins(t.at, within.From, within.To, followingKinds) {
		char := charOf(pin)
		next := sort.Search(len(patches), func(i int) bool { return patches[i].At+patches[i].Delete > char })
		span, isNamed := named[vocab.PinKey(pin.ID)]
		switch first, isEnd := starts[pin.ID-1]; {
		case pin.Dead || next < len(patches) && patches[next].At <= char:
			if isNamed {
				move(pin, span.From)
			}
		case pin.Kind == openBound && pin.Side == text.Right:
			starts[pin.ID] = next
		case pin.Kind == openBound && isEnd && slices.ContainsFunc(patches[first:next], func(p text.Patch) bool { return p.Insert != "" }):
			move(pin, char+shifts[next]) // Words come back within its guard. This says so, though the pin stays.
		}
	}
	return pins, unpins
}

type pinReader func(at mesh.Vector, from, to int, kinds text.PinKinds) iter.Seq[text.PlacedPin]

// standIns are those of one version. It is nil for a document that has none.
type standIns struct {
	stored pinReader
	// These are by the ID of the pin that is stood in for, and are read when they are first needed.
	chosen, originals func() map[text.PinID]text.PlacedPin
}

func originalOf(pin text.PlacedPin) text.PinID {
	return text.PinID(binary.BigEndian.Uint64([]byte(pin.Data)))
}

// withStandIns chooses, among those that concurrent edits gave one pin, the first whose character is there.
func (t Text) withStandIns(mayHavePins func(text.PinKinds) bool) Text {
	if !mayHavePins(text.KindsOf(standIn)) {
		return t
	}
	s, at := &standIns{stored: t.pins}, t.at
	s.chosen = sync.OnceValue(func() map[text.PinID]text.PlacedPin {
		chosen := map[text.PinID]text.PlacedPin{}
		for pin := range s.stored(at, 0, Everywhere.To, text.KindsOf(standIn)) {
			if rival, found := chosen[originalOf(pin)]; !found || rival.Dead {
				chosen[originalOf(pin)] = pin
			}
		}
		return chosen
	})
	s.originals = sync.OnceValue(func() map[text.PinID]text.PlacedPin {
		originals := map[text.PinID]text.PlacedPin{}
		for pin := range s.stored(at, 0, Everywhere.To, followingKinds) {
			if _, found := s.of(pin.ID); found {
				originals[pin.ID] = pin
			}
		}
		return originals
	})
	t.standIns, t.pins = s, s.pins
	return t
}

func (s *standIns) of(id text.PinID) (pin text.PlacedPin, found bool) {
	if s != nil {
		pin, found = s.chosen()[id]
	}
	return pin, found
}

func (s *standIns) pins(at mesh.Vector, from, to int, kinds text.PinKinds) iter.Seq[text.PlacedPin] {
	if kinds&followingKinds == 0 {
		return s.stored(at, from, to, kinds)
	}
	return func(yield func(text.PlacedPin) bool) {
		for pin := range s.stored(at, from, to, kinds|text.KindsOf(standIn)) {
			if pin.Kind == standIn {
				original, isOpen := s.originals()[originalOf(pin)]
				if !isOpen || !kinds.Has(original.Kind) || s.chosen()[original.ID].ID != pin.ID {
					continue
				}
				pin.ID, pin.Kind, pin.Data = original.ID, original.Kind, original.Data
			} else if _, hasMoved := s.of(pin.ID); hasMoved {
				continue
			}
			if !yield(pin) {
				return
			}
		}
	}
}

// hasAny reports whether one of the pins that some unpins name has a stand-in.
func (s *standIns) hasAny(unpins []text.Unpin) bool {
	return slices.ContainsFunc(unpins, func(u text.Unpin) bool { _, found := s.of(u.ID); return found })
}

// hasLostChar reports whether the character that a pin was given has been deleted.
func (t Text) hasLostChar(pin text.PlacedPin) bool {
	_, hasMoved := t.standIns.of(pin.ID)
	return pin.Dead || hasMoved
}

// hasReturned reports whether some of a suggestion's words, or their neighbours if its margins have been placed, were deleted and put back.
func (t Text) hasReturned(s *Suggestion) bool {
	return t.standIns != nil && t.standIns.hasAny(s.unpins())
}

// hasReturnedAmongOthers reports whether such a suggestion lacks a neighbour that its author saw. Nothing says which edits it would conflict with there.
func (t Text) hasReturnedAmongOthers(s *Suggestion) bool {
	if t.standIns == nil || s.Mode != Suggest || !s.hasBase() || !t.hasReturned(s.atBase()) {
		return false
	}
	placed := *s
	t.placeMargins(&placed)
	return slices.ContainsFunc(t.gapsOf(&placed), func(g gap) bool { return g.From != g.To || g.lostNeighbour })
}

// hasReturnedWithNeighbours reports whether the characters on both sides of each of its guards came back with it.
func (t Text) hasReturnedWithNeighbours(s *Suggestion) bool {
	if t.standIns == nil || s.Mode != Suggest || !s.hasBase() {
		return false
	}
	placed := *s
	t.placeMargins(&placed)
	hasStayed := func(margin text.PlacedPin) bool { _, found := t.standIns.of(margin.ID); return !found }
	return len(placed.margins) > 0 && !slices.ContainsFunc(placed.margins, hasStayed)
}

// unpinStored has a decision on this text remove its pins where they really lie. With them go their stand-ins, and any that a race has left over.
func (t Text) unpinStored(decision Decision) Decision {
	if decision.Base != t.at || !t.standIns.hasAny(decision.Unpins) {
		return decision
	}
	indexes := map[text.PinID]int{}
	for i, u := range decision.Unpins {
		indexes[u.ID] = i
	}
	var spent []text.Unpin
	for pin := range t.standIns.stored(t.at, 0, Everywhere.To, followingKinds|text.KindsOf(standIn)) {
		if i, found := indexes[pin.ID]; found {
			decision.Unpins[i].At = pin.At
		} else if pin.Kind == standIn {
			_, isRemoved := indexes[originalOf(pin)]
			if _, isOpen := t.standIns.originals()[originalOf(pin)]; isRemoved || !isOpen {
				spent = append(spent, text.Unpin{ID: pin.ID, At: pin.At})
			}
		}
	}
	decision.Unpins = slices.Insert(decision.Unpins, 1, spent...) // A decision is known by its first Unpin and its last ones.
	return decision
}

// untangle is for a suggestion whose guards have been placed. It reports whether pastes have put its words in another order, and empties any range that they have turned round.
func (s *Suggestion) untangle() (wasTangled bool) {
	from := 0
	for i := range s.Guards {
		g := &s.Guards[i]
		wasTangled = wasTangled || g.From < from || g.To < g.From
		from, g.To = g.From, max(g.From, g.To)
	}
	return wasTangled
}
