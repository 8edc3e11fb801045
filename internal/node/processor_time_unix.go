//go:build linux || darwin

package node

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// processorTime does some work, and returns how long a processor ran it. Time spent waiting for one is left out.
func processorTime(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := threadTime()
	work()
	return threadTime() - began
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // It fails only for an unknown clock.
	return time.Duration(t.Nano())
}
