package slots

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// The crowd stands for requests, and the test's own goroutine for the loop. Without a turnstile, the whole crowd runs between two of its cycles.
func TestACrowdAtATurnstileLeavesOtherWorkItsCycles(t *testing.T) {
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
	cycles := 0
	for ; passed.Load() < size; cycles++ {
		runtime.Gosched()
	}
	if crowd.Wait(); cycles < size/20 {
		t.Errorf("other work had %d cycles while %d passed", cycles, size)
	}
}
