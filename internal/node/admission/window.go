package admission

import (
	"math"
	"slices"
	"time"
)

const (
	// interval is how often windows are resized.
	interval = 100 * time.Millisecond
	// A window holds as many edits as are acknowledged in its depth, which lies between these. The least is the longest round trip.
	mostDepth  = time.Second
	leastDepth = 250 * time.Millisecond
	// share is how much of all three sites' work each window holds besides. Every site works through the others' edits too, so without it
	// the site with the shortest round trip would take everything. With it they come to like rates, with no message between them.
	share = 40 * time.Millisecond
	// burst is what a window takes at once though it has seen no such rate, unless even the quickest edits are late. It is a second of Peak.
	burst = 2048
	late  = 2 * time.Second
	// rateMemory is about how long a rate is measured over.
	rateMemory = time.Second
	// A window's depth changes by depthStep in an interval. It falls only while keptWork of the best rate is still done.
	depthStep = 1.1
	keptWork  = 0.95
)

// window bounds the edits that have passed a gate and have no answer yet. Each answer admits the next edit, so a full window
// admits edits exactly as fast as they are done, whatever each costs. By Little's law, its size only decides how long they wait.
type window struct {
	*kind
	size        int
	open, extra int     // places that are taken: within the size, and by light writers beyond it
	weights     float64 // of those who have the former
	heaviest    float32 // of those who queue here or at the gate before. It is newer, and weights grow as an overload begins.
	depth       time.Duration

	latest        usage
	uncounted     time.Duration // since the rates were updated
	ownRate, rate float64       // edits a second, lately: this site's, and those of all sites
	bestRate      float64       // since the depth began to fall
	opening       opening
	// quickest has the time of the quickest edit in each of the last intervals that had any.
	quickest [5]time.Duration
	beyond   time.Duration // the standing time at the next gate, for which this one is not to blame
}

// usage is what has happened in an interval.
type usage struct {
	acknowledged, done int // this site's edits, and those of all sites
	timed              bool
	quickest, slowest  time.Duration
	full               bool // an edit found no room
}

// opening is what a window has done since edits began to queue for it. The smoothed rate still counts the idle time before that.
type opening struct {
	acknowledged int
	lasted       time.Duration // since the first of those was admitted
}

// place is a ticket's in one window.
type place struct {
	held, extra bool
	weight      float32
	since       time.Time
	took        time.Duration // before that
}

func newWindow(k *kind) window { return window{kind: k, size: burst, depth: mostDepth} }

// take gives an edit a place, if there is one. A writer who is far lighter than those who fill the window need not wait for them.
func (w *window) take(p *place, weight float32) bool {
	p.weight = weight
	if w.open+w.extra < w.size {
		w.enter(p)
		return true
	}
	w.latest.full = true
	// The more such places are taken, the lighter it must be. So the last are kept for the very lightest.
	lighter := 2 + lightest*math.Sqrt(float64(w.extra)/lightPlaces)
	if w.extra >= lightPlaces || lighter*float64(weight) >= max(w.weights/float64(max(1, w.open)), float64(w.heaviest)) {
		return false
	}
	p.held, p.extra = true, true
	w.extra++
	return true
}

// There are so many of those places, and a writer must be about so many times lighter for the last.
const lightPlaces, lightest = burst, 32

func (w *window) enter(p *place) {
	p.held, p.extra = true, false
	w.open++
	w.weights += float64(p.weight)
}

func (w *window) release(p *place, now time.Time) {
	if !p.held {
		return
	}
	p.held, p.took = false, p.took+now.Sub(p.since)
	if p.extra {
		w.extra--
	} else {
		w.open--
		w.weights -= float64(p.weight)
	}
}

// setAside frees no place in a window that has narrowed. All the excess would get in meanwhile, and then be logged at once.
func (w *window) setAside(p *place, aside bool, now time.Time) {
	if aside && !w.isNarrowed() {
		w.release(p, now)
	} else if !aside && !p.held {
		w.enter(p)
		p.since = now
	}
}

// answered times an edit that was applied, and one that was given up after it had kept its place for long.
func (w *window) answered(p *place, applied bool, now time.Time) {
	w.release(p, now)
	u := &w.latest
	if applied {
		u.acknowledged, u.slowest = u.acknowledged+1, max(u.slowest, p.took)
	}
	if (applied || p.took >= late) && (!u.timed || p.took < u.quickest) {
		u.timed, u.quickest = true, p.took
	}
}

// standing is the time that even the quickest edits have lately taken. One stall does not raise it.
func (w *window) standing() time.Duration { return slices.Min(w.quickest[:]) }

// resize ends an interval.
func (w *window) resize(elapsed time.Duration, shedding bool) {
	u := w.latest
	w.latest, u.done = usage{}, max(u.done, u.acknowledged)
	if !shedding {
		w.depth = mostDepth
	}
	shown := w.opening.rate(u, elapsed)
	// Work comes in lumps, so the time between them counts. A long stall says little of how much it can carry.
	if w.uncounted = min(w.uncounted+elapsed, rateMemory); u.done > 0 {
		elapsed, w.uncounted = w.uncounted, 0
		if u.timed {
			copy(w.quickest[1:], w.quickest[:])
			w.quickest[0] = u.quickest
		}
		w.ownRate, w.rate = smoothed(w.ownRate, u.acknowledged, elapsed), smoothed(w.rate, u.done, elapsed)
		w.adjustDepth(shedding && u.full && u.acknowledged > 0)
	}
	w.ownRate = max(w.ownRate, shown)
	w.size = min(w.narrowest+int(w.ownRate*w.depth.Seconds()+w.rate*share.Seconds()), w.widest)
	if !w.isNarrowed() {
		w.size = max(w.size, burst)
	}
}

// rate takes in an interval. It is zero once the smoothed rate has had time to follow.
func (o *opening) rate(u usage, elapsed time.Duration) float64 {
	if !u.full {
		*o = opening{}
		return 0
	}
	o.acknowledged, o.lasted = o.acknowledged+u.acknowledged, max(o.lasted, u.slowest)+elapsed
	if o.lasted > rateMemory {
		return 0
	}
	return float64(o.acknowledged) / o.lasted.Seconds()
}

func (w *window) isStalled() bool { return w.uncounted == rateMemory }

func (w *window) isNarrowed() bool {
	return w.depth < mostDepth || w.standing() >= late && w.beyond < late/2
}

// adjustDepth finds out by trial how much of the wait is the edits' own doing. A node may also be collecting garbage, have a slow disk,
// or share its cores. A narrower window does not shorten such a wait, and only lowers the rate.
func (w *window) adjustDepth(mayNarrow bool) {
	if w.depth == mostDepth || w.rate > w.bestRate {
		w.bestRate = w.rate
	}
	if w.rate < keptWork*w.bestRate {
		w.depth = min(mostDepth, time.Duration(float64(w.depth)*depthStep))
	} else if mayNarrow {
		w.depth = max(leastDepth, time.Duration(float64(w.depth)/depthStep))
	}
}

// smoothed updates a rate with the count of one more interval.
func smoothed(rate float64, count int, elapsed time.Duration) float64 {
	kept := math.Exp(-elapsed.Seconds() / rateMemory.Seconds())
	return kept*rate + (1-kept)*float64(count)/elapsed.Seconds()
}
