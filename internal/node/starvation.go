package node

import "time"

const (
	// starvedFrom is the mean lateness of a timer from which a node is starved. It stays so down to half of that.
	starvedFrom = 3 * time.Millisecond
	// mostLateness is what one tick can count for, so that a single pause does not pass for starvation.
	mostLateness = 20 * time.Millisecond
	// latenessTicks is about how many ticks the mean covers.
	latenessTicks = 16
)

// starvation tells whether the process is short of CPU, from how late its timers fire.
// Rates of work cannot tell: they fall when a node is starved, just as when it is quiet.
type starvation struct {
	meanLateness time.Duration
	starved      bool
}

// observe takes the lateness of one tick, and reports whether the process is starved.
func (s *starvation) observe(late time.Duration) bool {
	s.meanLateness += (min(late, mostLateness) - s.meanLateness) / latenessTicks
	threshold := starvedFrom
	if s.starved {
		threshold /= 2
	}
	s.starved = s.meanLateness > threshold
	return s.starved
}
