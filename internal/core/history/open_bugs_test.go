package history

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestBugARevertDoublesWordsThatWereRetypedToOneSide(t *testing.T) {
	known.Bug(t, "K14", "the revert leaves .*now.*now")
	r := newRig(t, 0)
	for i, patch := range []text.Patch{{Insert: "Pay now or else."}, {At: 3, Delete: len(" now")}, {At: 4, Insert: "now "}} {
		r.pass(time.Second)
		author := []string{"ann", "bot", "eve"}[i]
		e := document.Edit{Edit: text.Edit{Patches: []text.Patch{patch}}, UnixMS: r.clock.Wall.UnixMilli()}
		e.ID, e.Author.Name, e.Base, e.Seen, e.Key = author+":1", author, r.text.Version(), r.text.Version(), r.rand.Uint64()
		r.apply(e)
	}
	undoing, err := r.reader().Undo(Work{"bot", 0, r.text.Version()}, affordAll)
	r.must(err)
	p, err := undoing.Plan(sheet.NewPlan(sheet.Live(r.text, r.text.Version()), "revert", 1))
	r.must(err)
	if got := p.Text(0, p.Len()); got != "Pay now or else." {
		t.Errorf("the revert leaves %q", got)
	}
}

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
