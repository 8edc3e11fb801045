package pool

import (
	"math/rand/v2"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

const longDay = 24 * time.Hour

// A load is agents' edits at an even rate, of 20 to 340 tokens each.
type load struct {
	perSecond int
	sites     [mesh.Sites]float64 // Each site's share.
	shards    func(*rand.Rand) mesh.Shard
}

func oneDocument(*rand.Rand) mesh.Shard { return 17 }

func pick(r *rand.Rand, weights []float64) int {
	var total float64
	for _, w := range weights {
		total += w
	}
	x := r.Float64() * total
	for i, w := range weights {
		if x -= w; x < 0 {
			return i
		}
	}
	return 0
}

func (w *world) offer(l load, d time.Duration) (calls []*call) {
	var owed float64
	w.drive(d, func() {
		for owed += float64(l.perSecond) * step.Seconds(); owed >= 1; owed-- {
			c := &call{Request: Request{Tokens: 20 + w.rand.Int64N(321)}}
			calls = append(calls, w.submit(l.shards(w.rand), mesh.Site(pick(w.rand, l.sites[:])), c))
		}
	})
	return calls
}

// waits returns the share of the calls that waited over 10 ms for the pool.
func waits(calls []*call) float64 {
	n := 0
	for _, c := range calls {
		if c.waited > 10*ms {
			n++
		}
	}
	return float64(n) / float64(len(calls))
}

// call submits a request and waits for its outcome.
func (w *world) call(shard mesh.Shard, site mesh.Site, req Request) *call {
	c := w.submit(shard, site, &call{Request: req})
	w.await(c)
	return c
}

func (w *world) await(calls ...*call) {
	for _, c := range calls {
		for c.outcome == unanswered && w.now.Sub(c.sent) < 2*patience {
			w.run(step)
		}
	}
}
