package rpc

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/wire"
)

// leasedCall has a handler watch its lease for longer than any call lasts. It returns how long that held there, and how long the sender thinks it may have.
func leasedCall(t *testing.T, delay func() time.Duration, givenUpAfter time.Duration) (held, granted time.Duration) {
	began := time.Now()
	first := began.Add(700 * time.Millisecond)
	var sender, host *Exchange
	var mu sync.Mutex
	sender = New(t.Context(), func(_ string, m []byte) { time.AfterFunc(delay(), func() { host.Receive("sender", m) }) }, nil)
	host = New(t.Context(), func(_ string, m []byte) { time.AfterFunc(delay(), func() { sender.Receive("host", m) }) },
		func(ctx context.Context, _ *wire.Reader, _ *wire.Writer) error {
			for lease := host.LeaseOf(ctx, first); time.Since(began) < 3*Within; time.Sleep(10 * time.Millisecond) {
				if holds, _ := lease.Holds(); holds {
					mu.Lock()
					held = time.Since(began)
					mu.Unlock()
				}
			}
			return nil
		})
	time.AfterFunc(givenUpAfter, func() { sender.Abandon("host") })
	until := first
	_, _ = sender.CallWith(t.Context(), "host", Options{LeasedUntil: &until}, func(*wire.Writer) {})
	granted = until.Sub(began)
	time.Sleep(time.Minute)
	mu.Lock()
	defer mu.Unlock()
	return held, granted
}

func TestALeaseNeverHoldsForLongerThanItsSenderThinks(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			random := rand.New(rand.NewPCG(seed, 0))
			delay := func() time.Duration {
				mu.Lock()
				defer mu.Unlock()
				return time.Duration(random.Int64N(int64(5*time.Second))) >> random.IntN(8)
			}
			if held, granted := leasedCall(t, delay, 4*delay()); held > granted {
				t.Errorf("seed %d: it held for %v, and was granted for %v", seed, held, granted)
			}
		})
	}
}

func TestALeaseLastsAsLongAsItsSenderWaitsThoughARoundTripTakesASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if held, _ := leasedCall(t, func() time.Duration { return time.Second / 2 }, 2*Within); held < Within-time.Second {
			t.Errorf("it held for %v", held)
		}
	})
}
