package dedup

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/job/jobtest"
	"quillmesh.dev/quillmesh/internal/core/pool"
)

// Some charges are from before there were details.
func TestTheSumsKeepMattersAndCountsApartAndNotTimes(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 0)), newSite(t, new(jobtest.Queue))
	for i := range int64(300) {
		op := chargeOf(10)
		if i > 50 {
			op = op.WithDetails(pool.Details{
				UnixMS: i, Matter: []string{"", "acme"}[random.IntN(2)], For: []string{"", "dana"}[random.IntN(2)],
				Counts: pool.Counts{Input: random.Int64N(4), CacheRead: 1, CacheWrite: 2, Output: random.Int64N(9)},
			}.Extension())
		}
		s.applied[0]++
		r := &Record{Key: Key{"lease", fmt.Sprint("ann:", i)}, Seq: s.applied[0], Op: op}
		s.recent.Add(r)
		s.recent.Apply(r)
		s.Advance(s.applied, s.applied)
		s.jobs.Run(t)
	}
	for _, s := range []*site{s, s.afterSnapshot()} {
		s.settle()
		if n := checkSums(t, s.Ledger(0, pool.Totals{})); n < 4 || n > 4+blocksPerSum {
			t.Errorf("four kinds of charge took %d sums", n)
		}
	}
}
