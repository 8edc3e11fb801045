package history

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPlacesInRunsAreThoseOfOneList(t *testing.T) {
	var inRuns places // It is used again, as a placer's is.
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		inRuns.reset()
		var want []place
		for length := 20_000; len(want) < 5*runPlaces && length > 0; {
			f := place{at: r.IntN(length + 1), inserted: r.IntN(9)}
			if f.deleted = min(length-f.at, r.IntN(9)); r.IntN(100) == 0 {
				f.deleted = r.IntN(length-f.at+1) / 2
			}
			inRuns.join(f)
			want, length = join(want, f), length+f.inserted-f.deleted
			var got []place
			for _, run := range inRuns.runs {
				for _, p := range run.places {
					got = append(got, place{run.shift + p.at, p.inserted, p.deleted})
				}
			}
			if !slices.Equal(got, want) {
				t.Fatalf("seed %d: after %+v the places are %v, want %v", seed, f, got, want)
			}
		}
	}
}
