package tokens

import (
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

func TestNoTornSumIsAnAnswer(t *testing.T) {
	fresh := func(spent, held int64) totals {
		return totals{Totals: pool.Totals{Limit: 100, Spent: spent, Held: held}}
	}
	stale := func(spent, held int64) totals { return totals{fresh(spent, held).Totals, true} }
	for name, c := range map[string]struct {
		sums []totals // The last repeats for ever.
		want totals
		err  error
	}{
		"a full pool":                  {[]totals{fresh(60, 40), fresh(0, 0)}, fresh(60, 40), nil},
		"a release arrives":            {[]totals{fresh(60, 90), fresh(60, 90), fresh(60, 5)}, fresh(60, 5), nil},
		"a refund arrives":             {[]totals{fresh(130, 0), fresh(90, 0)}, fresh(90, 0), nil},
		"the lagging shard goes stale": {[]totals{fresh(60, 90), stale(60, 90), fresh(0, 0)}, stale(60, 40), nil},
		"always torn":                  {[]totals{fresh(60, 90)}, stale(60, 40), nil},
		"a raise never arrives":        {[]totals{stale(101, 0)}, totals{}, errTorn},
	} {
		synctest.Test(t, func(t *testing.T) {
			asked := 0
			got, err := untorn(t.Context(), func() (totals, bool, error) {
				asked++
				return c.sums[min(asked, len(c.sums))-1], false, nil
			})
			if got != c.want || err != c.err {
				t.Errorf("%s: %+v, %v; want %+v, %v", name, got, err, c.want, c.err)
			}
		})
	}
}

func TestThePoolIsNotStaleWhileAShardMoves(t *testing.T) {
	for moves, stale := range map[time.Duration]bool{700 * time.Millisecond: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got, err := untorn(t.Context(), func() (totals, bool, error) {
				moving := time.Since(began) < moves
				return totals{pool.Totals{Limit: 10, Spent: 5}, moving}, moving, nil
			})
			if err != nil || got.Stale != stale || time.Since(began) > 2*node.StaleAfter {
				t.Errorf("a move of %v: %+v, %v after %v", moves, got, err, time.Since(began))
			}
		})
	}
}

// Batches of 16 shards each take 600 ms to move, and the next starts before the last has ended.
func TestThePoolIsNotStaleWhileShardsMoveInTurn(t *testing.T) {
	var s shares
	ask := func(after time.Duration, away func(mesh.Shard) bool) placement.Set {
		var answers []share
		for shard := range placement.All.Each() {
			if !away(shard) {
				answers = append(answers, share{totals{Totals: pool.Totals{Spent: 1}}, shard, -200 * time.Millisecond})
			}
		}
		return s.note(answers, mesh.Instant(24*time.Hour).Add(after), mesh.Instant(24*time.Hour).Add(after))
	}
	after := time.Duration(0)
	moving := func(shard mesh.Shard) bool {
		began := time.Duration(shard/16) * 500 * time.Millisecond
		return began <= after && after < began+600*time.Millisecond
	}
	for ask(after, moving) != 0 {
		after += sumAgainAfter
	}
	if sum := s.sum(); after != 600*time.Millisecond || sum.Stale || sum.Spent != mesh.Shards {
		t.Errorf("%+v after %v, want every shard once, as soon as the first batch is back", sum, after)
	}
	if missing := ask(after+node.StaleAfter, func(shard mesh.Shard) bool { return shard == 7 }); missing != placement.Set(0).With(7) {
		t.Errorf("shards %b are missing, want the one whose last answer is now too old", missing)
	}
}
