package store

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

func BenchmarkCommit(b *testing.B) {
	for _, writers := range []int{1, 64} {
		b.Run(fmt.Sprint(writers, " writers"), func(b *testing.B) {
			s, value := must(Open(b.TempDir())), noise(1, 150)
			defer s.Close()
			var all sync.WaitGroup
			b.ResetTimer()
			for w := range writers {
				all.Go(func() {
					for n := w; n < b.N; n += writers {
						must(0, s.Commit(set(fmt.Sprintf("%02d/%012d", w, n), value)))
					}
				})
			}
			all.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
		})
	}
}

// BenchmarkCommitBesideImages times a small commit every millisecond while 32 MB images are written.
func BenchmarkCommitBesideImages(b *testing.B) {
	image := noise(1, 32<<20)
	for name, write := range map[string]func(*Store) error{
		"none":       func(*Store) error { return nil },
		"in files":   func(s *Store) error { return s.Commit(set("image", image)) },
		"in the WAL": func(s *Store) error { return s.db.Set([]byte("image"), image, pebble.Sync) },
	} {
		b.Run(name, func(b *testing.B) {
			s := must(Open(b.TempDir()))
			defer s.Close()
			var stop atomic.Bool
			var writer sync.WaitGroup
			writer.Go(func() {
				for ; !stop.Load(); time.Sleep(200 * time.Millisecond) {
					must(0, write(s))
				}
			})
			var waits []time.Duration
			for due := time.Now(); b.Loop(); due = due.Add(time.Millisecond) {
				time.Sleep(time.Until(due))
				start := time.Now()
				must(0, s.Commit(set(fmt.Sprint(len(waits)), image[:150])))
				waits = append(waits, time.Since(start))
			}
			stop.Store(true)
			writer.Wait()
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "max-ms")
		})
	}
}
