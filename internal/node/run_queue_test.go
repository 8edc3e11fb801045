package node

import (
	"math"
	"runtime/metrics"
	"testing"
	"time"
)

func TestStarvationNeedsLongWaitsThatLastAndEndsWithThem(t *testing.T) {
	const brief, noticeable, long, endless = 0, 1, 2, 3
	all := metrics.Float64Histogram{Counts: make([]uint64, 4), Buckets: []float64{math.Inf(-1), 0.0003, 0.001, 0.008, math.Inf(1)}}
	var q runQueue
	for _, step := range []struct {
		what     string
		readings int
		bucket   int
		delay    time.Duration
		starved  bool
	}{
		{"ordinary waits", 100, brief, 300 * time.Microsecond, false},
		{"one long pause", 1, endless, longestWait, false},
		{"waits below the threshold", 100, noticeable, time.Millisecond, false},
		{"half a second of long waits", 10, long, 8 * time.Millisecond, true},
		{"some relief", 100, noticeable, time.Millisecond, true},
		{"ordinary waits again", 20, brief, 300 * time.Microsecond, false},
	} {
		for range step.readings {
			all.Counts[step.bucket] += 100
			q.observe(&all)
		}
		if q.starved != step.starved || (q.delay-step.delay).Abs() > time.Microsecond {
			t.Errorf("after %s, the delay is %v, and starved is %v", step.what, q.delay, q.starved)
		}
	}
}
