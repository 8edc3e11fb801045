package loop

import (
	"testing"
	"time"
)

func TestWorkersAreAllowedOnlyForTheCoresThatANodeCanHave(t *testing.T) {
	before := coreTimes{at: time.Now()}
	for name, c := range map[string]struct {
		cores     int
		own, idle float64
		want      int
	}{
		"an ample machine":            {32, 4, 28, maxWorkers},
		"a machine that others fill":  {32, 1.5, 0.2, 1},
		"one that the node fills":     {8, 8, 0, 4},
		"one whose host takes half":   {8, 3, 1, 2},
		"a small container":           {2, 1, 60, 1},
		"a machine with a single one": {1, 0.5, 0, 1},
	} {
		now := coreTimes{before.at.Add(time.Second), c.idle, c.own}
		if got := workersFor(now.availableSince(before, c.cores)); got != c.want {
			t.Errorf("%s allows %d workers, not %d", name, got, c.want)
		}
	}
	if got := workersFor(coreTimes{}.availableSince(before, 8)); got != 4 {
		t.Errorf("with no reading, eight cores allow %d workers", got)
	}
}
