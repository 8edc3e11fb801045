package erasure

import (
	"bytes"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

type documents struct{ erased, finished []string }

func (d *documents) TakeErased() (names []string) {
	names, d.erased = d.erased, nil
	return names
}
func (d *documents) AddErasure(*kv.Batch, string, bool) {}
func (d *documents) FinishErasure(name string)          { d.finished = append(d.finished, name) }

type rig struct {
	*testing.T
	*Cleaner
	docs documents
}

// newRig has an edit of each document in its log, in memory and on the disk.
func newRig(t *testing.T, docs ...string) *rig {
	logs := shardlog.New(0, entry.Size, nil, func(e *entry.Entry) mesh.Vector { return e.Seen })
	for _, doc := range docs {
		e := &entry.Entry{Kind: entry.Edit, Doc: doc}
		e.Op.Tokens, e.Edit.ID, e.Edit.Patches = 7, "w:1", []text.Patch{{Insert: wordsOf(doc)}}
		logs.Append(0, shardlog.Slot[*entry.Entry]{Data: e.Encode(), Entry: e})
	}
	r := &rig{T: t, Cleaner: NewCleaner(Config{Logs: logs, Disk: kvtest.NewDisk(), Log: kv.Table("sl"), Shard: kv.Table("s")})}
	var batch kv.Batch
	record := logs.Write(1)
	batch.Set(r.config.Log.Key(1), record.Encode())
	r.config.Disk.Commit(batch)
	return r
}

func wordsOf(doc string) string { return "<words of " + doc + ">" }

func (r *rig) erase(name string) {
	r.docs.erased = append(r.docs.erased, name)
	r.Advance(&r.docs)
}

func (r *rig) checkpoint(meanwhile func()) {
	cleaning := r.Begin(&r.docs, false)
	batch, err := cleaning.Batch()
	if err != nil {
		r.Fatal(err)
	}
	r.config.Disk.Commit(batch)
	meanwhile()
	cleaning.Finish()
}

func TestOnlyTheDocumentAndItsCompanionsAreRedacted(t *testing.T) {
	docs, erased := []string{"lease", "lease~v~draft", "lease-2", "leas"}, []bool{true, true, false, false}
	r := newRig(t, docs...)
	r.erase("lease")
	r.checkpoint(func() {})
	saved, _ := r.config.Disk.Get(r.config.Log.Key(1))
	for i, doc := range docs {
		slot, words := r.config.Logs.At(0, uint64(i+1)), []byte(wordsOf(doc))
		if bytes.Contains(slot.Data, words) == erased[i] || bytes.Contains(saved, words) == erased[i] || slot.Entry.Redacted != erased[i] {
			t.Errorf("%s: the log has %q in memory, and %q on the disk", doc, slot.Data, saved)
		}
		if e, err := entry.Decode(0, slot.Data); err != nil || e.Edit.ID != "w:1" || e.Redacted != erased[i] || slot.Entry.Op.Tokens != 7 {
			t.Errorf("%s has lost its ID or its charge: %+v, %v", doc, e, err)
		}
	}
}

func TestAnErasureIsFinishedOnlyAfterTheJobsBeforeIt(t *testing.T) {
	r := newRig(t)
	nothing := func() job.Result { return job.Result{} }
	before := r.Track(nothing)
	r.erase("lease")
	r.Track(nothing) // This one never ends, and need not.
	r.checkpoint(func() {})
	if r.Due(false) || r.docs.finished != nil {
		t.Fatal("it goes on, though a job may yet write the document's image")
	}
	before().Then()
	if !r.Due(false) || r.Due(true) {
		t.Fatal("it should be due now, unless a snapshot is on its way")
	}
	r.checkpoint(func() {})
	if r.Due(false) || len(r.docs.finished) != 1 {
		t.Fatalf("it has finished %v", r.docs.finished)
	}
}

func TestAnErasureDuringItsOwnCheckpointIsDoneAgain(t *testing.T) {
	r := newRig(t)
	r.erase("lease")
	r.checkpoint(func() { r.erase("lease") })
	if !r.Due(false) || r.docs.finished != nil {
		t.Fatal("it is taken for finished")
	}
}

func TestAScrubTakesSmallTablesWholeAndOnlyTheDocumentOfLargeOnes(t *testing.T) {
	config := Config{Shard: kv.Table("s"), Large: []kv.Table{kv.Table("sk"), kv.Table("sd"), kv.Table("se")}}
	for _, erased := range []string{"lease", "lease~v~draft"} {
		var batch kv.Batch
		config.addScrubs(&batch, []string{erased})
		for key, want := range map[string]bool{
			"sa": true, "sfother": true, "sl\x00\x01": true, "s\xff": true, "r": false, "t": false,
			"sdlease": true, "selease": true, "sklease\x00chunk": true, "sklease~v~draft\x00chunk": true,
			"sdleas": false, "sdlease-2": false, "sklease-2\x00chunk": false, "skother": false,
		} {
			if got := slices.ContainsFunc(batch, func(op kv.Op) bool { return string(op.Key) <= key && key < string(op.Value) }); got != want {
				t.Errorf("erasing %s scrubs %q: %v", erased, key, got)
			}
		}
	}
}
