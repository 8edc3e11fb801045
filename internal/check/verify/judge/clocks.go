package judge

import (
	"math"
	"sort"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// A moment is a time on one recorder's clock.
type moment struct {
	recorder int
	at       record.Time
}

func (m moment) add(d record.Time) moment { return moment{m.recorder, m.at + d} }

const never = record.Time(math.MaxInt64 / 4)

// clocks orders moments on different machines without trusting any wall clock: a word is sent before it is seen.
// What happened at time x for recorder a had happened by x + lead[a][b] for recorder b.
type clocks struct {
	lead  [record.MaxRecorders][record.MaxRecorders]record.Time
	drift record.Time
}

// reset forgets all that is known. Over the given span, clocks may drift apart by 500 parts in a million.
func (c *clocks) reset(span record.Time) {
	c.drift = time.Millisecond + span/2000
	for a := range c.lead {
		for b := range c.lead[a] {
			if a != b {
				c.lead[a][b] = never
			}
		}
	}
}

func (c *clocks) learn(cause, effect moment) {
	if cause.recorder != effect.recorder {
		lead := &c.lead[cause.recorder][effect.recorder]
		*lead = min(*lead, effect.at-cause.at+c.drift)
	}
}

// before says that a certainly came before b.
func (c *clocks) before(a, b moment) bool { return a.at+c.lead[a.recorder][b.recorder] < b.at }

// shown estimates a moment on recorder 0's clock. It is for display, and proves nothing.
func (c *clocks) shown(m moment) record.Time {
	there, back := c.lead[m.recorder][0], c.lead[0][m.recorder]
	if there == never || back == never {
		return m.at
	}
	return m.at + (there-back)/2
}

// A duty is an edit that certain reads must include from a given time on.
type duty struct {
	since record.Time
	edit  *edit
}

// duties are kept by the recorder whose clock timed them.
type duties [record.MaxRecorders][]duty

func (ds *duties) add(since moment, e *edit) {
	ds[since.recorder] = append(ds[since.recorder], duty{since.at, e})
}

func (ds *duties) sort() {
	for _, list := range ds {
		sort.Slice(list, func(i, j int) bool { return list[i].since < list[j].since })
	}
}

// unmet returns a duty from before the cutoff that the view fails. It tries each recorder's latest n, since
// a text that lags lacks the latest edits first; the final text is held to them all.
func (ds *duties) unmet(v *view, cutoff moment, n int) (duty, bool) {
	for recorder, list := range ds {
		end := sort.Search(len(list), func(i int) bool { return !v.clocks.before(moment{recorder, list[i].since}, cutoff) })
		for _, d := range list[max(0, end-n):end] {
			if v.lacks(d.edit) {
				return d, true
			}
		}
	}
	return duty{}, false
}
