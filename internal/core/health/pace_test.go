package health

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

const standardSilence = 1200 * time.Millisecond

// answerEvery has sites 1 and 2 answer at their own intervals, or not at all for one of zero. It reports whether site 2 was ever missed.
// The judge is short of CPU too.
func answerEvery(d *Detector, lasting, one, two time.Duration) (missed bool) {
	for elapsed := time.Duration(0); elapsed < lasting; elapsed += 100 * time.Millisecond {
		d.Stalled(60 * time.Millisecond)
		d.SetTime(d.now.Add(100 * time.Millisecond))
		for site, every := range []time.Duration{1: one, 2: two} {
			if every > 0 && elapsed%every == 0 {
				d.Answered(mesh.Site(site), Answer{SentAt: d.now, Works: true})
			}
		}
		missed = missed || !d.Working().Has(2)
	}
	return missed
}

func TestASiteIsMissedOnlyIfItIsMuchSlowerThanTheOther(t *testing.T) {
	const prompt, slow = 100 * time.Millisecond, 1500 * time.Millisecond
	for _, c := range []struct {
		name     string
		one, two time.Duration
		missed   bool
	}{
		{"both are slow", slow, slow, false},
		{"it is a little slower", time.Second, slow, false},
		{"it alone is slow", prompt, slow, true},
		{"it is dead beside a slow one", slow, 0, true},
	} {
		d := New(standardSilence)
		answerEvery(d, 30*time.Second, c.one, slow)
		if got := answerEvery(d, 30*time.Second, c.one, c.two); got != c.missed {
			t.Errorf("%s: missed is %v", c.name, got)
		}
	}
}

func TestOnlyAHabitStretchesTheLimits(t *testing.T) {
	const prompt = 100 * time.Millisecond
	d := New(standardSilence)
	for range leastGaps - 1 {
		answerEvery(d, time.Second, prompt, prompt)
		answerEvery(d, time.Minute, 0, 0)
	}
	if answerEvery(d, 10*time.Second, prompt, prompt); d.Stretched(time.Second) != time.Second {
		t.Errorf("two outages stretch a second to %v", d.Stretched(time.Second))
	}
	if answerEvery(d, time.Minute, 10*time.Second, 10*time.Second); d.Stretched(time.Second) != maxStretch*time.Second {
		t.Errorf("long gaps stretch a second to %v", d.Stretched(time.Second))
	}
	if answerEvery(d, 10*time.Second, prompt, 0); d.Stretched(time.Second) != time.Second || d.Heard().Has(2) {
		t.Errorf("beside a steady site a second is still %v", d.Stretched(time.Second))
	}
}

func TestAJudgeWhoseOwnLinksComeAndGoNoticesADeathInTime(t *testing.T) {
	d := New(standardSilence)
	run := func(lasting time.Duration, answering ...mesh.Site) {
		for end := d.now.Add(lasting); d.now < end; {
			d.SetTime(d.now.Add(100 * time.Millisecond))
			for _, site := range answering {
				d.Answered(site, Answer{SentAt: d.now, Works: true})
			}
		}
	}
	for range 10 {
		run(2 * time.Second)
		run(time.Second, 1, 2)
	}
	if run(standardSilence, 1); d.Heard().Has(2) {
		t.Errorf("a silence of %v is not enough, but only one of %v", standardSilence, d.Stretched(standardSilence))
	}
}
