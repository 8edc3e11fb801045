package review

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// What a person accepts is applied to the newest text, just as a list or an export shows it. But it conflicts with whatever it touches
// that its author had not seen. The text finds those edits itself if it still has the author's base (text.Proposal).
// Otherwise the request names those up to some recent version, from the history, and the text finds any since.

// Place is where one of a suggestion's patches lies.
type Place struct {
	Range
	// Sides say with which character each end stays. That is one of its guard's.
	Sides [2]text.Side
	// InDoubt means that the text shows an edit right beside it. Only the history knows whose that is.
	InDoubt bool

	span Range // up to the neighbours that its author saw
}

// Chars gives the characters that its ends stay with.
func (p Place) Chars() (first, last int) {
	return sheet.Place{At: p.From, Side: p.Sides[0]}.Char(), sheet.Place{At: p.To, Side: p.Sides[1]}.Char()
}

// Places is for a suggestion that was read from this text.
func (t Text) Places(s *Suggestion) []Place {
	t.placeMargins(s)
	return s.places(t.gapsOf(s))
}

func (s *Suggestion) places(gaps []gap) (places []Place) {
	if s.On != "" {
		return nil
	}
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
			places = append(places, p)
		}
	}
	for _, g := range gaps {
		p := &places[g.patch]
		if p.InDoubt = p.InDoubt || g.showsEdit; g.From <= g.To && !g.hasMoved {
			p.span = Range{min(p.span.From, g.From), max(p.span.To, g.To)}
		}
	}
	return places
}

// ConflictsOnBase reports whether a suggestion's base tells what it meets, while that is usable. It does not if the words have been put back since,
// or if they are a file's, whose changes do not conflict with each other.
func (t Text) ConflictsOnBase(s *Suggestion) bool {
	return s.hasBase() && s.Rank == 0 && !t.hasReturned(s.atBase())
}

// CameWith is true of a tracked change, given the ID of its file's import or of another change. It conflicts with neither.
func (s *Suggestion) CameWith(id string) bool {
	return (!s.hasBase() || s.Rank > 0) && (id == ImportID || strings.HasPrefix(id, ImportedChangePrefix))
}

// IsAlone reports whether the text proves that no edit has been made right beside a suggestion's patches.
func (t Text) IsAlone(s *Suggestion) bool {
	places := t.Places(s)
	if !s.hasMargins && s.Rank == 0 && len(places) > 0 { // It is of format 8.
		return !slices.ContainsFunc(s.Guards, func(g Guard) bool { return g.changesStart() || g.changesEnd() })
	}
	return !slices.ContainsFunc(places, func(p Place) bool { return p.InDoubt })
}

// Unexplained is the conflict of a patch that is InDoubt, if nothing more can be learned.
func (p Place) Unexplained() text.Meeting {
	return text.Meeting{From: p.span.From, To: p.span.To, Rivals: []text.Rival{{}}}
}

// propose gives an acceptance on the newest text its Proposal. It fails if what the request says is out of date.
func (t Text) propose(d *text.Doc, acceptance *Decision, asked wish, usable func(base mesh.Vector) bool) (ok bool) {
	s := acceptance.Accepts
	proposal := &text.Proposal{Base: asked.checkedAt, Meetings: asked.meetings}
	var places []Place
	switch {
	case len(acceptance.Patches) == 0:
		return true
	case t.ConflictsOnBase(s) && usable(s.Base):
		proposal, places = &text.Proposal{Base: s.Base}, s.atBase().places(nil)
	case len(asked.meetings) == 0 && t.IsAlone(s):
		return true
	case asked.checkedAt == mesh.Vector{}:
		proposal.Base, places = t.at, t.Places(s)
		for _, p := range places {
			if p.InDoubt {
				proposal.Meetings = append(proposal.Meetings, p.Unexplained())
			}
		}
	case !t.at.Includes(asked.checkedAt) || !usable(asked.checkedAt):
		return false
	default:
		then := TextOf(d, asked.checkedAt)
		checked := then.Find(s.ID, Everywhere)
		if checked == nil || checked.head.ID != s.head.ID || checked.Outdated {
			return false
		}
		if places = then.Places(checked); s.Extra != "" && t.countEdges(t.Places(s)) != then.countEdges(places) {
			return false // Another change of its file has been accepted beside it, and would count as a rival.
		}
	}
	for _, p := range places {
		proposal.Patches = append(proposal.Patches, text.ProposedPatch{At: p.From, Before: p.From - p.span.From, After: p.span.To - p.To})
	}
	d.Align(proposal, acceptance.Patches)
	acceptance.Proposal = proposal
	return true
}

func (t Text) countEdges(places []Place) (n int) {
	for _, p := range places {
		for range t.pins(t.at, p.span.From, p.span.To, text.KindsOf(rankEdge)) {
			n++
		}
	}
	return n
}
