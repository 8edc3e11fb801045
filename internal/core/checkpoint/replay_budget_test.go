package checkpoint

import (
	"math/rand/v2"
	"testing"
)

// The law: however many shards a node has, their logs stay within the limit, and a checkpoint frees more than a shard's share of it.
func TestCheckpointsKeepTheBudgetAndEachFreesMoreThanAShare(t *testing.T) {
	const limit, step, steps = 8 << 20, 16 << 10, 20_000
	for _, shards := range []int{2, 16, 64} {
		random, budget := rand.New(rand.NewPCG(1, uint64(shards))), new(ReplayBudget)
		shares := make([]replayShare, shards)
		for i := range shares {
			shares[i].budget = budget
			shares[i].set(0)
		}
		checkpoints := 0
		for range steps {
			busy := &shares[min(random.IntN(shards), random.IntN(shards))]
			busy.set(int(busy.bytes) + step)
			for _, i := range random.Perm(shards) {
				if shares[i].mustShrink(limit) {
					shares[i].set(0)
					checkpoints++
				}
			}
			if all := budget.bytes.Load(); all >= limit {
				t.Fatalf("%d shards have %d bytes of log, and none takes a checkpoint", shards, all)
			}
		}
		freed, share := step*steps/checkpoints, limit/shards
		t.Logf("%d shards: a checkpoint frees %d KB", shards, freed>>10)
		if freed < share*5/4 {
			t.Errorf("%d shards: a checkpoint frees %d bytes, and a share is %d", shards, freed, share)
		}
		for i := range shares {
			shares[i].close()
		}
		if budget.bytes.Load() != 0 || budget.replicas.Load() != 0 {
			t.Errorf("%d shards have closed, and are still counted", shards)
		}
	}
}
