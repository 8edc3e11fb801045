// Package congestion decides how fast one node may copy data to another without delaying whatever else uses the line.
//
// TCP speeds up until a queue on the way overflows, and every edit then waits in that queue. A Window stops as soon as
// the queue begins, which it learns from small probes that come back late. So about one round trip's bytes are in flight,
// whatever the line's rate and however many senders share it. journal/decisions/paced-copies.md has the options and their figures.
package congestion

import "time"

const (
	// tolerance is how late a probe may be before the line counts as full.
	tolerance = 3 * time.Millisecond
	// firstRate, in bytes a second, is about what TCP lets a long link's new connections send in their first round trip.
	firstRate = 3 << 20
	minSize   = 24 << 10
	maxSize   = 32 << 20
	// longestRoundTrip is that of the longest link. A first estimate beyond it was probably held up.
	longestRoundTrip = 240 * time.Millisecond
	// afterCut is the share of a full line that is used just after it was found full.
	afterCut = 0.9
	// maxCuts in a row leave a quarter of the window.
	maxCuts = 3
	// probesInFlight fit in the first window of a new TCP connection.
	probesInFlight = 8
	// leastEvidence is for short links, where a round trip's lateness may only be a busy processor's.
	leastEvidence = 50 * time.Millisecond
	// noiseProbes is about how many probes a passing delay is remembered for.
	noiseProbes = 8 * probesInFlight
	// noiseSpread is the factor by which the delays of a busy processor commonly differ from each other.
	noiseSpread = 3
	// timerSlack is how much lost time the pacing makes up for.
	timerSlack = 2 * time.Millisecond
)

// Window is how many bytes may be in flight on one link, and spreads them over the round trip.
// It has no clock: each time is a reading of the caller's.
type Window struct {
	estimate
	base  time.Duration // the round trip with no queue of our making
	noise time.Duration // how late probes have lately been with no such queue

	lastRoundTrip time.Duration
	jitter        time.Duration // the most that it has lately fallen from one probe to the next

	sendAt, probeAt time.Duration

	late      bool          // the last probe was
	lateSince time.Duration // all the probes sent from then on have been
	leastLate time.Duration // the shortest of their round trips

	cuts  int           // since a probe was last in time
	cutAt time.Duration // the first of those
	grew  bool          // the delay had built up from next to none by then, as a queue does
	uncut estimate      // from before it
}

type estimate struct {
	size float64
	full float64 // the size at which the line was last found full, or 0
}

// New takes an estimate of the round trip.
func New(roundTrip time.Duration) *Window {
	return &Window{estimate: estimate{size: firstSize(roundTrip)}, base: roundTrip}
}

func firstSize(roundTrip time.Duration) float64 {
	return max(firstRate*min(roundTrip, longestRoundTrip).Seconds(), minSize)
}

// Measured takes in a round trip that was timed in any other way.
func (w *Window) Measured(roundTrip time.Duration) { w.base = min(w.base, roundTrip) }

// HasRoom reports whether more may be sent beside so many bytes.
func (w *Window) HasRoom(inFlight int) bool { return float64(inFlight) < w.size }

// SendAt is the earliest time for the next piece.
func (w *Window) SendAt() time.Duration { return w.sendAt }

// Sending counts a piece that is about to leave, and reports whether a probe should go ahead of it.
func (w *Window) Sending(bytes int, now time.Duration) (probe bool) {
	w.sendAt = max(w.sendAt, now-timerSlack) + time.Duration(float64(w.base)*float64(bytes)/w.size)
	if now < w.probeAt {
		return false
	}
	w.probeAt = now + w.evidence()/probesInFlight
	return true
}

func (w *Window) evidence() time.Duration { return max(w.base, leastEvidence) }

// Delivered counts a piece that was answered after so long. Call it only while more are waiting, since a window that is not filled proves nothing.
func (w *Window) Delivered(bytes int, took time.Duration) {
	// A piece that took several round trips has waited where probes do not, as on a line that is shared out by connection.
	if !w.late && took <= 3*w.evidence() {
		w.size = min(w.size+float64(bytes)*w.growth(), maxSize)
	}
}

// IsWide reports whether the window has grown, with no queue, beyond that of a new link.
func (w *Window) IsWide() bool { return w.size > 2*firstSize(w.base) }

// Restart is for a line that was so full that the probes could not tell of it.
func (w *Window) Restart() { *w = Window{estimate: estimate{size: minSize}, base: w.base} }

// growth is the share by which the window grows in a round trip. News of a queue takes that long, so near the size
// that last filled the line it adds only what would be tolerated. The further it is from that size, the faster it goes.
func (w *Window) growth() float64 {
	if w.full == 0 {
		return 1
	}
	below, beyond := afterCut*w.full/w.size-1, afterCut*w.size/w.full-1
	return min(max(float64(w.tolerated())/float64(w.base+tolerance), below/2, beyond*2), 1)
}

// Probed takes in the answer to a probe.
func (w *Window) Probed(sentAt, now time.Duration) {
	roundTrip := now - sentAt
	w.base, w.noise = min(w.base, roundTrip), w.noise-w.noise/noiseProbes
	w.jitter, w.lastRoundTrip = max(w.jitter-w.jitter/noiseProbes, w.lastRoundTrip-roundTrip), roundTrip
	if roundTrip <= w.base+w.tolerated() {
		w.inTime(sentAt)
		return
	}
	if !w.late || sentAt <= w.lateSince {
		w.late, w.lateSince, w.leastLate = true, max(w.lateSince, sentAt), roundTrip
	}
	w.leastLate = min(w.leastLate, roundTrip)
	switch {
	case sentAt-w.lateSince < w.evidence(): // A queue lasts, and other delays pass.
	case w.isTooLittleForAFirstQueue(roundTrip - w.base):
		w.noise, w.late = roundTrip-w.base, false
	default:
		w.cut(roundTrip, now)
		w.lateSince = now + roundTrip - w.base // The queue needs so long to empty.
	}
}

// tolerated is how late a probe may be. Until its first cut the window only grows, and so would a queue of its making.
// A delay that falls has another cause, such as the busy processor of a node that has just started.
func (w *Window) tolerated() time.Duration {
	if w.full == 0 {
		return max(tolerance, w.noise, min(noiseSpread*w.jitter, w.mostNoise()))
	}
	return max(tolerance, w.noise)
}

// isTooLittleForAFirstQueue judges a delay that has lasted. A window that doubles beyond what the line carries makes a queue that is long, or has grown fast.
// Beside a busy processor, whose delays rise as fast as they fall, only its length tells.
func (w *Window) isTooLittleForAFirstQueue(delay time.Duration) bool {
	return w.full == 0 && delay < w.mostNoise() && (w.jitter > tolerance || delay < noiseSpread*(w.leastLate-w.base))
}

// mostNoise is the queue of a window that has doubled once beyond what the line carries.
func (w *Window) mostNoise() time.Duration { return w.evidence() }

// inTime ends a run of late probes. If that passed before a cut could have helped, it was noise, or else a queue that another sender has emptied.
func (w *Window) inTime(sentAt time.Duration) {
	needless := w.cuts == 1 && sentAt < w.cutAt && !w.grew
	if needless {
		w.estimate = w.uncut
	}
	if needless || w.late && w.cuts == 0 {
		w.noise = max(w.noise, (w.leastLate-w.base)*3/4)
	}
	w.late, w.cuts = false, 0
}

func (w *Window) cut(roundTrip, now time.Duration) {
	w.cuts++
	switch {
	case w.cuts == 1: // Take off the bytes that are waiting in the queue, and some more.
		w.uncut, w.cutAt = w.estimate, now
		w.grew = roundTrip > w.leastLate && w.leastLate-w.base < 2*max(tolerance, w.noise)
		w.full = max(w.size*float64(w.base+tolerance)/float64(roundTrip), minSize)
		w.size = w.full * afterCut
	case w.cuts <= maxCuts:
		w.size = max(w.size/2, minSize)
	default: // Sending less has not helped, so the delay is another's queue or a longer route. To yield to it would starve the copy.
		w.base, w.size, w.late, w.cuts = w.leastLate, w.full, false, 0
	}
}
