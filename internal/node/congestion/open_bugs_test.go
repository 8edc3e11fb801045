package congestion

import (
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugAWanderingDelayStarvesACopyOnAnIdleLine(t *testing.T) {
	known.Bug(t, "OUTAGE-2", "of the line is used")
	random := rand.New(rand.NewPCG(1, 0))
	var delay, until time.Duration
	wandering := func(now time.Duration) time.Duration {
		if now >= until {
			delay, until = time.Duration(random.IntN(30))*ms, now+100*ms
		}
		return delay
	}
	if used, _ := play(line{rate: always(5e6), extra: wandering}, 5*time.Second, 160*ms); used < 0.5 {
		t.Errorf("only %.0f%% of the line is used", 100*used)
	}
}
