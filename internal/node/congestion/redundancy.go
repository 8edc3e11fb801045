package congestion

import "time"

const (
	// MostCopies is how many extra copies of each message a line with room to spare is given.
	MostCopies = 2
	// queuedFrom is how late the quickest answer of a round trip must be to show a queue. A loss makes only some answers late, and a queue all.
	queuedFrom = 20 * time.Millisecond
	// mostDetour is how much longer the route may be thought to have become. A line whose queue is always full looks the same.
	mostDetour = 40 * time.Millisecond
	// copiesStep is added in each round trip with no queue.
	copiesStep = 0.05
	// leastFor is how long a round trip is remembered, as by Linux, since the route may have grown longer.
	leastFor = 5 * time.Minute
)

// Least is the shortest round trip of late, which is that of the line with no queue.
type Least struct{ roundTrip, at time.Duration }

// Excess takes in a round trip, and returns how far another is above the least.
func (l *Least) Excess(seen, judged, now time.Duration) time.Duration {
	if seen <= l.roundTrip || l.at == 0 || now-l.at > leastFor {
		l.roundTrip, l.at = seen, now
	}
	return judged - l.roundTrip
}

// Redundancy decides how many extra copies of its messages a lossy link sends. They take only what the line has to spare.
// Its zero value allows the most. It has no clock: each time is a reading of the caller's.
type Redundancy struct {
	withheld float64 // of MostCopies
	credit   float64
	least    Least
	detour   time.Duration // the delay that stayed when no copies were sent

	judgeAt  time.Duration // of what has been sent since from
	from     time.Duration
	quickest time.Duration // of the answers to that, or zero
}

// Measured takes in a round trip that was timed in any other way.
func (r *Redundancy) Measured(roundTrip, now time.Duration) { r.least.Excess(roundTrip, 0, now) }

// Sending counts a message that is about to leave for the first time.
func (r *Redundancy) Sending() { r.credit = min(r.credit+MostCopies-r.withheld, MostCopies) }

// TakeCopy reports whether an extra copy may be sent, and counts it.
func (r *Redundancy) TakeCopy() bool {
	if r.credit < 1 {
		return false
	}
	r.credit--
	return true
}

// Answered takes in the answer to a message. Those that left before the last cut had time to work are passed over.
func (r *Redundancy) Answered(sentAt, now time.Duration) {
	if sentAt < r.from {
		return
	}
	if r.quickest == 0 {
		r.quickest, r.judgeAt = now-sentAt, now+max(r.least.roundTrip/2, leastEvidence)
	}
	if r.quickest = min(r.quickest, now-sentAt); now < r.judgeAt {
		return
	}
	excess := r.least.Excess(r.quickest, r.quickest, now)
	if r.withheld == MostCopies || excess < r.detour {
		r.detour = min(excess, mostDetour)
	}
	if excess-r.detour > queuedFrom {
		r.withheld, r.from = min((r.withheld+MostCopies)/2+copiesStep, MostCopies), now
	} else {
		r.withheld = max(r.withheld-copiesStep, 0)
	}
	r.quickest = 0
}
