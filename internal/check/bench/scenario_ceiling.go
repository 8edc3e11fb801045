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

func overload() *Scenario {
	s := newScenario("overload", "Offer twice the ceiling (--rate, or found first), then half of it: goodput and recovery")
	margin := marginFlag(s)
	s.play = func(ctx context.Context, r *run) (err error) {
		if err := r.prepare(ctx, r.hotCast(), pace{rate: peakRate}); err != nil {
			return err
		}
		top := r.Rate
		if top == 0 {
			if top, err = r.findCeiling(ctx, 10_000, Number(*margin)); err != nil {
				return err
			}
			r.windows = nil
		}
		return r.playOverload(ctx, top, Number(*margin))
	}
	return s
}

func (r *run) playOverload(ctx context.Context, top float64, margin Number) error {
	over, err := r.hold(ctx, "twice the ceiling", pace{rate: 2 * top, shed: true}, r.lasting(20*time.Second))
	if err != nil {
		return err
	}
	after, err := r.hold(ctx, "half the ceiling, afterwards", pace{rate: top / 2}, 10*time.Second)
	r.setPace(pace{})
	if err = errors.Join(err, r.drained(ctx)); err != nil {
		return err
	}
	r.show(over.only("twice the ceiling, the acknowledged", func(rec *record) bool { return rec.ended() == acknowledged }), over, after)
	r.windows[0].costs = over.costs
	r.figure("goodput_percent", round(100*float64(r.measure(over).rate())/top*3/float64(len(r.homes))))
	r.figure("recovered_ms", millis(r.recovery(after, margin)))
	unsent := 0
	for _, s := range r.homes {
		for rec := range s.records.between(over.from, over.to) {
			if _, sent := rec.sent.get(); !sent {
				unsent++
			}
		}
	}
	r.figure("shed_unsent", Number(unsent)) // by us, for lack of connections: the cluster never saw them
	return nil
}

// recovery is how far into a window p99 first stayed within the margin for a whole second.
func (r *run) recovery(w window, margin Number) time.Duration {
	for from := w.from; from+time.Second <= w.to; from += 100 * time.Millisecond {
		if r.measure(window{from: from, to: from + time.Second}).ackP99() <= margin {
			return from - w.from
		}
	}
	return never
}
