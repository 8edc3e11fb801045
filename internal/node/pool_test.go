package node

import (
	"testing"
	"testing/synctest"

	"quillmesh.dev/quillmesh/internal/pool"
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
			got, err := untorn(t.Context(), func() (totals, error) {
				asked++
				return c.sums[min(asked, len(c.sums))-1], nil
			})
			if got != c.want || err != c.err {
				t.Errorf("%s: %+v, %v; want %+v, %v", name, got, err, c.want, c.err)
			}
		})
	}
}
