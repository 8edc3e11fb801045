package loop

import (
	"slices"
	"testing"
)

func TestCoresGoInTurnByRankAndByAge(t *testing.T) {
	var c cores
	for _, rank := range []uint64{0, 3, 1, 9, 2, 8} {
		c.join(rank)
	}
	var order []uint64
	for len(c.waiting) > 0 {
		before := slices.Clone(c.waiting)
		c.giveBack()
		given := slices.IndexFunc(before, func(w *waiter) bool { return !slices.Contains(c.waiting, w) })
		order = append(order, before[given].rank)
	}
	if want := []uint64{9, 0, 8, 3, 2, 1}; !slices.Equal(order, want) {
		t.Errorf("the ranks ran in the order %v, not %v", order, want)
	}
}

// Another replica's job has the only core, and never ends.
func TestAStoppedReplicasJobDoesNotWaitForACore(t *testing.T) {
	c := cores{free: 1}
	c.take(0, nil)
	stopped := make(chan struct{})
	close(stopped)
	if c.take(0, stopped) {
		t.Fatal("two jobs have one core")
	}
	c.giveBack()
	if c.free != 1 {
		t.Error("the core went to the job that had left")
	}
}
