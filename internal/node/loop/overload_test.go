//go:build !race

package loop

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// ceiling is how many edits a second a trio can carry.
const ceiling = int(time.Second / entryTime)

// offer sends so many edits a second to some sites, for 24 seconds.
// It returns how many of those that it sent in the last 16 were acknowledged, as a percentage of the ceiling.
// Answers come in lumps of up to a second, so a shorter time would give anything from 70 to 130.
func offer(t *testing.T, sites []*trioSite, rate int) (percent int) {
	const settling, measured, burstsASecond = 8, 16, 100
	var docs, bases [trioShards]string
	for shard := range mesh.Shard(trioShards) {
		for i := 0; docs[shard] == "" || mesh.ShardOf(docs[shard]) != shard; i++ {
			docs[shard] = fmt.Sprint("deed-", i)
		}
		created, err := sites[0].hosts[shard].Call(t.Context(), &replica.Create{Doc: docs[shard]})
		if err != nil {
			t.Fatal(err)
		}
		bases[shard] = created.Version
	}
	var callers sync.WaitGroup
	var acknowledged atomic.Int64
	for i := range (settling + measured) * rate {
		if i%(rate/burstsASecond) == 0 {
			time.Sleep(time.Second / burstsASecond)
		}
		callers.Go(func() {
			shard, s := i%trioShards, sites[i/trioShards%len(sites)]
			edit := &replica.Edit{Doc: docs[shard], ID: fmt.Sprintf("agent-%d:%d", i%400, i), Base: bases[shard], Patches: []text.Patch{{}}}
			if _, err := s.hosts[shard].Call(t.Context(), edit); err == nil && i >= settling*rate {
				acknowledged.Add(1)
			}
		})
	}
	callers.Wait()
	return int(acknowledged.Load()) * 100 / (measured * ceiling)
}

func TestALoadBelowTheCeilingIsAcknowledgedWithOrWithoutTheThirdSite(t *testing.T) {
	for _, away := range []bool{false, true} {
		withTrio(t, func(t *testing.T, c *trio) {
			c[2].cutOff.Store(away)
			if percent := offer(t, c[:2], ceiling*8/10); percent < 80 {
				t.Errorf("a site is away: %v; offered 80%% of the ceiling, the sites acknowledged %d%%", away, percent)
			}
		})
	}
}

// Promise 15. The inboxes hold more than a caller's patience of work, so without admission the loop comes to work only for callers who have gone.
func TestAnOverloadedNodeAcknowledgesAboutWhatItCan(t *testing.T) {
	for _, times := range []int{3, 5} {
		withTrio(t, func(t *testing.T, c *trio) {
			if percent := offer(t, c[:1], times*ceiling); percent < 80 {
				t.Errorf("offered %d times its ceiling, it acknowledged %d%% of it", times, percent)
			}
		})
	}
}

// Promises 6 and 15.
func TestTwoOverloadedSitesAcknowledgeAboutWhatTheyCanWhileTheThirdIsAway(t *testing.T) {
	for _, times := range []int{2, 5} {
		withTrio(t, func(t *testing.T, c *trio) {
			c[2].cutOff.Store(true)
			if percent := offer(t, c[:2], times*ceiling); percent < 80 {
				t.Errorf("offered %d times their ceiling, they acknowledged %d%% of it", times, percent)
			}
		})
	}
}
