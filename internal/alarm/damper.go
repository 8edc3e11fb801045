package alarm

import (
	"runtime"
	"sync/atomic"
	"time"
)

// A MonitorDamper keeps Go's monitor thread quiet in a process that is often woken and seldom busy.
//
// Whenever every processor has been idle, the next system call sets the monitor polling every
// 20 µs. At thousands of wake-ups a second that is a sixth of a node's time. While some processor
// is held, it backs off to 10 ms, as in any busy program. So a damper holds one, asleep in the kernel.
type MonitorDamper struct{ kept atomic.Pointer[atomic.Bool] }

const (
	// dozeFor is less than the 10 ms after which the monitor would take the processor back.
	dozeFor = 8 * time.Millisecond
	// standAside is how long the processor is given back, when over half of them are at work.
	standAside = 100 * time.Millisecond
	// With fewer processors than this, none can be spared.
	minProcessors = 4
)

// Keep turns the damper on or off.
func (v *MonitorDamper) Keep(keep bool) {
	if !keep || !canDoze || runtime.GOMAXPROCS(0) < minProcessors {
		if ended := v.kept.Swap(nil); ended != nil {
			ended.Store(true)
		}
	} else if ended := new(atomic.Bool); v.kept.CompareAndSwap(nil, ended) {
		go keepHush(ended)
	}
}

func keepHush(ended *atomic.Bool) {
	for !ended.Load() {
		began, used := time.Now(), cpuTime()
		doze(dozeFor)
		if cpuTime()-used > time.Since(began)*time.Duration(runtime.GOMAXPROCS(0))/2 {
			time.Sleep(standAside)
		} else {
			runtime.Gosched()
		}
	}
}
