package review

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A suggestion from before format 12 has no lookouts. If its base does not tell what it meets, the request to accept it names
// its rivals up to some recent version, from the history, and the merge finds any since.

// Place is where one of a suggestion's patches lies.
type Place struct {
	Range
	// Sides say with which character each end stays. That is one of its guard's, unless the guard has lost its own.
	// It is then the neighbour, so that the patch takes in the lost character on its way back through the history.
	Sides [2]text.Side
	// InDoubt means that the text shows an edit right beside it. Only the history knows whose that is.
	InDoubt bool
	// Replaces means that the patch puts new words in the place of these, alone or with those that it touches.
	Replaces bool
	// IsAsWritten means that its base has the words, and that no paste can have carried them elsewhere.
	IsAsWritten bool

	span      Range        // up to the neighbours that its author saw
	charSides [2]text.Side // see Chars
}

// Chars gives the characters that its ends stay with. Those of a change that came in a file are always its guard's, since the import may have written no neighbour.
func (p Place) Chars() (first, last int) {
	return sheet.Place{At: p.From, Side: p.charSides[0]}.Char(), sheet.Place{At: p.To, Side: p.charSides[1]}.Char()
}

// Places is for a suggestion that was read from this text.
func (t Text) Places(s *Suggestion) []Place {
	t.placeMargins(s)
	places := s.places(t.gapsOf(s))
	isAsWritten := s.hasBase() && !t.hasReturned(s)
	for i := range places {
		places[i].IsAsWritten = isAsWritten
	}
	return places
}

func (s *Suggestion) places(gaps []gap) (places []Place) {
	if s.On != "" {
		return nil
	}
	var patches []text.Patch
	for _, g := range s.Guards {
		start := g.From + g.Offset
		end := start + utf8.RuneCountInString(g.Words)
		for _, patch := range g.placedPatches() {
			r := Range{patch.At, patch.At + patch.Delete}
			p := Place{Range: r, span: r, Sides: [2]text.Side{text.Left, text.Right}}
			if r.From == start && start < end {
				p.Sides[0] = text.Right
			}
			if r.To == end && start < end {
				p.Sides[1] = text.Left
			}
			p.charSides = p.Sides
			if g.lostAnEnd {
				p.Sides = [2]text.Side{text.Left, text.Right}
			}
			if s.hasBase() {
				p.charSides = p.Sides
			}
			places, patches = append(places, p), append(patches, patch)
		}
	}
	for i, replaces := range text.Replacements(patches) {
		places[i].Replaces = replaces
	}
	for _, g := range gaps {
		p := &places[g.patch]
		if p.InDoubt = p.InDoubt || g.showsEdit; g.From <= g.To && !g.hasMoved {
			p.span = Range{min(p.span.From, g.From), max(p.span.To, g.To)}
		}
	}
	return places
}

// LacksLookouts is true of such a suggestion, if it changes words and waits for a person.
func (s *Suggestion) LacksLookouts() bool {
	return s.Mode == Suggest && s.lookoutCount == 0 && len(s.places(nil)) > 0
}

// CameWith is true of a tracked change, given the ID of its file's import or of another change. It conflicts with neither.
func (s *Suggestion) CameWith(id string) bool {
	return (!s.hasBase() || s.Rank > 0) && (id == ImportID || strings.HasPrefix(id, ImportedChangePrefix))
}

// Unexplained is the conflict of a patch, if nothing tells whether it has rivals.
func (p Place) Unexplained() text.Meeting {
	return text.Meeting{From: p.span.From, To: p.span.To, Rivals: []text.Rival{{}}}
}

func (t Text) proposalByHistory(d *text.Doc, s *Suggestion, asked wish, usable func(base mesh.Vector) bool) (_ *text.Proposal, ok bool) {
	now := t.Places(s)
	if asked.checkedAt == (mesh.Vector{}) || !t.at.Includes(asked.checkedAt) || !usable(asked.checkedAt) {
		proposal := proposalAt(t.at, now)
		for _, p := range now {
			proposal.Meetings = append(proposal.Meetings, p.Unexplained())
		}
		return proposal, true
	}
	then := TextOf(d, asked.checkedAt)
	checked := then.Find(s.ID, Everywhere)
	if checked == nil || checked.head.ID != s.head.ID || checked.Outdated {
		return nil, false
	}
	places := then.Places(checked)
	if s.Extra != "" && t.countEdges(now) != then.countEdges(places) {
		// Another change of its file has been accepted beside it since, and would count as a rival.
		return nil, len(asked.meetings) == 0 && !slices.ContainsFunc(now, func(p Place) bool { return p.InDoubt })
	}
	proposal := proposalAt(asked.checkedAt, places)
	proposal.Meetings = asked.meetings
	return proposal, true
}

func (t Text) countEdges(places []Place) (n int) {
	for _, p := range places {
		for range t.pins(t.at, p.span.From, p.span.To, text.KindsOf(rankEdge)) {
			n++
		}
	}
	return n
}

// LookoutsOnBase gives the pins that it would have had, if its base tells what it meets.
func (t Text) LookoutsOnBase(s *Suggestion) []text.Pin {
	if !t.ConflictsOnBase(s) {
		return nil
	}
	return s.atBase().lookoutPins()
}
