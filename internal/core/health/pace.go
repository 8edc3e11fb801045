package health

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Time limits tell a failed site from a working one only while the working ones keep them. When all are short of CPU, each misses
// the others' answers, and to drop, retire or replace one only gives the rest more to do.
//
// So the law: nobody is blamed for being about as slow as the best of those that the judge hears.
// Every limit is stretched until that one keeps it. One steady site is enough to leave the limits as they are.

const (
	// maxStretch bounds how long a real death can go unnoticed among slow sites.
	maxStretch = 16
	// leastGaps is how many gaps make a habit. Fewer are outages.
	leastGaps = 3
	// mostLost is in silences. A habit that has lasted outlasts a lull of twice that.
	mostLost = 4
)

// Stretch is the factor, from 1 to maxStretch, by which time limits are lengthened. Zero counts as 1.
type Stretch float64

// Of lengthens a limit.
func (s Stretch) Of(limit time.Duration) time.Duration {
	if s <= 1 {
		return limit
	}
	return time.Duration(float64(limit) * float64(s))
}

// Pace follows the gaps between the answers of a site or a node, whoever causes them.
type Pace struct {
	silence  time.Duration
	answered mesh.Moment

	lost    time.Duration // in gaps, less half of the time between them
	gaps    [8]time.Duration
	count   int // of gaps, since nothing was last lost
	stretch Stretch
}

// NewPace is for one that should answer many times in each silence.
func NewPace(silence time.Duration) Pace { return Pace{silence: silence} }

// Answered records an answer. The times must not go back.
func (p *Pace) Answered(now mesh.Instant) {
	gap, overdue := now.Since(p.answered), p.silence/overdueShare
	isFirst := p.answered.IsZero()
	p.answered = mesh.At(now)
	switch {
	case isFirst:
	case gap >= overdue:
		p.gaps[p.count%len(p.gaps)] = gap
		p.lost, p.count = min(p.lost+min(gap, p.silence), mostLost*p.silence), p.count+1
		if p.count >= leastGaps && (p.stretch > 0 || p.lost >= p.silence) {
			gaps := p.gaps
			slices.Sort(gaps[:])
			p.stretch = min(2*Stretch(gaps[len(gaps)-leastGaps])/Stretch(overdue), maxStretch)
		}
	case p.lost > gap/2:
		p.lost -= gap / 2
	case p.count > 0:
		*p = Pace{silence: p.silence, answered: p.answered}
	}
}

// Skip says that no answer is expected for now. The next one ends no gap.
func (p *Pace) Skip() { p.answered = mesh.Moment{} }

// Stretch is what the limits need, if this one's usual gaps are to take half of the shortest. It is 1 unless gaps take a third of the time.
// One that has fallen silent keeps the pace that it had.
func (p *Pace) Stretch() Stretch { return max(p.stretch, 1) }

// hush is the time since anybody last answered. A judge that keeps its own time and hears nobody has lost its links.
// That says nothing of the others' pace, and must not make it slow to notice a death once the links are back.
type hush struct {
	began   mesh.Moment
	stalled time.Duration // the part in which the judge itself did not run
}

// end takes an answer, and reports whether the judge has been cut off until now.
func (h *hush) end(now mesh.Instant, silence time.Duration) (wasCutOff bool) {
	lasted := now.Since(h.began)
	wasCutOff = lasted >= 2*silence/overdueShare && h.stalled < lasted/2
	*h = hush{began: mesh.At(now)}
	return wasCutOff
}
