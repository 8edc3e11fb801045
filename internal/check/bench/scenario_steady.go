package bench

import (
	"context"
	"time"
)

func peak() *Scenario {
	s := newScenario("peak", "400 agents and 150 editors make 2,000 edits/s in one 3 MB contract")
	s.play = func(ctx context.Context, r *run) error {
		return r.playSteady(ctx, "Peak", r.peakCast(), r.steady(peakRate))
	}
	return s
}

func idle() *Scenario {
	s := newScenario("idle", "A moment of Peak, and then what a node costs with nothing to do")
	s.play = func(ctx context.Context, r *run) error {
		c, p := r.peakCast(), r.steady(peakRate)
		if err := r.prepare(ctx, c, p); err != nil {
			return err
		}
		w, err := r.hold(ctx, "before the pause", p, time.Second)
		r.show(w)
		if err != nil {
			return err
		}
		length := r.lasting(20 * time.Second)
		if _, err := r.hold(ctx, "coming to rest", pace{}, length/2); err != nil {
			return err
		}
		rest, err := r.hold(ctx, "idle", pace{}, length)
		var cores Number
		for _, cost := range rest.costs {
			if cost.Node != loadProcess {
				cores = max(cores, cost.Cores)
			}
		}
		r.figure("idle_cores", cores)
		return err
	}
	return s
}

func hot() *Scenario {
	s := newScenario("hot", "The same mix from 5,000 clients at 50,000 edits/s, or any --rate")
	s.play = func(ctx context.Context, r *run) error {
		return r.playSteady(ctx, "Hot", r.hotCast(), r.steady(hotRate))
	}
	return s
}

func (r *run) playSteady(ctx context.Context, name string, c cast, p pace) error {
	if err := r.prepare(ctx, c, p); err != nil {
		return err
	}
	w, err := r.hold(ctx, name, p, r.lasting(time.Minute))
	r.show(w)
	return err
}
