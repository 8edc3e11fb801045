package text

import (
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// A panic on another goroutine would end the node, where it should only set one document aside.
func TestAWorkersPanicReachesItsCaller(t *testing.T) {
	const jobs = 8
	for faulty := range 2*jobs + 1 {
		var running atomic.Int64
		job := func(i int) {
			running.Add(1)
			defer running.Add(-1)
			if i == faulty {
				panic(faulty)
			}
		}
		c := workers{cores: 4, firsts: jobs, seconds: jobs, first: job, between: func() { job(jobs) }, second: func(i int) { job(jobs + 1 + i) }}
		func() {
			defer func() {
				if p := recover(); p != faulty || running.Load() != 0 {
					t.Errorf("job %d panicked. The caller got %v, with %d jobs running", faulty, p, running.Load())
				}
			}()
			c.run()
		}()
	}
}

// The parts of a large text's image are written by onCores, and a chunk that cannot be read panics in one of them.
// Only the caller's goroutine is within document.Contain, so the panic must reach that goroutine.
func TestAPanicOnAnotherCoreReachesTheCaller(t *testing.T) {
	defer func() {
		if got := recover(); got != ErrUnreadable {
			t.Errorf("the caller recovers %v", got)
		}
	}()
	var begun sync.WaitGroup
	begun.Add(2)
	onCores(2, 2, func(int) {
		begun.Done()
		begun.Wait() // Each goroutine now has one part.
		if isCaller := strings.Contains(string(debug.Stack()), "testing.tRunner"); !isCaller {
			panic(ErrUnreadable)
		}
	})
}
