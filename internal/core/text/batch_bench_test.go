package text

import (
	"slices"
	"testing"
	"time"
)

// BenchmarkBatches merges at Hot's rate, as a replica that is behind does. Its window is shorter than Hot's.
func BenchmarkBatches(b *testing.B) {
	l := load{clauses: 3000, perSecond: 50_000, writers: 5000, window: 150_000, edits: 300_000}
	edits := l.generate()
	for b.Loop() {
		d, start, allocated := New(), time.Now(), memStats().Mallocs
		var behind trail
		var changes []Change
		for some := range slices.Chunk(edits, tidyEvery) {
			changes = d.ApplyAll(some, changes[:0])
			if behind.follow(d, l.window) {
				tidyAll(d)
			}
		}
		b.ReportMetric(time.Since(start).Seconds()*1e6/float64(len(edits)), "edit-µs")
		b.ReportMetric(float64(memStats().Mallocs-allocated)/float64(len(edits)), "allocs/edit")
	}
}
