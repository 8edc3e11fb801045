package pool

import (
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A rival is a request for a hold, as a node takes it: one step for the claim, one for each site that it counts at, and one for the verdict.
type rival struct {
	site   mesh.Site
	tokens int64
	census *Census
	toAsk  mesh.SiteSet
}

// Nothing is ever applied here, as if the links were slow to carry entries. Every hold that is granted stays a claim.
func TestRequestsThatRaceAtThreeSitesKeepToTheBound(t *testing.T) {
	holder, bound := Holder{Name: "a"}, Usage{Holds: 5, Tokens: 30}
	var most Usage
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var tallies [mesh.Sites]Tally
		var granted Usage
		rivals := make([]*rival, 3)
		for range 60 {
			i := random.IntN(len(rivals))
			if rivals[i] == nil {
				rivals[i] = &rival{site: mesh.Site(random.IntN(mesh.Sites)), tokens: 1 + random.Int64N(20)}
			}
			r := rivals[i]
			if over, ok := r.step(&tallies, holder, bound, mesh.Site(random.IntN(mesh.Sites))); over {
				if rivals[i] = nil; ok {
					granted = granted.Plus(Usage{1, r.tokens})
				}
			}
		}
		if most = most.atLeast(granted); !granted.Within(bound) {
			t.Fatalf("seed %d: %+v is granted", seed, granted)
		}
	}
	if most != bound {
		t.Errorf("at most %+v was ever granted", most)
	}
}

func (r *rival) step(tallies *[mesh.Sites]Tally, holder Holder, bound Usage, next mesh.Site) (over, granted bool) {
	switch {
	case r.census == nil:
		if _, ok := tallies[r.site].Claim(holder, r.tokens, bound, 1, everyShard); !ok {
			return true, false
		}
		r.census = &Census{Site: r.site, Bound: bound}
		r.census.Add(r.site, tallies[r.site].Count(0, holder, 1, everyShard))
	case r.toAsk.Has(next):
		if r.census.Contends() {
			tallies[next].Contend(0, holder)
		}
		r.census.Add(next, tallies[next].Count(0, holder, 1, everyShard))
		r.toAsk = r.toAsk.Without(next)
	case r.toAsk == 0 && r.census.NextRound():
		r.toAsk = mesh.Everyone.Without(r.site)
	case r.toAsk == 0:
		if granted = r.census.Total(0).Within(bound); !granted {
			tallies[r.site].Unclaim(holder, r.tokens)
		}
		return true, granted
	}
	return false, false
}

func everyShard(yield func(mesh.Shard) bool) {
	for shard := mesh.Shard(0); shard < mesh.Shards && yield(shard); shard++ {
	}
}

func TestACensusBelievesOtherSitesOnlyWhereItMust(t *testing.T) {
	oneEach := UsageBySite{{1, 1}, {1, 10}, {1, 100}}
	elsewhere := Count{Served: allShards, Applied: map[mesh.Shard]UsageBySite{7: oneEach}}
	for name, c := range map[string]struct {
		servedHere uint64
		silent     mesh.SiteSet
		want       int64
	}{
		"a site tells of the holds that it keeps":      {allShards, 0, 10},
		"and of all, in a shard that is not here":      {allShards &^ (1 << 7), 0, 111},
		"a silent site may have granted all its third": {allShards, mesh.SiteSetOf(2), 1010},
	} {
		census := Census{Site: 0, Bound: Usage{9, 3000}}
		census.Add(0, Count{Served: c.servedHere})
		if alone := c.servedHere == allShards; census.Complete() != alone || census.NextRound() == alone {
			t.Errorf("%s: this site's count is wrongly judged", name)
		}
		census.Add(1, elsewhere)
		if got := census.Total(c.silent).Tokens; got != c.want || !census.Complete() {
			t.Errorf("%s: %d tokens are counted, want %d", name, got, c.want)
		}
	}
}

func TestASiteGetsItsThirdBack(t *testing.T) {
	var tally Tally
	holder := Holder{Name: "a"}
	tally.Contend(0, holder)
	for after, want := range map[time.Duration]bool{contendedFor - 1: true, contendedFor: false} {
		if got := tally.Count(mesh.Instant(0).Add(after), holder, 1, everyShard).Contended; got != want {
			t.Errorf("after %v it is contended: %v", after, got)
		}
	}
}
