//go:build !race

// These run in one goroutine, and ten times slower under the race detector, so make test runs them without it.

package pool

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// -full gives the figures of journal/decisions/pool-steering.md. Off because small loads check the same rules sooner (by how much was not measured);
// turn it on after a change to steering.
var fullSize = flag.Bool("full", false, "run the loads at full size")

// zipf spreads 10,000 documents over the shards, the nth getting 1/n of the first's edits.
func zipf() func(*rand.Rand) mesh.Shard {
	var weights [mesh.Shards]float64
	place := rand.New(rand.NewPCG(1, 1))
	for n := range 10_000 {
		weights[place.IntN(mesh.Shards)] += 1 / float64(n+1)
	}
	return func(r *rand.Rand) mesh.Shard { return mesh.Shard(pick(r, weights[:])) }
}

func TestThePoolRunsDry(t *testing.T) {
	firm, firmLimit := 10_000, int64(15_000_000)
	if *fullSize {
		firm, firmLimit = 100_000, 500_000_000
	}
	for _, test := range []struct {
		name  string
		limit int64
		load  load
	}{
		{"peak, even", 15_000_000, load{1400, [3]float64{1, 1, 1}, oneDocument}},
		{"peak, lopsided", 15_000_000, load{1400, [3]float64{1, 1, 8}, oneDocument}},
		{"peak, farthest site alone", 15_000_000, load{1400, [3]float64{0, 0, 1}, oneDocument}},
		{"peak, small pool", 1_500_000, load{1400, [3]float64{1, 1, 8}, oneDocument}},
		{"firm", firmLimit, load{firm, [3]float64{1, 1, 2}, zipf()}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, test.limit, longDay)
			lasts := time.Duration(float64(test.limit) / 180 / float64(test.load.perSecond) * float64(time.Second))
			calls := w.offer(test.load, lasts+2*time.Second)
			w.run(patience + time.Second)

			firstRefusal, slowest := test.limit, time.Duration(0)
			for _, c := range calls {
				if c.outcome != acknowledged {
					firstRefusal, slowest = min(firstRefusal, c.spent), max(slowest, c.waited)
				}
			}
			paid := slices.DeleteFunc(slices.Clone(calls), func(c *call) bool { return c.outcome != acknowledged })
			last, after := paid[len(paid)-max(len(paid)/100, 1000):], calls[len(calls)-test.load.perSecond/2:]
			spent := w.audit.spent[w.today().Date()]
			t.Logf("left %d; first refusal at %.3f%%, slowest %v; waited: %.2f%% of all, %.1f%% of the last %d, %.1f%% once empty; %d asks, %d gives and takes",
				test.limit-spent, 100*float64(firstRefusal)/float64(test.limit), slowest,
				100*waits(paid), 100*waits(last), len(last), 100*waits(after), w.asks, w.moves)
			if spent < test.limit/1000*999 || firstRefusal < test.limit/100*99 || waits(last) > 0.1 || waits(after) > 0.01 {
				t.Error("want 99.9% spent, no refusal before 99%, a wait for at most 10% of the last edits, and prompt refusals")
			}
		})
	}
}

func TestNothingMovesWhenTheLimitIsHuge(t *testing.T) {
	for _, limit := range []int64{1e12, 1<<63 - 1} {
		w := newWorld(t, 1, limit, 2*time.Second)
		calls := w.offer(load{5000, [3]float64{1, 1, 8}, zipf()}, 3*time.Second)
		if w.asks > 0 || w.moves > 0 || waits(calls) > 0 {
			t.Errorf("limit %d: %d asks, %d moves, %.1f%% waited", limit, w.asks, w.moves, 100*waits(calls))
		}
	}
}

func TestAColdDocumentDoesNotWait(t *testing.T) {
	w := newWorld(t, 1, 15_000_000, longDay)
	hot := load{1400, [3]float64{1, 1, 8}, oneDocument}
	w.offer(hot, 50*time.Second)
	for i := range accounts {
		at := addressAt(i)
		if c := w.submit(at.Shard, at.Site, &call{Request: Request{Tokens: 340}}); len(w.replicas[i].waiting) > 0 {
			t.Errorf("%v: %+v waits, with %d tokens free", at, c.Request, w.audit.free(w.today()))
		}
	}
}

func TestTwoSitesSpendWhatTheThirdHad(t *testing.T) {
	const limit = 3_000_000
	w := newWorld(t, 1, limit, longDay)
	w.offer(load{1400, [3]float64{1, 1, 8}, oneDocument}, 3*time.Second)
	w.isolate(2)
	calls := w.offer(load{1400, [3]float64{1, 1, 0}, oneDocument}, 11*time.Second)
	w.run(patience)
	for _, c := range calls {
		if c.outcome != acknowledged && c.spent < limit*0.99 {
			t.Fatalf("an edit %s with %d spent", c.outcome, c.spent)
		}
	}
	t.Logf("%.1f%% waited", 100*waits(calls[:5000]))
	if free := w.audit.free(w.today()); free >= 20 {
		t.Errorf("%d tokens are left", free)
	}
}

func TestAnIdlePoolIsSilent(t *testing.T) {
	w := newWorld(t, 1, 100_000, 3*time.Second)
	w.offer(load{100, [3]float64{1, 1, 1}, zipf()}, 2*time.Second)
	w.run(15 * time.Second)
	before, asks := w.sites[0].board.Reports(), w.asks
	w.run(7 * time.Second)
	if !slices.EqualFunc(before, w.sites[0].board.Reports(), Report.Equal) || w.asks != asks {
		t.Error("reports changed or asks were sent")
	}
}
