package node

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/loop"
)

// watched is the part of a node that checks its progress, with a disk that is only a pulse.
type watched struct {
	*Node
	diskHangs atomic.Bool
	loopFreed chan struct{}
}

func startWatched(t *testing.T) *watched {
	w := &watched{Node: &Node{Runtime: &Runtime{directory: new(directory.Directory), budget: new(budget)}}}
	w.budget.replicas.Disk = new(capacity.Disk)
	w.runner = loop.NewRunner(nil, &clock{started: time.Now(), gate: new(pool.Gate)}, nil)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { w.keepCheckingProgress(ctx) })
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(pulseEvery) {
			if !w.diskHangs.Load() {
				w.diskPulse.beat()
			}
		}
	})
	t.Cleanup(func() {
		stop()
		running.Wait()
		w.runner.Close()
	})
	return w
}

func TestANodeIsOutOfServiceWhileItsLoopOrItsDiskDoesNoWork(t *testing.T) {
	for name, fault := range map[string]struct{ begin, end func(*watched) }{
		"a hung loop": {
			func(w *watched) {
				w.loopFreed = make(chan struct{})
				w.runner.BetweenTurns(func() { <-w.loopFreed })
			},
			func(w *watched) { close(w.loopFreed) },
		},
		"a hung disk": {func(w *watched) { w.diskHangs.Store(true) }, func(w *watched) { w.diskHangs.Store(false) }},
		"a full disk": {
			func(w *watched) { w.budget.replicas.Disk.Measured(1<<20, 1<<40) },
			func(w *watched) { w.budget.replicas.Disk.Measured(1<<39, 1<<40) },
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := startWatched(t)
			wantAfter := func(wait time.Duration, when string, want bool) {
				time.Sleep(wait)
				synctest.Wait()
				if got := w.directory.OutOfService(); got != want {
					t.Errorf("%v %s %s, out of service is %v", wait, when, name, got)
				}
			}
			wantAfter(time.Minute, "of health before", false)
			fault.begin(w)
			wantAfter(6*time.Second, "into", true)
			fault.end(w)
			wantAfter(2*time.Second, "after", false)
		})
	}
}
