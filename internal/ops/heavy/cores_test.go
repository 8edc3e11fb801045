package heavy

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/node/memory"
)

func TestALargeReadDoesNotWaitBehindAllOfAnotherNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = time.Second
		c, began := quarterOfCores(), time.Now()
		var reads sync.WaitGroup
		defer reads.Wait()
		for range 256 {
			reads.Go(func() { c.InSlot(memory.WithOwner(t.Context(), "mallory"), 3_000_000, func() { time.Sleep(each) }) })
		}
		synctest.Wait()
		c.InSlot(memory.WithOwner(t.Context(), "ann"), 3_000_000, func() {})
		if waited := time.Since(began); waited > each {
			t.Errorf("it waited %v", waited)
		}
	})
}

// A replay keeps its slot for minutes, and a small node has only one slot in each queue.
func TestReplaysOfOldVersionsTakeNoSlotsFromLargeReads(t *testing.T) {
	if Replayers.queue == Renderers.queue {
		t.Error("they share one queue")
	}
}
