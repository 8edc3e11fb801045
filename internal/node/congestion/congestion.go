// Package congestion decides how fast one node may copy data to another without delaying whatever else uses the line.
//
// TCP speeds up until a queue on the way overflows, and every edit then waits in that queue. A Window keeps in flight only what
// the line has lately delivered in a round trip with no queue, and a little more, by which it finds any further room.
// Small probes time the round trips. A late probe proves nothing, since a line's delay also wanders, so only the best of them counts.
// journal/decisions/copies-follow-the-rate.md has the options and their figures.
package congestion

import "time"

const (
	// tolerance is the queue that a window keeps on a line whose delay is steady.
	tolerance = 5 * time.Millisecond
	// firstRate, in bytes a second, is about what TCP lets a long link's new connections send in their first round trip.
	firstRate = 3 << 20
	minSize   = 24 << 10
	maxSize   = 32 << 20
	// longestRoundTrip is that of the longest link. A first estimate beyond it was probably held up.
	longestRoundTrip = 240 * time.Millisecond
	// probesInFlight fit in the first window of a new TCP connection.
	probesInFlight = 8
	// leastEvidence is for short links, where a round trip's lateness may only be a busy processor's.
	leastEvidence = 50 * time.Millisecond
	// timerSlack is how much lost time the pacing makes up for.
	timerSlack = 2 * time.Millisecond

	// The best rate is remembered for so many times the wander, up to longestMemory. The delay has then usually been short once.
	memoryPerWander = 80
	longestMemory   = 2 * time.Second
	// mostBoost bounds the growth in a round trip once the line has been found full.
	mostBoost = 0.25
	// detourAfter is how long a delay must outlast the memory of the best rate, to be taken for a longer route.
	detourAfter = time.Second
)

// Window is how many bytes may be in flight on one link, and spreads them over the round trip.
// It has no clock: each time is a reading of the caller's.
type Window struct {
	size, goal float64       // The size grows towards the goal as pieces are delivered.
	base       time.Duration // the round trip with no queue of our making
	wander     wander
	rates      rates

	// boost is the share by which the goal exceeds what the line has carried. It is 1 at the start, until a queue first lasts.
	boost float64
	round run // of probes, for about one round trip
	late  run // of probes that have all been far too late
	// halvedAt is when the window began to send half as much, to see whether the delay of those probes is its own. It is otherwise zero.
	halvedAt time.Duration

	sendAt, probeAt time.Duration
}

// A run is some consecutive probes. The zero run has none.
type run struct{ firstSentAt, quickest time.Duration }

// add returns how long the run has lasted.
func (r *run) add(sentAt, roundTrip time.Duration) time.Duration {
	if *r == (run{}) {
		*r = run{sentAt, roundTrip}
	}
	r.quickest = min(r.quickest, roundTrip)
	return sentAt - r.firstSentAt
}

// New takes an estimate of the round trip.
func New(roundTrip time.Duration) *Window {
	return &Window{size: firstSize(roundTrip), goal: maxSize, base: roundTrip, boost: 1}
}

func firstSize(roundTrip time.Duration) float64 {
	return max(firstRate*min(roundTrip, longestRoundTrip).Seconds(), minSize)
}

// Restart is for a line that was so full that the probes could not tell of it.
func (w *Window) Restart() {
	*w = *New(w.base)
	w.size = minSize
}

// Measured takes in a round trip that was timed in any other way.
func (w *Window) Measured(roundTrip time.Duration) { w.base = min(w.base, roundTrip) }

// IsWide reports whether the window has grown, with no queue, beyond that of a new link.
func (w *Window) IsWide() bool { return w.size > 2*firstSize(w.base) }

// HasRoom reports whether more may be sent beside so many bytes.
func (w *Window) HasRoom(inFlight int) bool { return float64(inFlight) < w.allowed() }

// SendAt is the earliest time for the next piece.
func (w *Window) SendAt() time.Duration { return w.sendAt }

func (w *Window) allowed() float64 {
	if w.halvedAt != 0 {
		return w.size / 2
	}
	return w.size
}

func (w *Window) isStarting() bool        { return w.boost == 1 }
func (w *Window) evidence() time.Duration { return max(w.base, leastEvidence) }

// tolerated is how far beyond the base the window lets a round trip go. Where the delay wanders, even the best probes are somewhat late.
func (w *Window) tolerated() time.Duration { return max(tolerance, w.wander.height*9/16) }

// memory is for how long the best rate counts.
func (w *Window) memory() time.Duration {
	return w.evidence() + min(memoryPerWander*w.wander.height, longestMemory)
}

// Sending counts a piece that is about to leave behind so many bytes, and reports whether a probe should go ahead of it.
func (w *Window) Sending(bytes, inFlight int, now time.Duration) (probe bool) {
	w.sendAt = max(w.sendAt, now-timerSlack) + time.Duration(float64(w.base)*float64(bytes)/w.allowed())
	if now < w.probeAt {
		return false
	}
	w.probeAt = now + w.evidence()/probesInFlight
	// Counting most of the next piece too favours small windows, so senders that share a line tend towards equal shares.
	carried := float64(inFlight + bytes*3/4)
	if carried < w.size/2 || w.halvedAt != 0 { // A window that is not filled has shown nothing, so a probe in time leaves it as it is.
		carried = w.size * float64(w.base) / float64(w.base+w.tolerated())
	}
	w.rates.sending(carried, w.base+w.wander.height, now)
	return true
}

// Delivered counts a piece that was answered after so long. Call it only while more are waiting, since a window that is not filled proves nothing.
func (w *Window) Delivered(bytes int, took time.Duration) {
	// A piece that took several round trips has waited where probes do not, as on a line that is shared out by connection.
	if took <= 3*w.evidence() {
		w.size = max(w.size, min(w.size+float64(bytes), w.goal))
	}
}

// Probed takes in the answer to a probe.
func (w *Window) Probed(sentAt, now time.Duration) {
	roundTrip := max(now-sentAt, 1)
	if w.Measured(roundTrip); !w.rates.answered(sentAt, roundTrip) {
		return
	}
	if !w.isStarting() { // The first queue is of the window's own making.
		w.wander.add(roundTrip, now)
	}
	if w.round.add(sentAt, roundTrip) >= w.evidence() {
		w.boost, w.round = w.nextBoost(w.round.quickest-w.base), run{}
	}
	// The second term notices within a round trip a queue that no wander can explain, as when the line has narrowed.
	aim := w.base + w.tolerated()
	fits := min(w.rates.best(w.memory())*aim.Seconds(), w.rates.best(w.evidence())*(aim+2*w.wander.height).Seconds())
	isLate := roundTrip > aim
	if w.isStarting() {
		fits, isLate = 2*fits, w.isFirstQueue(roundTrip-w.base)
	} else if !isLate {
		fits *= 1 + w.boost
	}
	if w.goal = min(max(fits, minSize), maxSize); isLate {
		w.size = min(w.size, w.goal)
	}
	w.followRoute(sentAt, roundTrip)
}

// isFirstQueue reports whether a delay is nearly that of a window which has doubled once beyond what the line carries.
func (w *Window) isFirstQueue(delay time.Duration) bool { return delay > w.base*2/3+tolerance }

// nextBoost takes the least delay of a round trip's probes. The longer the line has had no queue, the faster the window grows.
func (w *Window) nextBoost(delay time.Duration) float64 {
	switch {
	case w.isStarting() && w.size < maxSize && !w.isFirstQueue(delay):
		return 1
	case delay < w.tolerated()*2/3:
		return min(max(2*w.boost, float64(w.tolerated())/float64(4*w.evidence())), mostBoost)
	}
	return 0
}

// followRoute raises the base if a delay stays though the window has shrunk, and has then sent half as much for a round trip.
// That delay is another's queue or a longer route, and to yield to it would starve the copy.
func (w *Window) followRoute(sentAt, roundTrip time.Duration) {
	lasted := w.late.add(sentAt, roundTrip)
	switch {
	case w.halvedAt != 0:
		if sentAt-w.halvedAt > roundTrip {
			w.base, w.late, w.halvedAt = w.late.quickest, run{}, 0
		}
	case roundTrip-w.base <= w.tolerated()*5/2:
		w.late = run{}
	case lasted <= w.memory()+detourAfter:
	case w.isStarting(): // Other senders have given way, and so kept the first queue short.
		w.boost, w.late = 0, run{}
	default:
		w.halvedAt = sentAt + roundTrip
	}
}
