package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// The law: a cached clock is the one that the gate would give, even as days end and clocks are set.
func TestACachedClockIsTheGates(t *testing.T) {
	const period = 3 * time.Second
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		gate := pool.NewGate(0, period)
		var cache ClockCache
		var skews [mesh.Sites]time.Duration
		var lastWrong mesh.Instant
		wrong, hits, now := false, 0, mesh.Instant(time.Hour)
		wallAt := func(site mesh.Site) time.Time { return time.Unix(1_800_000_000, 0).Add(now.Sub(0) + skews[site]) }
		for range 40_000 {
			now = now.Add(time.Duration(random.IntN(600)) * time.Microsecond)
			if site := mesh.Site(random.IntN(mesh.Sites)); random.IntN(8000) == 0 {
				skews[site] = time.Duration(random.IntN(21)-10) * time.Second
			} else if site != 0 && random.IntN(100) == 0 {
				gate.Heard(now.Add(-80*time.Millisecond), now, site, wallAt(site))
			}
			before := cache.last.Load()
			got, want := cache.Read(gate, now, wallAt(0)), ReadClock(gate, now, wallAt(0))
			if cache.last.Load() == before {
				hits++
			}
			// What changes with the time alone, as when the day dawns, may be noticed a moment late.
			if got != want && !wrong {
				lastWrong = now
			}
			if wrong = got != want; wrong && (now.Sub(lastWrong) >= clockLasts || got.Now != now || got.Wall != want.Wall) {
				t.Fatalf("seed %d:\ngot  %+v\nwant %+v", seed, got, want)
			}
		}
		if hits == 0 {
			t.Errorf("seed %d never used the cache", seed)
		}
	}
}

// Two workers may read the gate on either side of midnight, and the earlier reading be cached last.
func TestACachedDayNeverFalls(t *testing.T) {
	const period, moment = time.Hour, 300 * time.Microsecond
	gate, midnight, now := pool.NewGate(0, period), time.Unix(1_800_000_000, 0), mesh.Instant(time.Hour)
	gate.Heard(now, now, 1, midnight.Add(-moment))
	var cache ClockCache
	before := cache.Read(gate, now, midnight.Add(-moment))
	opened := ReadClock(gate, now.Add(2*moment), midnight.Add(moment)).Today
	if got := cache.Read(gate, now.Add(3*moment), midnight.Add(2*moment)).Today; opened <= before.Today || got != opened {
		t.Errorf("the days are %v, %v and %v", before.Today, opened, got)
	}
}
