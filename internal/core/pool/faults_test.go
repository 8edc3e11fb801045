//go:build !race

// These run in one goroutine, and ten times slower under the race detector, so make test runs them without it.

package pool

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

var seeds = flag.Int("seeds", 24, "how many seeds of random faults to run")

// TestRandomFaults leans on the audit for safety. Then it heals everything, and
// requires that every token that is neither spent nor held can still be had.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			limit := []int64{1, 100, 5000, 1_000_000}[seed%4]
			period := []time.Duration{longDay, 2 * time.Second, longDay}[seed%3]
			w := newWorld(t, seed, limit, period)
			s := storm{world: w, limit: limit, holds: seed%5 > 0, limits: seed%5 > 2}
			w.drive(15*time.Second, s.blow)

			w.heal()
			w.loss, w.jitter = 0, 0
			for _, site := range w.sites {
				site.skew = 0
			}
			w.run(patience + 2*time.Second)
			w.checkTotals()
			w.checkNothingStranded()
		})
	}
}

// A storm is random requests and random faults.
type storm struct {
	*world
	limit         int64
	holds, limits bool
	edits         int
}

func (s *storm) blow() {
	if s.rand.IntN(150) == 0 {
		s.fault()
	}
	if s.rand.IntN(10) == 0 {
		s.request()
	}
}

func (s *storm) site() mesh.Site { return mesh.Site(s.rand.IntN(mesh.Sites)) }

func (s *storm) fault() {
	a, b := s.site(), s.site()
	switch s.rand.IntN(7) {
	case 0:
		s.heal()
		s.isolate(a)
	case 1:
		s.cut[a][b] = a != b
	case 2:
		s.heal()
	case 3:
		s.loss, s.jitter = s.rand.Float64()*0.2, time.Duration(s.rand.IntN(60))*step
	case 4:
		s.sites[1].skew = time.Duration(s.rand.IntN(180)-90) * time.Second
	default: // Whoever is left out goes on writing, in vain, until it is added again.
		for shard := range mesh.Shard(4) {
			s.changeView(shard, []mesh.SiteSet{mesh.Everyone, mesh.Everyone.Without(a)}[s.rand.IntN(2)])
		}
	}
}

func (s *storm) request() {
	shard := mesh.Shard(s.rand.IntN(4))
	req := Request{Tokens: 1 + s.rand.Int64N(1+s.limit/[]int64{200, 200, 200, 30, 30, 3}[s.rand.IntN(6)])}
	hold := fmt.Sprint(shard, "/", s.edits/12-s.rand.IntN(3))
	switch n := s.rand.IntN(20); {
	case n < 5 && s.holds:
		req.Kind, req.Hold, req.TTL = Reserve, hold, time.Duration(1+s.rand.IntN(2000))*ms
	case n < 6 && s.holds:
		req.Kind, req.Hold = Release, hold
	case n < 9 && s.holds:
		req.Hold = hold
	case n == 9 && s.limits:
		shard, req = LimitShard, Request{Kind: SetLimit, Tokens: s.rand.Int64N(3 * s.limit)}
	}
	s.edits++
	for site := range (mesh.SiteSetOf(s.site(), s.site()) & mesh.SiteSet(1+s.rand.IntN(7))).All() {
		c := &call{Request: req}
		if req.Kind == Charge {
			c.id = s.edits
			if s.rand.IntN(20) == 0 {
				c.Tokens++
				s.audit.conflicts[c.id] = true
			}
		}
		at := s.now.Add(step * time.Duration(1+s.rand.IntN(40)))
		s.events[at] = append(s.events[at], func() { s.submit(shard, site, c) })
	}
}

// TestRandomClocks is TestRandomFaults with two sites' clocks, or all three, jumping among a few dates.
func TestRandomClocks(t *testing.T) {
	for seed := range uint64(*seeds / 2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			limit := []int64{100, 5000, 1_000_000}[seed%3]
			period := []time.Duration{longDay, 2 * time.Second}[seed%2]
			w := newWorld(t, seed, limit, period)
			w.twoClocksErr = true
			s := storm{world: w, limit: limit, holds: true, limits: seed%4 > 0}
			w.drive(15*time.Second, func() {
				s.blow()
				if w.every(3 * time.Second) {
					skew := time.Duration([]int{-2, 0, 0, 1, 3, 365}[w.rand.IntN(6)]) * period
					for site := range mesh.Everyone.Without(s.site()).All() {
						w.sites[site].skew = skew
					}
				}
			})

			w.heal()
			w.loss, w.jitter = 0, 0
			for _, site := range w.sites {
				site.skew = 0
			}
			w.run(patience + 2*time.Second)
			if want := DateAt(w.wall(0), period); w.today().Date() != want && period == longDay {
				w.fatalf("today is date %d, and every clock says %d", w.today().Date(), want)
			}
			w.checkTotals()
			w.checkNothingStranded()
		})
	}
}
