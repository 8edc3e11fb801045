package host

import (
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/replica"
)

var syncSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
	Name:    "quillmesh_log_sync_seconds",
	Help:    "How long a replica's write took to become durable. An acknowledgement waits for one at each of two sites.",
	Buckets: []float64{.0005, .001, .002, .005, .01, .02, .05, .2, 1},
})

// writer commits a replica's writes in order. Those that queue behind one commit share the next.
type writer struct {
	disk kv.Disk
	wake chan struct{}

	mu      sync.Mutex
	pending kv.Batch
	through uint64
}

func newWriter(disk kv.Disk) *writer { return &writer{disk: disk, wake: make(chan struct{}, 1)} }

func (w *writer) add(write replica.Write) {
	if len(write.Batch) == 0 {
		return
	}
	w.mu.Lock()
	w.pending, w.through = append(w.pending, write.Batch...), write.N
	w.mu.Unlock()
	signal(w.wake)
}

// stop lets the writer finish what it was given.
func (w *writer) stop() { close(w.wake) }

func (w *writer) run(h *Host) {
	var batch kv.Batch
	for range w.wake {
		clear(batch)
		w.mu.Lock()
		batch, w.pending = w.pending, batch[:0]
		through := w.through
		w.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		start := time.Now()
		if err := w.disk.Commit(batch); err != nil {
			h.fail(fmt.Errorf("writing to disk: %w", err))
			return
		}
		syncSeconds.Observe(time.Since(start).Seconds())
		h.Do(func(r *replica.Replica) { r.Synced(through) })
	}
}
