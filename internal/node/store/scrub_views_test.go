package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"quillmesh.dev/quillmesh/internal/kv"
)

// Whatever Pebble did while a backup was open, the scrub that follows leaves nothing of the erased values, and all the
// others.
func TestScrubReachesWhatACompactionKeptForAView(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, dir, secret := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), noise(1000, 24)
			s := must(Open(dir))
			defer s.Close()
			s.stop() // The test says when to scrub.
			s.workers.Wait()

			rows := 100 << (seed % 6) // The larger ones fill several tables.
			key := func(i int) []byte { return fmt.Appendf(nil, "b/%04d", i) }
			erased := random.IntN(rows)
			for i := 0; i < rows; i += 100 {
				var batch kv.Batch
				for j := i; j < i+100; j++ {
					batch.Set(key(j), noise(uint64(2000+j), 4<<10))
				}
				must(0, s.Commit(batch))
			}
			var writing, erasing kv.Batch
			writing.Set(key(erased), secret)
			must(0, s.Commit(writing))

			backup := s.BackupView()
			if seed%2 == 0 {
				erasing.Delete(key(erased))
			} else {
				erasing.DeleteRange(key(erased), key(erased+1))
			}
			if seed < 6 {
				erasing.Scrub([]byte("b/"), []byte("c"))
			} else { // as an erasure asks of a large table
				erasing.Scrub(key(erased), key(erased+1))
			}
			must(0, s.Commit(erasing))
			must(0, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)) // as Pebble does by itself, sooner or later
			backup.Close()

			must(0, s.scrub(t.Context()))
			eventually(t, "the files lose the erased value", func() bool { return len(filesWith(dir, secret)) == 0 })
			kept := 0
			must(0, s.Keys([]byte("b/"), []byte("c"), func([]byte) bool { kept++; return true }))
			if kept != rows-1 {
				t.Errorf("%d rows are left of %d", kept, rows)
			}
		})
	}
}
