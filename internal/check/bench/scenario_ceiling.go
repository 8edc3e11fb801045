package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// settleTime is how long a window's last edits get before it is judged, while the run goes on.
const settleTime = time.Second

func ceiling() *Scenario {
	s := newScenario("ceiling", "Find the highest rate on one document at which p99 stays near the floor")
	margin := marginFlag(s)
	s.play = func(ctx context.Context, r *run) error {
		if err := r.prepare(ctx, r.hotCast(), pace{rate: peakRate}); err != nil {
			return err
		}
		_, err := r.findCeiling(ctx, r.steady(10_000).rate, Number(*margin))
		return err
	}
	return s
}

func marginFlag(s *Scenario) *float64 {
	return s.Flags.Float64("margin", 25, "the highest p99 above the floor that counts as holding, in ms")
}

// findCeiling doubles the rate until it fails, and then halves the difference down to a tenth.
func (r *run) findCeiling(ctx context.Context, rate float64, margin Number) (float64, error) {
	var steps []window
	holds, fails, best := 0.0, math.Inf(1), -1
	for fails > 1.1*holds && rate >= 100 {
		w, err := r.step(ctx, rate)
		if err != nil {
			return 0, err
		}
		if r.measure(w).ackP99() <= margin {
			holds, best = rate, len(steps)
		} else {
			fails = rate
		}
		steps = append(steps, w)
		rate = math.Round(min(2*rate, (holds+fails)/2))
	}
	if best < 0 {
		return 0, errors.New("no rate holds: are the --delays right?")
	}
	r.show(steps[best])
	r.show(slices.Delete(steps, best, best+1)...)
	r.figure("ceiling", Number(holds))
	return holds, nil
}

// step tries one rate, and lets the cluster recover afterwards.
func (r *run) step(ctx context.Context, rate float64) (window, error) {
	name, p := fmt.Sprintf("%.0f edits/s", rate), pace{rate: rate, shed: true}
	if _, err := r.hold(ctx, name, p, 2*time.Second); err != nil {
		return window{}, err
	}
	w, err := r.hold(ctx, name, p, r.lasting(10*time.Second))
	r.setPace(pace{})
	return w, errors.Join(err, r.drained(ctx), sleep(ctx, settleTime))
}
