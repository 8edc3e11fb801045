//go:build long

package policy

import (
	"runtime"
	"testing"

	"quillmesh.dev/quillmesh/internal/kv"
)

const manyMatters = 100_000

// ManyMatters gives the rows of a firm's, for the test on real nodes.
func ManyMatters() (rows kv.Batch) {
	d := &disk{values: map[string][]byte{}}
	fill(d, 0, manyMatters)
	for key, value := range d.values {
		rows.Set([]byte(key), value)
	}
	return rows
}

func TestAFirmsMattersTakeUnder50MB(t *testing.T) {
	d := &disk{values: map[string][]byte{}}
	fill(d, 0, manyMatters)
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heap()
	l, err := Open(Config{Disk: d})
	taken := heap() - before
	if t.Logf("%.1f MB", float64(taken)/1e6); err != nil || taken > 50e6 || l.records.settings.count != manyMatters {
		t.Errorf("they take %d bytes: %v", taken, err)
	}
}
