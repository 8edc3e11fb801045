package review

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// Part is nil unless it is a file's tracked change within a note, a header or a footer.
// Its one guard then has no words, and lies where the note's mark did, or at the start of the text.
func (s *Suggestion) Part() *vocab.PartChange {
	if tracked := s.Guards[0].Tracked; tracked != nil {
		return tracked.Part
	}
	return nil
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
			s.Outdated = s.Outdated || lacksNote || lacksWords
		}
	}
}

func (t Text) sheet() *sheet.Sheet {
	if t.frozen != nil {
		return sheet.At(t.frozen, t.at)
	}
	return sheet.Live(t.live, t.at)
}
