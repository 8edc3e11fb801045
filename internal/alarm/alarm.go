// Package alarm sleeps to within tens of microseconds. An idle Go program wakes from time.Sleep
// up to a millisecond late, which would show in a link's gathered writes, the lab's delays and the load's pace.
package alarm

import "time"

// SleepUntil returns at t, or at once if t has passed.
func SleepUntil(t time.Time) {
	if d := time.Until(t); d > 0 {
		sleep(d)
	}
}
