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
