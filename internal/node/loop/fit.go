package loop

import (
	"runtime"
	"time"
)

// maxWorkers leaves each eight shards of a node that has them all.
const maxWorkers = 8

// workersFor leaves half the cores for the half of a busy node's work that is done away from its loop.
// With more, the steps would only be smaller, and so take more time for each edit.
func workersFor(cores float64) int { return min(max(1, int(cores/2+0.5)), maxWorkers) }

// fitEvery is long enough for the system's count of idle time, which is in steps of 10 ms.
const fitEvery = 250 * time.Millisecond

// keepFitting allows as many workers as there are cores for. It reads nothing while one worker is enough.
func (c *crew) keepFitting() {
	ticker := time.NewTicker(fitEvery)
	defer ticker.Stop()
	for before, now := (coreTimes{}), (coreTimes{}); ; before = now {
		if now = (coreTimes{}); c.hasWantedMore() {
			now = readCoreTimes()
		}
		c.allow(workersFor(now.availableSince(before, runtime.GOMAXPROCS(0))))
		select {
		case <-ticker.C:
		case <-c.closing:
			return
		}
	}
}

// coreTimes is a reading of the time that the cores have spent. It is zero if there is none.
type coreTimes struct {
	at   time.Time
	idle float64 // seconds, of the cores on which this process may run
	own  float64 // seconds that this process has had
}

// availableSince is how many of its cores the process could have had: all but what other programs, or the machine's host, took.
// Its own use counts, or a flood of requests that it refuses would take the workers from those that it accepts.
func (t coreTimes) availableSince(before coreTimes, cores int) float64 {
	if t.at.IsZero() || before.at.IsZero() {
		return float64(cores)
	}
	return min(float64(cores), (t.idle-before.idle+t.own-before.own)/t.at.Sub(before.at).Seconds())
}
