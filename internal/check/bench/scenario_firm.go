package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

func firm() *Scenario {
	s := newScenario("firm", "100,000 documents, 10,000 of them active, 50,000 clients and 100,000 edits/s, times --scale")
	scale := s.Flags.Float64("scale", 0.1, "the share of the whole load; 1 needs a load machine at each site")
	rates := s.Flags.Float64Slice("rates", nil, "hold each of these edits a second in turn, by the clock, so that load machines stay in step")
	// --until-dry checks the pool's end at scale: 14,999,969 of 15,000,000 were spent, and none over. Off because refusals would spoil the rates;
	// turn it on after a change to the pool. See journal/decisions/scale.md.
	dry := s.Flags.Bool("until-dry", false, "go on until the pool is empty, and report as dry-pool does")
	s.nodes = 4
	s.play = func(ctx context.Context, r *run) error {
		if *scale <= 0 {
			return errors.New("--scale must be above 0")
		}
		c, p := r.firmCast(*scale), r.steady(100_000**scale)
		switch {
		case len(*rates) > 0:
			return r.playRates(ctx, c, *rates)
		case *dry:
			return r.playDryPool(ctx, c, p)
		}
		return r.playSteady(ctx, "Firm", c, p)
	}
	return s
}

// playRates measures each rate after a moment to get used to it.
func (r *run) playRates(ctx context.Context, c cast, rates []float64) error {
	if err := r.prepare(ctx, c, pace{rate: rates[0]}); err != nil {
		return err
	}
	const adjusting = 3 * time.Second
	end := r.now()
	for _, rate := range rates {
		name, p := fmt.Sprintf("%.0f edits/s", rate), pace{rate: rate, shed: true}
		if _, err := r.hold(ctx, name, p, adjusting); err != nil {
			return err
		}
		end += adjusting + r.lasting(15*time.Second)
		w, err := r.hold(ctx, name, p, end-r.now())
		if err != nil {
			return err
		}
		r.show(w)
	}
	return nil
}

// firmCast has documents of 10 KB to 3 MB by Pareto's law: half are under 16 KB, and the mean is 29 KB.
// The hottest is always a whole contract. Each active one has a watcher at each site.
func (r *run) firmCast(scale float64) cast {
	scaled := func(n float64) int { return max(1, int(n*scale)) }
	c := cast{sizes: make([]int, scaled(100_000)), active: scaled(10_000),
		agents: scaled(35_000), editors: scaled(15_000), watchers: r.Watchers}
	largest := cmp.Or(r.Size, 3_000_000)
	random := rand.New(rand.NewPCG(1, 1)) // The same on every load machine.
	for i := range c.sizes {
		c.sizes[i] = int(min(float64(largest), 10_000/math.Pow(random.Float64(), 1/1.5)))
	}
	c.sizes[0] = largest
	return c
}
