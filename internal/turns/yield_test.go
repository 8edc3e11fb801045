package turns

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// The crowd stands for requests, and the test's own goroutine for the loop. Without a turnstile, the whole crowd runs between two of its turns.
func TestACrowdAtATurnstileLeavesOtherWorkItsTurns(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const size = 5000
	var crowd sync.WaitGroup
	var passed atomic.Int64
	turnstile, start := NewTurnstile(), make(chan struct{})
	for range size {
		crowd.Go(func() {
			<-start
			if err := turnstile.Pass(t.Context(), "agents"); err != nil {
				t.Error(err)
			}
			passed.Add(1)
		})
	}
	close(start)
	turns := 0
	for ; passed.Load() < size; turns++ {
		runtime.Gosched()
	}
	if crowd.Wait(); turns < size/20 {
		t.Errorf("other work had %d turns while %d passed", turns, size)
	}
}
