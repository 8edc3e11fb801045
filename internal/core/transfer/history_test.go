package transfer

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// edits is the length of the history that site 0 lacks. It takes two pages.
const edits = historyPage + 100

func newHistoryRig(t *testing.T) *rig {
	r := newRig(t)
	r.gaps["lease"], r.found = &document.Gap{Through: mesh.Vector{edits}}, []string{"lease"}
	return r
}

// giveHistory gives a site a segment for each edit from the given one on. It has a gap unless that is the first.
func (r *rig) giveHistory(site mesh.Site, from uint64) {
	var batch kv.Batch
	tables, record := r.tables[site], &pb.Document{Version: []uint64{edits}}
	if from > 1 {
		record.Gap = &pb.Document_Gap{Through: []uint64{from - 1}}
	}
	batch.Set(tables.Records.Named("lease"), pb.Encode(record))
	ref, data := chunk.Compress([]byte("an edit"))
	tables.Chunks().Put(&batch, chunk.ID{Doc: "lease", Ref: ref}, data)
	for n := from; n <= edits; n++ {
		segment := document.Segment{From: mesh.Vector{n - 1}, To: mesh.Vector{n}, Chunk: ref}
		batch.Set(tables.Segments.Within("lease").Key(n), pb.Encode(segment.Proto()))
	}
	tables.Disk.Commit(batch)
}

func (r *rig) finishWithHistory(want int) {
	r.t.Helper()
	r.finish()
	if len(r.history) != want {
		r.t.Errorf("the gap was closed with %d edits, not %d", len(r.history), want)
	}
}

func TestADonorThatBecomesWholeBetweenTwoPagesIsPassedOverAgain(t *testing.T) {
	r := newHistoryRig(t)
	r.giveHistory(1, 10)
	r.giveHistory(2, edits)
	r.runUntil(func() bool { return len(r.asked) > 0 })
	r.giveHistory(1, 1)
	r.finishWithHistory(edits)
}

func TestHistoryThatMovesBetweenTheDonorsIsNotMissed(t *testing.T) {
	r := newHistoryRig(t)
	r.giveHistory(1, edits)
	r.giveHistory(2, 1)
	for step := range 4 {
		// Site 0 has just passed over one site, which now gets the history. The other is wiped, and has begun to refill.
		passed, other := mesh.Site(1+step%2), mesh.Site(2-step%2)
		clear(r.history)
		r.runUntil(func() bool { return len(r.history) > 0 })
		r.giveHistory(passed, 1)
		r.tables[other].Disk = kvtest.NewDisk()
		r.giveHistory(other, edits)
		r.start(other)
	}
	r.finishWithHistory(edits)
}

func TestOnlyAnActiveReplicaGivesUpHistoryThatNeitherSiteHas(t *testing.T) {
	r := newHistoryRig(t)
	r.learner = true
	r.giveHistory(1, 20)
	r.giveHistory(2, 11)
	r.runUntil(func() bool { return r.now > mesh.Instant(time.Minute) })
	if r.gaps["lease"] == nil {
		t.Fatal("a learner gave up, though the node that it is to replace may have the history")
	}
	r.learner = false
	r.finishWithHistory(edits - 10)
}

func TestTheHistoryOfAnErasedDocumentIsNotWaitedFor(t *testing.T) {
	r := newHistoryRig(t)
	var batch kv.Batch
	batch.Set(r.tables[1].Tombstones.Named("lease"), []byte{1})
	r.tables[1].Disk.Commit(batch)
	r.finishWithHistory(0)
}

func TestTextsThatWereGivenUpDelayNoHistoryAndAreStillAskedFor(t *testing.T) {
	r := newHistoryRig(t)
	r.giveHistory(1, 1)
	manifest := document.Manifest{Image: []chunk.Ref{chunk.RefOf(chunk.Image, []byte("lost"))}}
	for i := range 20 * maxRunning {
		name := strconv.Itoa(i)
		r.gaps[name], r.manifests[name] = &document.Gap{Through: mesh.Vector{1}, Text: true, GivenUp: true}, manifest
		r.givenUp = append(r.givenUp, name)
	}
	r.runUntil(func() bool { return r.gaps["lease"] == nil })
	last := r.givenUp[len(r.givenUp)-1]
	if slices.Contains(r.asked, last) {
		t.Error("the history waited for them all")
	}
	r.store(2, last, 1)
	r.runUntil(func() bool { return r.gaps[last] == nil || !r.gaps[last].Text })
}
