package node

import (
	"runtime/metrics"
	"time"

	"quillmesh.dev/quillmesh/internal/core/spare"
)

const (
	// starvedFrom is the lasting delay from which a node is starved. It stays so down to half of that.
	// It is well above the delay at which work that can wait gives way, so that such work never starves a node.
	starvedFrom = 2 * spare.LongDelay
	// longestWait is what one goroutine's wait can count for, so that a single pause does not pass for starvation.
	longestWait = 10 * time.Millisecond
	// lastingReadings is about how many readings the lasting delay covers.
	lastingReadings = 16
)

// runQueue tells whether the process is short of CPU, from how long its runnable goroutines wait for a core.
// Rates of work cannot tell: they fall when a node is starved, just as when it is quiet.
type runQueue struct {
	sample       [1]metrics.Sample
	waits        uint64        // that the runtime had timed by the last reading
	waited       time.Duration // their sum
	delay        time.Duration // the mean of those since the reading before
	lastingDelay time.Duration
	starved      bool
}

func (q *runQueue) read() {
	q.sample[0].Name = "/sched/latencies:seconds"
	metrics.Read(q.sample[:])
	q.observe(q.sample[0].Value.Float64Histogram())
}

// observe is given all the waits since the process began.
func (q *runQueue) observe(all *metrics.Float64Histogram) {
	var waits uint64
	var waited time.Duration
	for i, count := range all.Counts {
		seconds := min(max(all.Buckets[i+1], 0), longestWait.Seconds())
		waits, waited = waits+count, waited+time.Duration(count)*time.Duration(seconds*float64(time.Second))
	}
	q.delay = (waited - q.waited) / time.Duration(max(waits-q.waits, 1))
	q.waits, q.waited = waits, waited
	q.lastingDelay += (q.delay - q.lastingDelay) / lastingReadings
	q.starved = q.lastingDelay > starvedFrom || q.starved && q.lastingDelay > starvedFrom/2
}
