package api

import (
	"bytes"
	"math/rand/v2"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
)

func TestAnIdlePacerAllowsNoBurst(t *testing.T) {
	s := newHugePacer()
	for _, now := range []time.Time{time.Unix(1, 0), time.Unix(60, 0)} {
		for n := range time.Duration(3) {
			if wait := s.take(now); wait != n*hugePieceEvery {
				t.Errorf("piece %d at %v waits %v", n, now.Unix(), wait)
			}
		}
	}
}

func TestRefusalsWaitOnlySoLong(t *testing.T) {
	s, now := newShedPacer(), time.Unix(1, 0)
	for range 10 * shedWithin / s.every {
		s.take(now)
	}
	if wait := s.take(now); wait != shedWithin {
		t.Errorf("one of a crowd waits %v", wait)
	}
	if wait := s.take(now.Add(shedWithin + s.every)); wait != 0 {
		t.Errorf("one that comes after the crowd waits %v", wait)
	}
}

func TestAHugeEventArrivesWhole(t *testing.T) {
	event, got := make([]byte, 2*hugeEvent+1), httptest.NewRecorder()
	rand.NewChaCha8([32]byte{}).Read(event)
	out := newStream(&guardedWriter{ResponseWriter: got, call: &call{}}, newHugePacer(), false)
	if err := out.send(feed.Chunk{Bytes: event}); err != nil || !bytes.Equal(got.Body.Bytes(), event) {
		t.Errorf("%d of %d bytes arrived, or others: %v", got.Body.Len(), len(event), err)
	}
}

// Each client sends again the moment that it is refused.
func TestAStarvedNodeRefusesACrowdNoOftenerThanItAsksThemToRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, lasts = 2000, 5 * time.Second
		s := newShedding(func() bool { return true })
		var refusals atomic.Int64
		var crowd sync.WaitGroup
		began := time.Now()
		if s.hold(new(dispatch.Request), 1); time.Since(began) > 0 {
			t.Error("a single refusal is held")
		}
		for i := range clients {
			queued := time.Duration(i%10) * 100 * time.Millisecond
			crowd.Go(func() {
				for time.Since(began) < lasts {
					asked, request := time.Now(), new(dispatch.Request)
					request.FirstDue()
					time.Sleep(queued)
					if s.hold(request, 1); time.Since(asked) > time.Second {
						t.Errorf("a refusal is held for %v", time.Since(asked))
					}
					refusals.Add(1)
				}
			})
		}
		if crowd.Wait(); refusals.Load() > clients*int64(lasts/time.Second+1) {
			t.Errorf("%d clients were refused %d times in %v", clients, refusals.Load(), lasts)
		}
	})
}
