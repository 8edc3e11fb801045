package review

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// What a person accepts is applied to the newest text, just as a list or an export shows it. But it conflicts with whatever it touches
// that its author had not seen. The merge finds those edits itself if the text still has the author's base (text.Proposal).
// Otherwise the decision names what the suggestion's lookouts have met (text.Lookout), and the merge finds any that race with it.

// lookoutPins follow the margins of a new suggestion. One that waits for a person has a lookout for each patch.
// Any other only needs to know whether there has been an edit, so one for each guard will do.
func (s *Suggestion) lookoutPins() (pins []text.Pin) {
	if g := s.Guards[0]; g.From == g.To && g.Words != "" { // A reply's change can be outdated from the start, and its patch is then not in the text.
		return nil
	}
	var waiting []text.Patch
	for _, g := range s.Guards {
		patches := g.placedPatches()
		switch last := len(patches) - 1; {
		case s.Mode == Suggest:
			waiting = append(waiting, patches...)
		case s.Mode == IfUnchanged && last >= 0:
			pins = append(pins, text.Lookout{MeetsOwn: true}.Pins(patches[0].At, patches[last].At+patches[last].Delete)...)
		}
	}
	for i, replaces := range text.Replacements(waiting) {
		lookout, p := text.Lookout{Author: s.Author.Name, Replaces: replaces, KinPrefix: s.kinPrefix()}, waiting[i]
		pins = append(pins, lookout.Pins(p.At, p.At+p.Delete)...)
	}
	return pins
}

// kinPrefix is for a tracked change. It begins the IDs of its file's other changes, with which it does not conflict.
func (s *Suggestion) kinPrefix() string {
	if s.Guards[0].Tracked == nil && s.Rank == 0 {
		return ""
	}
	return strings.TrimRight(s.ID, "0123456789")
}

// meetingsIn gives one for each lookout. They must have been placed in the newest text.
func (s *Suggestion) meetingsIn(d *text.Doc) []text.Meeting {
	byOffset := func(a, b text.PlacedPin) int { return a.At - b.At }
	return d.Meetings(s.firstLookout(), s.lookoutCount, slices.MinFunc(s.lookouts, byOffset).At, slices.MaxFunc(s.lookouts, byOffset).At)
}

func hasRivals(m text.Meeting) bool { return len(m.Rivals) > 0 }

// ConflictsOnBase reports whether a suggestion's base tells what it meets, while that is usable. It does not if the words have been put back since,
// or if they are a file's, whose changes do not conflict with each other.
func (t Text) ConflictsOnBase(s *Suggestion) bool {
	return s.hasBase() && s.Rank == 0 && !t.hasReturned(s.atBase())
}

// propose gives an acceptance on the newest text its Proposal. It fails if what the request says is out of date.
func (t Text) propose(d *text.Doc, acceptance *Decision, asked wish, usable func(base mesh.Vector) bool) (ok bool) {
	s := acceptance.Accepts
	var proposal *text.Proposal
	switch {
	case len(acceptance.Patches) == 0:
	case t.ConflictsOnBase(s) && usable(s.Base):
		proposal = proposalAt(s.Base, s.atBase().places(nil))
	case s.lookoutCount > 0:
		proposal = t.proposalByLookouts(d, s, acceptance.Patches)
	default:
		if proposal, ok = t.proposalByHistory(d, s, asked, usable); !ok {
			return false
		}
	}
	if proposal != nil {
		d.Align(proposal, acceptance.Patches)
		acceptance.Proposal = proposal
	}
	return true
}

func proposalAt(base mesh.Vector, places []Place) *text.Proposal {
	proposal := &text.Proposal{Base: base}
	for _, p := range places {
		proposal.Patches = append(proposal.Patches, text.ProposedPatch{At: p.From, Before: p.From - p.span.From, After: p.span.To - p.To})
	}
	return proposal
}

// proposalByLookouts is nil if the patches lie as their author left them. Words that have been pasted elsewhere,
// together with the neighbours that their author saw, meet nothing that happened at their old place.
func (t Text) proposalByLookouts(d *text.Doc, s *Suggestion, patches []text.Patch) *text.Proposal {
	var places []Place
	var meetings []text.Meeting
	wasCarried := t.hasReturnedWithNeighbours(s)
	for i, met := range s.meetingsIn(d) {
		words := Range{patches[i].At, patches[i].At + patches[i].Delete}
		places = append(places, Place{Range: words, span: words.joinedWith(Range{s.lookouts[2*i].At, s.lookouts[2*i+1].At})})
		hasMoved := wasCarried && !words.Touches(Range{met.From, met.To})
		if reach := words.joinedWith(Range{met.From, met.To}); hasRivals(met) && !hasMoved {
			meetings = append(meetings, text.Meeting{From: reach.From, To: reach.To, Rivals: met.Rivals})
		}
	}
	if len(meetings) == 0 && !slices.ContainsFunc(places, func(p Place) bool { return p.span != p.Range }) {
		return nil
	}
	proposal := proposalAt(t.at, places)
	proposal.Meetings = meetings
	return proposal
}

// joinedWith takes in another range, if they touch.
func (r Range) joinedWith(other Range) Range {
	if !r.Touches(other) {
		return r
	}
	return Range{min(r.From, other.From), max(r.To, other.To)}
}
