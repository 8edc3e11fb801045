//go:build !linux && !darwin

package node

import "time"

// processorTime cannot tell working from waiting on this system.
func processorTime(work func()) time.Duration {
	began := time.Now()
	work()
	return time.Since(began)
}
