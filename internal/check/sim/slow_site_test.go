package sim

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Such a site is always stale. Its wait for erasures that it may have missed must leave an edit the time to commit.
func TestSiteThatIsASecondAwayAcknowledges(t *testing.T) {
	const slow = 2
	doc := docIn[0]
	w := NewWorld(1, Setup{Docs: []string{doc}, Limit: mesh.Shards, Period: time.Hour, Tuning: replica.Standard}, nil)
	w.found()
	base := w.docs[doc].texts[w.call(w.sites[slow].process, doc, &pendingRequest{request: &replica.Read{Doc: doc}}).Version]
	for extra := time.Duration(0); extra <= time.Second; extra += 100 * time.Millisecond {
		for other := range slow {
			w.detours[slow][other], w.detours[other][slow] = extra, extra
		}
		w.run(time.Second)
	}
	w.run(5 * time.Second)
	for range 5 {
		if answer := w.call(w.sites[slow].process, doc, w.composeOn(base, doc, w.newID(), 0).pending()); answer.Err != nil || w.failure != nil {
			t.Fatalf("the edit got %v; failure: %v", answer.Err, w.failure)
		}
	}
}
