package congestion

import (
	"slices"
	"time"
)

// mostUnanswered bounds the probes that are remembered while their connection is stuck.
const mostUnanswered = 32 * probesInFlight

// rates works out from each probe how fast the line has carried a window's bytes: those that were in flight, in the time that the probe took.
type rates struct {
	unanswered    []probe  // oldest first
	samples       []sample // likewise, and each is faster than all the later ones
	lastRoundTrip time.Duration
}

type probe struct {
	sentAt  time.Duration
	bytes   float64       // in flight
	leftFor time.Duration // the time over which those were sent
}

type sample struct {
	sentAt time.Duration
	rate   float64 // in bytes a second
}

// sending takes the longest round trip that a wandering delay would explain. A longer one was a queue's, which says nothing of when the bytes left.
func (r *rates) sending(inFlight float64, longest, now time.Duration) {
	r.unanswered = append(r.unanswered[max(len(r.unanswered)-mostUnanswered, 0):], probe{now, inFlight, min(r.lastRoundTrip, longest)})
}

// answered reports false for a probe that a later one has overtaken, or that an earlier window sent.
func (r *rates) answered(sentAt, roundTrip time.Duration) bool {
	i := slices.IndexFunc(r.unanswered, func(p probe) bool { return p.sentAt == sentAt })
	if i < 0 {
		return false
	}
	p := r.unanswered[i]
	r.unanswered, r.lastRoundTrip = r.unanswered[i+1:], roundTrip
	// Just after a delay has fallen, bytes arrive closer together than they left, which says nothing about the line.
	newest := sample{sentAt, p.bytes / max(roundTrip, p.leftFor).Seconds()}
	r.samples = append(slices.DeleteFunc(r.samples, func(s sample) bool {
		return s.rate <= newest.rate || sentAt-s.sentAt > 2*longestMemory
	}), newest)
	return true
}

// best is the highest rate of the probes that left within some time of the last answered one.
func (r *rates) best(within time.Duration) float64 {
	from := r.samples[len(r.samples)-1].sentAt - within
	return r.samples[slices.IndexFunc(r.samples, func(s sample) bool { return s.sentAt >= from })].rate
}
