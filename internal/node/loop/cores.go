package loop

import (
	"cmp"
	"runtime"
	"slices"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/job"
)

// cores lets so many jobs run at once. It is safe for concurrent use.
//
// The cores that come free go in turn to the job of the highest rank, and to the one that has waited longest.
// So the first waits for two at most, and none waits for ever.
type cores struct {
	mu      sync.Mutex
	free    int
	waiting []*waiter // the oldest first
	byAge   bool      // the next core is given so
}

type waiter struct {
	rank  uint64
	given chan struct{}
}

// coresForJobs bounds how many jobs of each class run at once, so that the loop itself always finds a core soon.
func coresForJobs() map[job.Class]*cores {
	all := runtime.GOMAXPROCS(0)
	return map[job.Class]*cores{job.Compute: {free: max(2, all*3/4)}, job.Heavy: {free: max(1, all/4)}}
}

// take waits for a core, unless abandoned is closed first. It reports whether it has one, which must be given back.
func (c *cores) take(rank uint64, abandoned <-chan struct{}) bool {
	w := c.join(rank)
	select {
	case <-w.given:
		return true
	case <-abandoned:
		return !c.leave(w)
	}
}

func (c *cores) join(rank uint64) *waiter {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := &waiter{rank, make(chan struct{})}
	if c.free > 0 {
		c.free--
		close(w.given)
	} else {
		c.waiting = append(c.waiting, w)
	}
	return w
}

// leave reports whether the waiter was still waiting.
func (c *cores) leave(w *waiter) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := len(c.waiting)
	c.remove(w)
	return len(c.waiting) < before
}

func (c *cores) remove(w *waiter) {
	c.waiting = slices.DeleteFunc(c.waiting, func(other *waiter) bool { return other == w })
}

func (c *cores) giveBack() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiting) == 0 {
		c.free++
		return
	}
	next := c.waiting[0]
	if !c.byAge {
		next = slices.MaxFunc(c.waiting, func(a, b *waiter) int { return cmp.Compare(a.rank, b.rank) })
	}
	c.byAge = !c.byAge
	c.remove(next)
	close(next.given)
}
