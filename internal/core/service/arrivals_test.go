package service

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A request overtakes an edit that its site has voted for, and that may therefore have been acknowledged.
func TestARequestWaitsForWhatItsSiteHadVotedFor(t *testing.T) {
	for _, way := range []string{"in the log", "before the term", "in a snapshot"} {
		r := newRig(t, 1<<30)
		r.config.Random = func() uint64 { return 2 }
		r.config.MaxOutdated = 100
		r.insert("w:1", "30 days")
		cycles := func() {
			for range 30 {
				r.writable = true
				r.decide(true)
				r.writable = false
				r.cycle(true)
			}
		}
		cycles()
		d := r.state.Docs.Get("lease")
		words, _ := r.state.Docs.Text(d, d.Version())
		s := review.Suggestion{ID: "bot:1", Mode: review.IfUnchanged, Base: d.Version(), Guards: review.TextOf(words, d.Version()).Guards([]text.Patch{{Insert: "1"}})}
		edit := text.Edit{ID: s.ID, Site: 2, Base: s.Base, Seen: s.Base, Key: 99, Pins: s.Pins()}
		r.voted = mesh.Vector{0, 1, 0}
		r.apply(2, &entry.Entry{Kind: entry.Edit, Doc: "lease", Edit: document.Edit{Edit: edit, Asks: true}})
		switch way {
		case "before the term":
			r.state.Decider.Appoint(0)
		case "in a snapshot":
			r.term.arrivals, r.term.pipelines = nil, nil
			r.pipelineOf("lease", d)
			r.SetState(r.state)
		}
		cycles()
		r.applyRemote("2")
		cycles()
		if got := r.ask(&Verdict{Doc: "lease", ID: s.ID}).Verdicts; len(got) != 1 || got[0] != review.Outdated {
			t.Errorf("one that came %s is %v", way, got)
		}
	}
}
