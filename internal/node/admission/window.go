package admission

import "time"

const (
	// interval is how often windows are resized.
	interval = 100 * time.Millisecond
	// share is how much work a site aims to keep waiting behind a gate that is full. All three together keep three times that.
	share = 40 * time.Millisecond
	// tolerated is the standing wait from which a window that nobody queues for is narrowed.
	tolerated = 150 * time.Millisecond
	// response is the time in which a window corrects a small error. It is longer than a round trip, after which the effect shows.
	response = 400 * time.Millisecond
)

// window bounds the edits that have passed a gate and have no answer yet. Each answer admits the next edit, so a full window
// admits edits exactly as fast as they are done, whatever each costs. Its size only decides how long they wait.
//
// The size is set as in FAST TCP. By Little's law, this site has rate × wait edits waiting, and it steers that number
// towards its share. Sites that meet the same wait so come to equal rates, with no message between them.
type window struct {
	*kind
	size float64
	open int

	latest, before usage
	standing       time.Duration // the lesser mean of two intervals, so that one stall counts for nothing
}

// usage is what has happened in an interval.
type usage struct {
	peak, left int  // of this site's edits: the most that were open, and those that were answered
	full       bool // one found no room

	reports, done int           // done counts every site's edits
	waits         time.Duration // summed over both of those
	unseen        time.Duration // a further wait, which no report has
}

func (u *usage) meanWait() time.Duration {
	return u.unseen + u.waits/time.Duration(max(1, u.reports+u.done))
}

// take counts one more edit as open, if there is room. Light edits may overfill the window, so that they seldom queue at all.
func (w *window) take(light bool) bool {
	full := w.open >= int(w.size)
	w.latest.full = w.latest.full || full
	if full && (!light || w.open >= int(2*(w.size+w.narrowest))) {
		return false
	}
	w.open++
	w.latest.peak = max(w.latest.peak, w.open)
	return true
}

func (w *window) leave() {
	w.open--
	w.latest.left++
}

func (w *window) waited(wait time.Duration, edits int) {
	w.latest.reports++
	w.latest.done += edits
	w.latest.waits += wait * time.Duration(1+edits)
}

// resize ends an interval.
func (w *window) resize(shedding bool) {
	u, before := w.latest, w.before
	if u.reports == 0 && u.left == 0 && w.open > 0 {
		return // It has stalled, which says nothing of how much it can carry.
	}
	w.latest, w.before, w.standing = usage{peak: w.open}, u, min(u.meanWait(), before.meanWait())

	inUse := min(w.size, float64(u.peak))
	worse := max(u.meanWait(), before.meanWait())
	idle, mayOpen := worse < share/4, !u.full && !shedding
	switch {
	case mayOpen && idle:
		w.size = max(w.widest, 2*inUse)
	case mayOpen && worse < tolerated:
		w.size = max(w.widest, w.size)
	case !u.full && w.standing < tolerated: // It has neither held anything back nor let in too much.
	case idle && !shedding:
		w.size = max(w.size, 2*inUse)
	case idle:
		w.size = max(w.size, 1.2*inUse)
	default:
		// The figures of one interval would make the sites take turns, each with a burst.
		left, done, wait := float64(u.left+before.left)/2, float64(u.done+before.done)/2, (w.standing+worse)/2
		excess := left*wait.Seconds() - done*share.Seconds()
		w.size = inUse - excess/(response+wait).Seconds()
	}
	w.size = max(w.size, w.narrowest)
}

// atRest reports whether a new window would do as this one does.
func (w *window) atRest() bool { return w.size >= w.widest && w.before.waits == 0 }
