//go:build linux || darwin

package node

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// tooShortToWait is less than a thread is ever off its processor for. Most merges are that short, and so are spared a system call.
const tooShortToWait = 50 * time.Microsecond

// processorTime does some work, and returns how long a processor ran it. Time spent waiting for one is left out.
func processorTime(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began, beganAt := threadTime(), time.Now()
	work()
	if took := time.Since(beganAt); took < tooShortToWait {
		return took
	}
	return threadTime() - began
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // It fails only for an unknown clock.
	return time.Duration(t.Nano())
}
