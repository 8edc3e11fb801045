//go:build linux || darwin

package node

import (
	"testing"
	"time"
)

func TestProcessorTimeCountsWorkingAndNotWaiting(t *testing.T) {
	const span = 200 * time.Millisecond
	if cost := processorTime(func() { time.Sleep(span) }); cost >= span {
		t.Errorf("a sleep of %v cost %v", span, cost)
	}
	spin := func() {
		for began := time.Now(); time.Since(began) < span; {
		}
	}
	if cost := processorTime(spin); cost <= 0 {
		t.Errorf("working for %v cost %v", span, cost)
	}
}
