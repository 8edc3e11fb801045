package peer

import (
	"math"
	"testing"
	"time"
)

func TestTheRateFollowsWhatHasLatelyCome(t *testing.T) {
	var f inflow
	now := time.Hour
	for _, rate := range []float64{5e6, 25e6, 0, 2e6} {
		for range 700 {
			if now += 10 * time.Millisecond; rate > 0 {
				f.add(int(rate/100), now)
			}
		}
		if got := f.rate(now); math.Abs(got-rate) > rate/20 {
			t.Errorf("%.0f bytes a second are taken for %.0f", rate, got)
		}
	}
}
