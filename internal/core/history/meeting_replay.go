package history

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// After a race the index can only say which edits may have met a suggestion. The merge can say which did: the text is replayed
// from the suggestion's base, and its edit is given the lookouts that it lacks.

// mostReplayedEdits keeps a replay within the time that an accept has.
const mostReplayedEdits = 100_000

// replayedMeetings has one for each patch. It has none if the replay cannot be made, or would take too long.
func (r *Reader) replayedMeetings(t review.Text, s *review.Suggestion) (meetings []text.Meeting) {
	lookouts := t.LookoutsOnBase(s)
	if lookouts == nil || r.Version().Sum()-s.Base.Sum() > mostReplayedEdits || r.rows.afford != nil && r.rows.afford(r.Weight(s.Base)) != nil {
		return nil
	}
	_ = document.Contain(func() error { // The index's answer then stands, which misses no rival.
		old, err := r.replayFrom(s.Base)
		if err != nil {
			return err
		}
		old.text.HeedConflicts()
		var first text.PinID
		old.amend = func(e text.Edit) text.Edit {
			if e.ID == s.ID && e.Base == s.Base && len(e.Patches) == 0 {
				first, e.Pins = text.PinIDOf(e.Key, len(e.Pins)), slices.Concat(e.Pins, lookouts)
			}
			return e
		}
		for err == nil && old.text.Version().Sum() < r.Version().Sum() {
			err = old.applyNext(r.past)
		}
		if err == nil && first != 0 && old.text.Version() == r.Version() {
			meetings = old.text.Meetings(first, len(lookouts)/2, 0, t.Len())
		}
		return err
	})
	return meetings
}

// withoutInnocent leaves out the suspects that a lookout has not met, unless it may have met more than it names.
func withoutInnocent(named, met []text.Rival, suspects map[string]bool) []text.Rival {
	if len(met) >= text.MaxRivals || slices.ContainsFunc(met, func(r text.Rival) bool { return r.ID == "" }) {
		return named
	}
	return slices.DeleteFunc(named, func(suspect text.Rival) bool {
		return suspects[suspect.ID] && !slices.ContainsFunc(met, func(r text.Rival) bool { return r.ID == suspect.ID })
	})
}
