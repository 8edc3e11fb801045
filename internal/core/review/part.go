package review

import (
	"iter"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Part is nil unless it is a file's tracked change within a note, a header or a footer.
// Its one guard then has no words, and lies where the note's mark did, or at the start of the text.
func (s *Suggestion) Part() *vocab.PartChange {
	if tracked := s.Guards[0].Tracked; tracked != nil {
		return tracked.Part
	}
	return nil
}

// headsShownIn yields those of the suggestions that a list shows in a range, in its order. One in a note is shown wherever the note's mark now is.
func (t Text) headsShownIn(page *Page, kinds text.PinKinds) iter.Seq[text.PlacedPin] {
	agreed, within := t.sheet(), page.Within
	inParts := vocab.PartChanges(agreed)
	var reaching map[text.PinID]bool
	if page.Reaching {
		reaching = t.reachingSuggestions(within)
	} else if len(inParts) == 0 {
		return t.pins(t.at, within.From, within.To, kinds)
	}
	var heads []text.PlacedPin
	shownAt := map[text.PinID]int{}
	for head := range t.pins(t.at, 0, Everywhere.To, kinds) {
		at := head.At
		if inParts[headerOf(head.Data).id] {
			if part := decodeSuggestion(head).Part(); part != nil && agreed.Place(part.Holder).State.IsPlaced() {
				at = agreed.Place(part.Holder).At
			}
		}
		if within.holds(Range{at, at}) || at == head.At && reaching[head.ID] {
			heads, shownAt[head.ID] = append(heads, head), at
		}
	}
	slices.SortStableFunc(heads, func(a, b text.PlacedPin) int { return shownAt[a.ID] - shownAt[b.ID] })
	return slices.Values(heads)
}

// outdateParts finds those whose note, or whose words in it, are not there, and which no undecided suggestion would bring.
func (t Text) outdateParts(list []*Suggestion) {
	if !slices.ContainsFunc(list, func(s *Suggestion) bool { return s.Part() != nil }) {
		return
	}
	agreed, undecided := t.sheet(), map[string]bool{}
	for head := range t.pinsFrom(0, openHead) {
		undecided[headerOf(head.Data).id] = true
	}
	for _, s := range list {
		if part := s.Part(); part != nil {
			lacksNote := vocab.IsNote(vocab.KindOf(agreed, part.Holder)) && !agreed.Place(part.Holder).State.IsPlaced() && !undecided[part.WithMark]
			lacksWords := part.On != "" && !vocab.IsAccepted(agreed, part.On) && !undecided[part.On]
			s.Outdated = s.Outdated || lacksNote || lacksWords || part.IsOverwritten(agreed) || s.IsFromReply() && !part.IsHeld(agreed)
		}
	}
}

func (t Text) sheet() *sheet.Sheet {
	if t.frozen != nil {
		return sheet.At(t.frozen, t.at)
	}
	return sheet.Live(t.live, t.at)
}
