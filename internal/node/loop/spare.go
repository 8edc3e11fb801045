package loop

import (
	"runtime"
	"time"
)

// maxWorkers is more than one node's links and disk can keep busy.
const maxWorkers = 8

// mostWorkers leaves half the cores for the half of a busy node's work that is done away from its loop.
func mostWorkers() int { return min((runtime.GOMAXPROCS(0)+1)/2, maxWorkers) }

// fitEvery is long enough for the system's count of idle time, which is in steps of 10 ms.
const fitEvery = 250 * time.Millisecond

// keepFitting allows as many workers as there are cores for. It reads nothing while one worker is enough.
func (c *crew) keepFitting() {
	most := mostWorkers()
	c.allow(most)
	ticker := time.NewTicker(fitEvery)
	defer ticker.Stop()
	var before coreTimes
	for allowed := most; ; c.allow(allowed) {
		select {
		case <-ticker.C:
		case <-c.closing:
			return
		}
		use := c.takeUse()
		if !use.wanted {
			before = coreTimes{}
			continue
		}
		now := readCoreTimes()
		if !before.at.IsZero() && !now.at.IsZero() {
			allowed = min(most, fit(allowed, use.worked.Seconds()/now.at.Sub(before.at).Seconds(), now.spareSince(before)))
		}
		before = now
	}
}

// fit is the workers to allow, given how many have been at work on average, and how many cores have been to spare.
// Without a spare core, more workers only take smaller steps, and so more time for each edit.
func fit(allowed int, working, spare float64) int {
	switch {
	case spare >= 0.75:
		return max(allowed, int(max(working, 1)+spare+0.5))
	case spare < 0.25:
		return max(1, min(allowed-1, int(working+0.5)))
	}
	return allowed
}

// coreTimes is a reading of the time that the cores have spent. It is zero if the system does not tell.
type coreTimes struct {
	at   time.Time
	idle float64 // seconds, of the cores on which this process may run
	own  float64 // seconds that this process has had
}

// spareSince is the idle cores that this process could have used. In a container those may be far fewer than the machine's.
func (t coreTimes) spareSince(before coreTimes) float64 {
	seconds := t.at.Sub(before.at).Seconds()
	return min((t.idle-before.idle)/seconds, float64(runtime.GOMAXPROCS(0))-(t.own-before.own)/seconds)
}
