package history

import (
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// shelvingRig has a short text with a long window, which therefore keeps only its recent versions in memory.
type shelvingRig struct {
	*rig
	decodings int // jobs of the index that began behind those
}

func newShelvingRig(t *testing.T, jobEdits int) *shelvingRig {
	r := &shelvingRig{rig: newRig(t, 0)}
	r.open(document.Tuning{GrowthEdits: 1024, ShortEdits: 8192, ChunkBytes: 1 << 20, MaxBacklog: 1000, IdleAfter: time.Hour, MinReplay: 10 * time.Millisecond})
	r.keeper.config.Tuning.BlockEdits, r.keeper.config.Tuning.JobEdits = 512, jobEdits
	r.keeper.config.Start = func(class job.Class, run func() job.Result) {
		if indexed := r.keeper.get(r.doc.Name()).indexed; indexed != nil && r.doc.TextAtHand(indexed.Vector) == nil {
			r.decodings++
		}
		r.start(class, run)
	}
	r.setLoad(document.Busy)
	return r
}

func (r *shelvingRig) keystrokes(count int) {
	for i := range count {
		v := r.doc.Version()
		e := &document.Edit{UnixMS: r.clock.Wall.UnixMilli()}
		e.ID, e.Base, e.Seen, e.Key = fmt.Sprint("w:", v.Sum()), v, v, r.rand.Uint64()
		e.Patches = []text.Patch{{Delete: min(1, int(v.Sum())), Insert: "x"}}
		if r.docs.Apply(r.doc, e, nil, r); i%100 == 0 {
			r.pass(time.Second)
			r.load(r.doc.Version())
		}
	}
}

func TestABusyNodeIndexesVersionsBeforeTheyAreShelved(t *testing.T) {
	t.Parallel()
	r := newShelvingRig(t, 12_000)
	r.keystrokes(14_000)
	indexed := r.head().version.Sum()
	if r.load(r.doc.Version()).Window() > 5000 || r.decodings > 0 || indexed < 12_000 {
		t.Errorf("%d versions are in memory, and %d edits were indexed, with %d decodings", r.load(r.doc.Version()).Window(), indexed, r.decodings)
	}
}

func TestAnIndexThatHasMissedShelvedVersionsDecodesThemOnceForAWholeJob(t *testing.T) {
	t.Parallel()
	r := newShelvingRig(t, 12_000)
	r.setLoad(document.Working)
	r.node.Spare.Begin()
	r.keystrokes(9000)
	r.node.Spare.End()
	if r.keystrokes(2000); r.decodings > 0 {
		t.Fatal("old versions were decoded for less than a job")
	}
	r.keystrokes(5000)
	if indexed := r.head().version.Sum(); r.decodings != 1 || indexed < 14_000 {
		t.Errorf("%d edits were indexed, with %d decodings", indexed, r.decodings)
	}
}
