package admission

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// longestCommit is how long even the quickest edit may take for want of cores. It is generous,
	// because a refusal takes a core for nearly as long as an edit's request does.
	longestCommit = time.Second
	// wakeUps is about how often a goroutine must find a core for one edit to be synced, sent, confirmed and answered.
	wakeUps = 10
)

// coreWait estimates how long an edit waits for cores. When a node is short of those, that is most of its wait, and the loop sees none of it.
type coreWait struct {
	newestAnswered time.Time    // when that edit was admitted
	forOne         atomic.Int64 // how long a goroutine has lately waited for a core
}

// sample goes to the back of the runtime's queue. Call it with no lock.
func (c *coreWait) sample() {
	began := time.Now()
	runtime.Gosched()
	c.forOne.Store((3*c.forOne.Load() + int64(time.Since(began))) / 4)
}

func (c *coreWait) answered(admittedAt time.Time) {
	if admittedAt.After(c.newestAnswered) {
		c.newestAnswered = admittedAt
	}
}

// estimate needs both signs. Late answers alone may come from a slow link or disk, which fewer edits would not mend.
// A wait for cores alone does no harm while the answers are in time.
func (c *coreWait) estimate(now time.Time) time.Duration {
	late := now.Sub(c.newestAnswered) - longestCommit
	return max(0, min(late, wakeUps*time.Duration(c.forOne.Load())))
}
