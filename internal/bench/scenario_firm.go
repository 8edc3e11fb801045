package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
)

func firm() *Scenario {
	s := newScenario("firm", "100,000 documents, 10,000 of them active, 50,000 clients and 100,000 edits/s, times --scale")
	scale := s.Flags.Float64("scale", 0.1, "the share of the whole load; 1 needs a load machine at each site")
	s.nodes = 4
	s.play = func(ctx context.Context, r *run) error {
		if *scale <= 0 {
			return errors.New("--scale must be above 0")
		}
		return r.playSteady(ctx, "Firm", r.firmCast(*scale), r.steady(100_000**scale))
	}
	return s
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
