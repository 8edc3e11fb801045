package sim

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A start used to take its checkpoint before it had replayed the log, and then counted that log as saved.
// So a node that restarted often had more to replay each time.
func TestALongLogIsReplayedOnlyOnce(t *testing.T) {
	const edits = 200
	tuning, doc := replica.Standard, docIn[0]
	tuning.ApplyBatch = 1
	w := NewWorld(1, Setup{Docs: []string{doc}, Limit: mesh.Shards, Period: time.Hour, Tuning: tuning}, nil)
	w.found()
	base := w.docs[doc].texts[w.call(w.sites[0].process, doc, &pendingRequest{request: &replica.Read{Doc: doc}}).Version]
	for range edits {
		w.call(w.sites[0].process, doc, w.composeOn(base, doc, w.newID(), 0).pending())
	}
	restart := func() (applied uint64) {
		w.run(2 * time.Second)
		w.stop(0)
		w.start(0)
		return w.sites[0].process.hosted[0].Condition().Applied[0]
	}
	w.setup.Tuning.CheckpointBytes = 4000 // from the next start on, which so finds one overdue
	if applied := restart(); applied > edits/2 {
		t.Fatalf("the first start has only %d edits to replay", edits-applied)
	}
	if applied := restart(); applied < edits || w.failure != nil {
		t.Errorf("the second start begins at entry %d of over %d; failure: %v", applied, edits, w.failure)
	}
}
