package loop

import "testing"

// A model machine has so many cores. The loop could keep some busy, and everything else takes the rest.
func TestWorkersAreAllowedOnlyForSpareCores(t *testing.T) {
	for name, c := range map[string]struct {
		cores, loop, rest float64
		least, most       int
	}{
		"an ample machine":           {32, 3, 4, 3, 32},
		"one core to spare":          {4, 3, 1.5, 2, 3},
		"none to spare":              {4, 3, 3, 1, 1},
		"a machine that others fill": {32, 3, 32, 1, 1},
	} {
		for _, allowed := range []int{1, maxWorkers} {
			for range 10 {
				working := min(c.loop, float64(allowed))
				allowed = fit(allowed, working, max(0, c.cores-c.rest-working))
			}
			if allowed < c.least || allowed > c.most {
				t.Errorf("%s allows %d workers", name, allowed)
			}
		}
	}
}
