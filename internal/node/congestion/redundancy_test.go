package congestion

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// repeat sends a message every 5 ms on a line that has room for so many times as much, and that loses some.
// It returns the copies that each message has had from ten seconds on, and the 99th percentile of the wait in the line's queue.
func repeat(random *rand.Rand, room func(now time.Duration) float64, roundTrip time.Duration, loss float64) (copies float64, wait time.Duration) {
	const every, settled, length = 5 * ms, 10 * time.Second, 40 * time.Second
	var r Redundancy
	var answers []answer
	var freeAt time.Duration
	var waits []time.Duration
	for now := every; now < length; now += every {
		r.Measured(roundTrip, every)
		answers = slices.DeleteFunc(answers, func(a answer) bool {
			if a.at <= now {
				r.Answered(a.sentAt, a.at)
			}
			return a.at <= now
		})
		sent := 1.0
		for r.Sending(); sent <= MostCopies && r.TakeCopy(); {
			sent++
		}
		if freeAt = max(freeAt, now); now >= settled {
			copies, waits = copies+sent-1, append(waits, freeAt-now)
		}
		freeAt += time.Duration(sent * float64(every) / room(now))
		late := time.Duration(random.ExpFloat64() * float64(5*ms)) // a busy processor
		if random.Float64() < loss {
			late += roundTrip + 200*ms
		}
		answers = append(answers, answer{sentAt: now, at: freeAt + roundTrip + late})
	}
	slices.Sort(waits)
	return copies / float64(len(waits)), waits[len(waits)*99/100]
}

func TestCopiesTakeOnlyWhatALineHasToSpare(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		room, roundTrip, loss := 1.3+4*random.Float64(), time.Duration(80+random.IntN(160))*ms, 0.05*random.Float64()
		copies, wait := repeat(random, func(time.Duration) float64 { return room }, roundTrip, loss)
		enough := min(room-1, MostCopies) / 2
		if room > 1.1+MostCopies {
			enough = 0.99 * MostCopies
		}
		if copies < enough || wait > 150*ms {
			t.Errorf("seed %d: with room for %.1f times the messages, a round trip of %v and %.1f%% lost: %.2f copies, and a queue of %v",
				seed, room, roundTrip, 100*loss, copies, wait)
		}
	}
}

func TestCopiesComeBackWhenALineWidens(t *testing.T) {
	room := func(now time.Duration) float64 {
		if now < 4*time.Second {
			return 1.2
		}
		return 10
	}
	if copies, _ := repeat(rand.New(rand.NewPCG(1, 0)), room, 240*ms, 0.03); copies < 0.95*MostCopies {
		t.Errorf("%.2f copies", copies)
	}
}

// A route that begins to lose packets has often just been changed.
func TestALongerRouteIsNoQueue(t *testing.T) {
	const before, after = 80 * ms, 115 * ms
	var r Redundancy
	r.Measured(before, ms)
	for now := time.Second; now < 10*time.Second; now += 5 * ms {
		r.Answered(now-after, now)
	}
	r.Sending()
	for i := range MostCopies {
		if !r.TakeCopy() {
			t.Errorf("copy %d is still withheld: %+v", i, r)
		}
	}
}
