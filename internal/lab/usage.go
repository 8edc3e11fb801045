package lab

import (
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what a process has cost, as the kernel counts it. It needs Linux's /proc.
type Usage struct {
	CPU      time.Duration // user and system, since the process started
	Resident int64         // bytes now
	Peak     int64         // the most that has been resident
}

// Usage measures the node's current process from outside.
func (n *Node) Usage() (Usage, error) { return ProcessUsage(n.PID()) }

// ProcessUsage measures any process.
func ProcessUsage(pid int) (Usage, error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := p.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := p.NewStatus()
	return Usage{time.Duration(stat.CPUTime() * float64(time.Second)), int64(status.VmRSS), int64(status.VmHWM)}, err
}

// waitFrozen waits for a pause to reach threads that are in the middle of a write.
func waitFrozen(pid int) {
	moving := func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "T"
	}
	for range 5000 {
		if threads, _ := procfs.AllThreads(pid); !slices.ContainsFunc(threads, moving) {
			return
		}
		time.Sleep(time.Millisecond)
	}
}
