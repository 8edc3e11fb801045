package history

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/review"
)

func TestBugTheHistoryNamesInnocentRivalsOfAnOldSuggestion(t *testing.T) {
	known.Bug(t, "K13", "the history names more rivals")
	for seed := range uint64(300) {
		r := newRig(t, seed)
		lookout := r.race()
		now := review.TextOf(r.text, r.text.Version())
		if s := now.Find("s", review.Everywhere); !s.Outdated {
			got, want := r.meetingOf(now, s), r.text.Meetings(lookout, 1, 0, r.text.Len(r.text.Version()))[0]
			if len(got.Rivals) > len(want.Rivals) {
				t.Fatalf("seed %d: the history names more rivals than a merge: %+v for %+v", seed, got, want)
			}
		}
	}
}
