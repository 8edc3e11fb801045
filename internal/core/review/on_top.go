package review

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A file's tracked deletion may lie within a tracked insertion. It is then a suggestion on top of that one, and they are decided as in Word:
//
//	the top is accepted   its words leave the insertion, which still waits
//	the top is rejected   the insertion stays whole
//	the one beneath is accepted   its words enter the text, and each top that still waits becomes an ordinary deletion of some
//	the one beneath is rejected   each top is rejected too
//
// A top has only a head, beside that of the one beneath. The deciding site answers the requests about all of them one at a time.

// acceptedTop is a pin at the start of the text, with the data of the top's head. The bounds, whose kind it has, have none.
const acceptedTop = openBound

// acceptedOn returns the accepted tops of a suggestion, the last first.
func (t Text) acceptedOn(id string) (tops []*Suggestion) {
	for pin := range t.pins(t.at, 0, 0, text.KindsOf(acceptedTop)) {
		if pin.Data != "" && headerOf(pin.Data).on == id {
			tops = append(tops, decodeSuggestion(pin))
		}
	}
	slices.SortFunc(tops, func(a, b *Suggestion) int { return b.Within - a.Within })
	return tops
}

// withdraw takes the words of its accepted tops out of a file's change.
func (t Text) withdraw(s *Suggestion) {
	g := &s.Guards[0]
	if s.accepted = t.acceptedOn(s.ID); s.accepted == nil {
		return
	}
	s.asRecorded = new(*g)
	tracked := *g.Tracked
	p := sheet.NewPlan(tracked.Inserted.Open(), "", 0)
	for _, top := range s.accepted {
		top.Guards[0].Tracked.Accept(p, top.Within, top.Within+top.length())
		tracked.Removed = slices.Concat(tracked.Removed, top.Guards[0].Tracked.Removed)
	}
	tracked.Inserted = p.Slice(0, p.Len())
	tracked.Inserted.Objects = p.Objects(0, p.Len())
	if g.Tracked = &tracked; len(g.Patches) > 0 {
		g.Patches = []text.Patch{{At: g.Patches[0].At, Delete: g.Patches[0].Delete, Insert: tracked.Inserted.Text}}
	}
}

// unpinsOfAccepted removes the record of its accepted tops, once it has no more use.
func (s *Suggestion) unpinsOfAccepted() (unpins []text.Unpin) {
	for _, top := range s.accepted {
		unpins = append(unpins, text.Unpin{ID: top.head.ID})
	}
	return unpins
}

// length is that of the words which a top deletes.
func (s *Suggestion) length() int { return utf8.RuneCountInString(s.Guards[0].Words) }

// beneath finds the head of the suggestion that another is on top of. They were recorded side by side.
func (t Text) beneath(top text.PlacedPin) (head text.PlacedPin, found bool) {
	on := headerOf(top.Data).on
	for _, within := range []Range{{top.At, top.At}, Everywhere} {
		for head := range t.pins(t.at, within.From, within.To, SuggestionKinds) {
			if headerOf(head.Data).id == on {
				return head, true
			}
		}
	}
	return head, false
}

// isOrphan is true of a top whose rejection is on its way, since the one beneath has been rejected.
func (t Text) isOrphan(head text.PlacedPin) bool {
	if headerOf(head.Data).on == "" {
		return false
	}
	_, found := t.beneath(head)
	return !found
}

// placeOnTop gives a top the range of the one beneath. It is given those that have been placed already, by their IDs.
func (t Text) placeOnTop(top *Suggestion, placed map[string]*Suggestion) {
	if placed[top.On] == nil {
		head, found := t.beneath(top.head)
		if !found {
			top.Guards[0].Range, top.Outdated, top.isOrphan = Range{top.head.At, top.head.At}, true, true
			return
		}
		placed[top.On] = decodeSuggestion(head)
		t.place(placed[top.On])
	}
	under, g := placed[top.On], &top.Guards[0]
	g.Range, g.Offset = under.Guards[0].Range, under.Guards[0].replaced().From-under.Guards[0].From
	top.Outdated = under.Outdated || top.head.Kind == outdatedHead
	for _, other := range under.accepted {
		if other.Within < top.Within+top.withdrawnBefore {
			top.Within, top.withdrawnBefore = top.Within-other.length(), top.withdrawnBefore+other.length()
		}
	}
}

// findTops looks for the undecided ones of a suggestion that is about to be decided.
func (t Text) findTops(s *Suggestion) {
	if s.Guards[0].Tracked == nil || s.On != "" {
		return
	}
	for head := range t.pins(t.at, Everywhere.From, Everywhere.To, SuggestionKinds) {
		if headerOf(head.Data).on == s.ID {
			top := decodeSuggestion(head)
			t.placeOnTop(top, map[string]*Suggestion{s.ID: s})
			s.tops = append(s.tops, top)
		}
	}
	slices.SortStableFunc(s.tops, func(a, b *Suggestion) int { return a.Within - b.Within })
}

// acceptOnTop leaves the text as it is.
func (s *Suggestion) acceptOnTop(decision Decision) Decision {
	decision.Pins = []text.Pin{{Kind: acceptedTop, Data: s.head.Data}}
	return decision
}

// lowerTops is for an acceptance, whose patch may be empty. It records each top again, as a deletion of words that are now in the text.
// The new words are ranked piece by piece, so that the file's other changes still find their neighbours whichever are decided first.
func (s *Suggestion) lowerTops(decision *Decision) {
	replaced, inserted := s.Guards[0].replaced(), s.Guards[0].Tracked.Inserted.Len()
	group := s.reachOf(0)
	group.To += inserted - (replaced.To - replaced.From)
	change, passed := cmp.Or(s.Rank, rankOfID(s.ID)), 0
	keepUpTo := func(end int) {
		if passed < end {
			decision.Pins = append(decision.Pins, edgePins(rank{change, passed + 1}, newWords, Range{replaced.From + passed, replaced.From + end})...)
		}
	}
	decision.Pins = append(decision.Pins, edgePins(rank{change: change}, noWords, Range{replaced.From, replaced.From})...)
	for _, top := range s.tops {
		decision.Unpins = append(decision.Unpins, top.unpins()...)
		lowered := Suggestion{ID: top.ID, Author: top.Author, UnixMS: top.UnixMS, Reason: top.Reason, Mode: top.Mode, Extra: top.Extra}
		g, from := top.Guards[0], replaced.From+top.Within
		lowered.Guards = []Guard{{Range: Range{from, from + top.length()}, Words: g.Words, Patches: g.Patches, Tracked: g.Tracked}}
		if top.length() > 0 {
			keepUpTo(top.Within)
			lowered.Rank, lowered.piece, lowered.Group, passed = change, top.Within+1, &group, top.Within+top.length()
		}
		decision.Pins = append(decision.Pins, lowered.Pins()...)
	}
	keepUpTo(inserted)
}
