package congestion

import (
	"slices"
	"time"
)

const (
	// leastSwings are three rises and three falls. Fewer may be the queues with which other senders began.
	leastSwings = 6
	// A swing is remembered for at least wanderPeriod, and at most for twice as long.
	wanderPeriod = 15 * time.Second
	// ripple is the swing that any line has, from the pieces on it and from timers.
	ripple = 6 * time.Millisecond
	// mostWander bounds the queue that a wandering delay can excuse.
	mostWander = 200 * time.Millisecond
)

// wander measures how far a round trip goes up and down, again and again, at whatever pace.
// It finds the swings by rainflow counting, so small ripples do not break up a large swing.
type wander struct {
	turns []time.Duration // the peaks and troughs whose swings are still open, and then the newest round trip

	closed, earlier swings // of this period, and all those of the last
	periodEnds      time.Duration
	height          time.Duration // that leastSwings of those have reached, beyond a ripple
}

func (w *wander) add(roundTrip, now time.Duration) {
	if now >= w.periodEnds {
		*w = wander{earlier: w.highest(), periodEnds: now + wanderPeriod}
	}
	t := w.turns
	if n := len(t); n >= 2 && (t[n-1] > t[n-2]) == (roundTrip > t[n-1]) {
		t = t[:n-1] // It goes on in the same direction.
	}
	t = append(t, roundTrip)
	for n := len(t); n >= 3 && (t[n-1]-t[n-2]).Abs() >= (t[n-2]-t[n-3]).Abs(); n = len(t) {
		swing := (t[n-2] - t[n-3]).Abs()
		w.closed.count(swing)
		if n == 3 {
			t = slices.Delete(t, 0, 1)
		} else { // The round trip has come back all the way, which is a second swing.
			w.closed.count(swing)
			t = slices.Delete(t, n-3, n-1)
		}
	}
	w.turns = t
	highest := w.highest()
	for _, swing := range w.earlier {
		highest.count(swing)
	}
	w.height = min(max(highest[0]-ripple, 0), mostWander)
}

// highest is of this period's swings, open or closed.
func (w *wander) highest() swings {
	all := w.closed
	for i := 1; i < len(w.turns); i++ {
		all.count((w.turns[i] - w.turns[i-1]).Abs())
	}
	return all
}

// swings keeps the highest that it has counted, in rising order.
type swings [leastSwings]time.Duration

func (s *swings) count(swing time.Duration) {
	s[0] = max(s[0], swing)
	slices.Sort(s[:])
}
