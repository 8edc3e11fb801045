package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"quillmesh.dev/quillmesh/internal/kv"
)

// The law: every range is covered, by few, and these take in no more than the shards that the ranges lie in.
func TestJoinedRangesAreFewAndCoverAll(t *testing.T) {
	const shardKeys, keyBytes = 1000, leastGap / 4
	key := func(n int) string { return fmt.Sprintf("%06d", n) }
	bytesIn := func(r keyRange) (uint64, error) {
		var from, to uint64
		_, err := fmt.Sscanf(r.from+" "+r.to, "%d %d", &from, &to)
		return (to - from) * keyBytes, err
	}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var asked []keyRange
		shards := random.Perm(mostRanges)[:1+random.IntN(mostRanges)]
		for range 1 + random.IntN(1<<random.IntN(11)) {
			from := shards[random.IntN(len(shards))]*shardKeys + random.IntN(shardKeys-20)
			asked = append(asked, keyRange{key(from), key(from + 1 + random.IntN(20))})
		}
		joined, err := joinRanges(slices.Clone(asked), bytesIn)
		if err != nil || len(joined) > mostRanges {
			t.Fatalf("seed %d: %d ranges: %v", seed, len(joined), err)
		}
		for _, a := range asked {
			if !slices.ContainsFunc(joined, func(r keyRange) bool { return r.from <= a.from && a.to <= r.to }) {
				t.Fatalf("seed %d: %v is left out", seed, a)
			}
		}
		var taken uint64
		for _, r := range joined {
			bytes, _ := bytesIn(r)
			taken += bytes
		}
		if most := uint64(min(len(shards)*shardKeys, len(asked)*shardKeys/2)) * keyBytes; taken > most {
			t.Fatalf("seed %d: %d ranges in %d shards take in %d bytes, and not %d", seed, len(asked), len(shards), taken, most)
		}
	}
}

// With a compaction for each, erasing 2,000 documents at a busy node would have taken far longer than the contract allows.
func TestScrubOfManyRangesBesideWritesTakesFewCompactions(t *testing.T) {
	t.Parallel()
	dir, secret := t.TempDir(), noise(1000, 24)
	s, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	s.stop() // The test scrubs.
	s.workers.Wait()
	var filling, erasing, busy kv.Batch
	for i := range 2000 {
		table := kv.Table(fmt.Sprintf("%04d/", i))
		filling.Set(table.Named("erased"), secret)
		busy.Set(table.Named("kept"), []byte{1})
		erasing.Delete(table.Named("erased"))
		erasing.Scrub(table, table.End())
	}
	for _, batch := range []kv.Batch{filling, busy, erasing} {
		if err := s.Commit(batch); err != nil {
			t.Fatal(err)
		}
	}
	const mostCompactions = 7 * mostRanges // one for each level
	ctx, giveUp := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	writing.Go(func() {
		for ctx.Err() == nil && s.db.Metrics().Compact.Count <= mostCompactions && s.Commit(busy) == nil {
		}
		giveUp()
	})
	err = s.scrub(ctx)
	giveUp()
	writing.Wait()
	if err != nil {
		t.Fatalf("after %d compactions: %v", s.db.Metrics().Compact.Count, err)
	}
	s.db.TestOnlyWaitForCleaning()
	if found := filesWith(dir, secret); len(found) > 0 {
		t.Errorf("it is still in %v", found)
	}
}
