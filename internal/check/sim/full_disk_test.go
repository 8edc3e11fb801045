package sim

import (
	"bytes"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/core/replica"
)

// Meanwhile its documents fall idle, their history is due to be indexed, and the pool's day ends.
func TestAReplicaOnAFullDiskWritesNothingAndServesReads(t *testing.T) {
	t.Parallel()
	const total = 1 << 30
	w := NewWorld(1, Setup{Docs: docIn[:3], Limit: 1e12, Period: time.Minute, Tuning: replica.Standard, QuickJobs: time.Millisecond}, nil)
	full := w.sites[2]
	content := func() (rows []byte) {
		_ = full.disk.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
			rows = append(append(rows, key...), value...)
			return true
		})
		return rows
	}
	work := func() {
		full.process.kill()
		full.room = new(capacity.Disk)
		w.start(full.id)
		w.runUntil(time.Minute, w.allSound)
		for range 300 {
			w.act()
			w.run(10 * time.Millisecond)
		}
	}
	fill := func() {
		full.room.Measured(0, total)
		w.run(time.Second) // The writes under way end.
		before := content()
		w.run(5 * time.Minute)
		for _, doc := range w.setup.Docs {
			if a := w.call(full.process, doc, &pendingRequest{request: &replica.Read{Doc: doc}}); a.Err != nil {
				w.failf("a read is refused: %v", a.Err)
			}
		}
		if w.run(time.Minute); !bytes.Equal(before, content()) {
			w.failf("the full disk was written to")
		}
		full.room.Measured(total, total)
		w.run(10 * time.Second)
	}
	if err := w.play(1, work, fill, func() { w.audit(false) }); err != nil {
		t.Error(err)
	}
}
