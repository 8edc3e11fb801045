package congestion

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"
)

var seeds = flag.Uint64("seeds", 60, "how many wandering lines to draw")

// wandering is a delay of up to so much, which is drawn anew so often. It jumps to each new value, or glides there.
func wandering(seed uint64, most, every time.Duration, glides bool) func(time.Duration) time.Duration {
	draw := func(i time.Duration) time.Duration {
		return time.Duration(rand.NewPCG(seed, uint64(i)).Uint64() % uint64(most+1))
	}
	return func(now time.Duration) time.Duration {
		now += time.Duration(seed % uint64(every))
		from := draw(now / every)
		if !glides {
			return from
		}
		return from + (draw(now/every+1)-from)*(now%every)/every
	}
}

func bothWays(random *rand.Rand, most, every time.Duration, glides bool) func(time.Duration) time.Duration {
	out, back := wandering(random.Uint64(), most, every, glides), wandering(random.Uint64(), most, every, glides)
	return func(now time.Duration) time.Duration { return out(now) + back(now) }
}

// The law: however a delay wanders, copies use most of the line, and their queue is hardly longer than the wander itself.
// One line in fifty may miss that by some way: a delay that moves slowly takes ten seconds or more to tell from other senders' queues.
func TestAWanderingDelayNeitherSlowsCopiesNorHidesTheirQueue(t *testing.T) {
	var allUsed float64
	var misses uint64
	for seed := range *seeds {
		random := rand.New(rand.NewPCG(seed, 0))
		between := func(least, most int) time.Duration { return time.Duration(least+random.IntN(most-least+1)) * ms }
		rate, wander, every, glides := 2e6*float64(1+random.IntN(12)), between(30, 80), between(10, 500), random.IntN(2) == 0
		roundTrips := make([]time.Duration, 1+random.IntN(4))
		for i := range roundTrips {
			roundTrips[i] = between(80, 240)
		}
		used, wait := play(line{rate: always(rate), extra: bothWays(random, wander/2, every, glides)}, 5*time.Second, roundTrips...)
		onePieceEach := time.Duration(float64(len(roundTrips)) * piece / rate * float64(time.Second))
		if allUsed += used; used >= 0.5 && wait <= wander+30*ms+onePieceEach {
			continue
		}
		misses++
		t.Logf("seed %d, %.0f MB/s, %v, a wander of %v every %v: %.0f%% is used, and others wait %v", seed, rate/1e6, roundTrips, wander, every, 100*used, wait)
		if used < 0.2 || wait > 2*wander+100*ms {
			t.Fail()
		}
	}
	mean := allUsed / float64(*seeds)
	if t.Logf("%.0f%% of the lines is used, and %d miss the law", 100*mean, misses); mean < 0.9 || misses > *seeds/50 {
		t.Fail()
	}
}

func TestTheWindowFollowsALineThatChangesWhileItsDelayWanders(t *testing.T) {
	const change, wander = 5 * time.Second, 60 * ms
	for seed := range uint64(5) {
		for _, rates := range [][2]float64{{5e6, 10e6}, {25e6, 5e6}} {
			l := line{rate: changesAt(change, rates[0], rates[1]), extra: bothWays(rand.New(rand.NewPCG(seed, 0)), wander/2, 100*ms, false)}
			if used, wait := play(l, 3*change, 160*ms); used < 0.8 || wait > wander+30*ms {
				t.Errorf("seed %d, from %v to %v: %.0f%% is used, and others wait %v", seed, rates[0], rates[1], 100*used, wait)
			}
		}
	}
}

// Senders that took each other's queue for the line's own delay would raise it without end.
func TestTheQueueOfALongCopyDoesNotCreepUp(t *testing.T) {
	for _, wander := range []time.Duration{0, 60 * ms} {
		l := line{rate: always(5e6), extra: bothWays(rand.New(rand.NewPCG(1, 0)), wander/2, 100*ms, false)}
		if used, wait := play(l, 5*time.Minute, 80*ms, 160*ms, 240*ms); used < 0.9 || wait > wander+30*ms {
			t.Errorf("with a wander of %v: %.0f%% is used, and others wait %v", wander, 100*used, wait)
		}
	}
}

func TestAPauseCostsACopyNothing(t *testing.T) {
	l, s := line{rate: always(25e6), extra: always(0 * ms)}, sender{Window: New(160 * ms), roundTrip: 160 * ms}
	sent := 0
	for now := step; now < 11*time.Second; now += step {
		if now == 5*time.Second {
			s.from, sent = 10*time.Second, 0
		}
		sent += s.step(&l, now)
	}
	if sent < 22e6 {
		t.Errorf("%d bytes left in the second after the pause", sent)
	}
}

// A probe's connection may break, or answer long after another has taken its place.
func TestLostAndStrayProbesDoNoHarm(t *testing.T) {
	w := New(160 * ms)
	for now := ms; now < time.Minute; now += 20 * ms {
		w.Sending(piece, 0, now)
	}
	size := w.size
	if w.Probed(ms, time.Minute); w.size != size || len(w.rates.unanswered) > mostUnanswered+1 {
		t.Errorf("the size went from %.0f to %.0f, and %d probes are remembered", size, w.size, len(w.rates.unanswered))
	}
}
