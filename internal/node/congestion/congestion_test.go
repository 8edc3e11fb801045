package congestion

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	piece = 12 << 10
	step  = 250 * time.Microsecond
	ms    = time.Millisecond
)

// line is a bottleneck with one queue, on virtual time.
type line struct {
	rate   func(now time.Duration) float64
	extra  func(now time.Duration) time.Duration // delays an answer, whatever is sent
	freeAt time.Duration
}

type answer struct {
	sentAt, at time.Duration
	probe      bool
}

type sender struct {
	*Window
	roundTrip, from time.Duration
	inFlight        int
	answers         []answer
}

func (s *sender) step(l *line, now time.Duration) (sent int) {
	for ; len(s.answers) > 0 && s.answers[0].at <= now; s.answers = s.answers[1:] {
		if a := s.answers[0]; a.probe {
			s.Probed(a.sentAt, now)
		} else {
			s.inFlight -= piece
			s.Delivered(piece, now-a.sentAt)
		}
	}
	for ; now >= s.from && s.HasRoom(s.inFlight) && now >= s.SendAt(); sent += piece {
		l.freeAt = max(l.freeAt, now)
		if s.Sending(piece, s.inFlight, now) {
			s.answers = append(s.answers, answer{now, l.freeAt + s.roundTrip + l.extra(now), true})
		}
		l.freeAt += time.Duration(piece / l.rate(now) * float64(time.Second))
		s.answers, s.inFlight = append(s.answers, answer{now, l.freeAt + s.roundTrip + l.extra(now), false}), s.inFlight+piece
	}
	return sent
}

// play returns the share of the line that is used from one time on, and the 99th percentile of the wait in its queue.
func play(l line, from time.Duration, roundTrips ...time.Duration) (used float64, wait time.Duration) {
	var senders []*sender
	for i, roundTrip := range roundTrips {
		senders = append(senders, &sender{Window: New(roundTrip + 10*ms), roundTrip: roundTrip, from: time.Duration(i) * 300 * ms})
	}
	const length = 20 * time.Second
	var waits []time.Duration
	for now := step; now < from+length; now += step {
		sent := 0
		for _, s := range senders {
			sent += s.step(&l, now)
		}
		if now >= from {
			used, waits = used+float64(sent)/l.rate(now)/length.Seconds(), append(waits, max(l.freeAt-now, 0))
		}
	}
	slices.Sort(waits)
	return used, waits[len(waits)*99/100]
}

func always[T any](value T) func(time.Duration) T { return func(time.Duration) T { return value } }

func changesAt[T any](at time.Duration, before, after T) func(time.Duration) T {
	return func(now time.Duration) T {
		if now < at {
			return before
		}
		return after
	}
}

func TestALineIsFilledAndItsQueueIsNot(t *testing.T) {
	for _, rate := range []float64{2e6, 5e6, 25e6, 100e6} {
		for _, roundTrips := range [][]time.Duration{{20 * ms}, {80 * ms}, {160 * ms}, {240 * ms}, {160 * ms, 240 * ms}} {
			used, wait := play(line{rate: always(rate), extra: always(0 * ms)}, 5*time.Second, roundTrips...)
			onePieceEach := time.Duration(float64(len(roundTrips)) * piece / rate * float64(time.Second))
			result := fmt.Sprintf("%.0f MB/s, %v: %.0f%% is used, and others wait %v", rate/1e6, roundTrips, 100*used, wait)
			if t.Log(result); used < 0.8 || wait > 10*ms+onePieceEach {
				t.Fail()
			}
		}
	}
}

func TestManySendersKeepTheQueueUnderARoundTrip(t *testing.T) {
	for _, rate := range []float64{2e6, 5e6, 25e6, 100e6} {
		used, wait := play(line{rate: always(rate), extra: always(0 * ms)}, 5*time.Second, 80*ms, 80*ms, 160*ms, 160*ms)
		if t.Logf("%.0f MB/s: %.0f%% is used, and others wait %v", rate/1e6, 100*used, wait); used < 0.8 || wait > 80*ms {
			t.Fail()
		}
	}
}

func TestTheWindowFollowsAChangingLine(t *testing.T) {
	const change = 5 * time.Second
	for name, l := range map[string]line{
		"wider":    {rate: changesAt(change, 5e6, 25e6), extra: always(0 * ms)},
		"narrower": {rate: changesAt(change, 25e6, 5e6), extra: always(0 * ms)},
		"longer":   {rate: always(25e6), extra: changesAt(change, 0, 100*ms)},
		"shorter":  {rate: always(25e6), extra: changesAt(change, 100*ms, 0)},
	} {
		used, wait := play(l, 3*change, 160*ms)
		if t.Logf("%s: %.0f%% is used, and others wait %v", name, 100*used, wait); used < 0.8 || wait > 20*ms {
			t.Fail()
		}
	}
}

func TestDelaysThatAreNotItsOwnDoNotStarveACopy(t *testing.T) {
	for seed := range uint64(5) {
		// The longer delays are much like a queue, to which a copy does give way.
		for lasting, least := range map[time.Duration]float64{10 * ms: 0.8, 100 * ms: 0.2} {
			random := rand.New(rand.NewPCG(seed, 0))
			var delay, until time.Duration
			busy := func(now time.Duration) time.Duration { // Half the time, answers are up to 30 ms late.
				if now >= until {
					delay, until = time.Duration(max(random.IntN(60)-30, 0))*ms, now+lasting
				}
				return delay
			}
			used, _ := play(line{rate: always(25e6), extra: busy}, 0, 160*ms)
			if t.Logf("seed %d, delays that last %v: %.0f%% is used", seed, lasting, 100*used); used < least {
				t.Fail()
			}
		}
	}
}

func timeToSendTheContract(extra func(time.Duration) time.Duration) (now time.Duration) {
	const contract = 16e6
	l, s := line{rate: always(1e9), extra: extra}, sender{Window: New(160 * ms), roundTrip: 160 * ms}
	for sent := 0; sent < contract; sent += s.step(&l, now) {
		now += step
	}
	return now
}

// busyReceiver answers late for round trips on end: by one to three times its load, which is under so many milliseconds.
func busyReceiver(seed uint64, mostLoad int) func(time.Duration) time.Duration {
	random := rand.New(rand.NewPCG(seed, 0))
	var load, delay, loadUntil, delayUntil time.Duration
	return func(now time.Duration) time.Duration {
		if now >= loadUntil {
			load, loadUntil = time.Duration(random.IntN(mostLoad))*ms, now+400*ms
		}
		if now >= delayUntil {
			delay, delayUntil = time.Duration(float64(load)*(1+2*random.Float64())), now+10*ms
		}
		return delay
	}
}

// A node that has just started is busy.
func TestABusyReceiverIsNotTakenForAFullLine(t *testing.T) {
	idle := timeToSendTheContract(always(0 * ms))
	for seed := range uint64(200) {
		if took := timeToSendTheContract(busyReceiver(seed, 12)); took > 2*idle {
			t.Errorf("seed %d: the copy took %v, and %v to an idle receiver", seed, took, idle)
		}
	}
}

// Promise 2, on a line with no limit. The receiver has one core, and answers three times as late as that of TestABusyReceiverIsNotTakenForAFullLine.
func TestAReceiverOnOneCoreIsNotTakenForAFullLine(t *testing.T) {
	for seed := range uint64(200) {
		if took := timeToSendTheContract(busyReceiver(seed, 36)); took > 3*time.Second {
			t.Errorf("seed %d: the contract's copy alone took %v", seed, took)
		}
	}
}
