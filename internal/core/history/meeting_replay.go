package history

import (
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// After a race the index can only say which edits may have met a suggestion. The merge can say which did: the text is replayed
// from the suggestion's base, and its edit is given the lookouts that it lacks.

// mostReplayedEdits keeps a replay within the time that an accept has.
const mostReplayedEdits = 100_000

// suspects are the edits that the index names after a race, by their IDs.
type suspects map[string]passedEdit

// clearInnocent is given a meeting for each patch. It judges the suspects that a replay can reach in time.
func (r *Reader) clearInnocent(named []text.Meeting, t review.Text, s *review.Suggestion, raced suspects) {
	maps.DeleteFunc(raced, func(_ string, e passedEdit) bool { return e.follows.Sum() > s.Base.Sum()+mostReplayedEdits })
	if len(raced) == 0 {
		return
	}
	var until mesh.Vector
	for _, e := range raced {
		until[e.site] = max(until[e.site], e.follows[e.site]+1)
	}
	if met := r.replayedMeetings(t, s, until); len(met) == len(named) {
		for i := range named {
			named[i].Rivals = withoutInnocent(named[i].Rivals, met[i].Rivals, raced)
		}
	}
}

// replayedMeetings has one for each patch, once some edits have come. It has none if the replay cannot be made.
func (r *Reader) replayedMeetings(t review.Text, s *review.Suggestion, until mesh.Vector) (meetings []text.Meeting) {
	lookouts := t.LookoutsOnBase(s)
	if lookouts == nil || r.rows.afford != nil && r.rows.afford(r.Weight(s.Base)) != nil {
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
		hasArrived := func() bool { return first != 0 && old.text.Version().Includes(until) }
		for err == nil && !hasArrived() && old.text.Version().Sum() < min(r.Version().Sum(), s.Base.Sum()+mostReplayedEdits+1) {
			err = old.applyNext(r.past)
		}
		if err == nil && hasArrived() {
			meetings = old.text.Meetings(first, len(lookouts)/2, 0, old.text.Len(old.text.Version()))
		}
		return err
	})
	return meetings
}

// withoutInnocent leaves out the suspects that a lookout has not met, unless it may have met more than it names.
func withoutInnocent(named, met []text.Rival, raced suspects) []text.Rival {
	if len(met) >= text.MaxRivals || slices.ContainsFunc(met, func(r text.Rival) bool { return r.ID == "" }) {
		return named
	}
	return slices.DeleteFunc(named, func(suspect text.Rival) bool {
		_, isJudged := raced[suspect.ID]
		return isJudged && !slices.ContainsFunc(met, func(r text.Rival) bool { return r.ID == suspect.ID })
	})
}
