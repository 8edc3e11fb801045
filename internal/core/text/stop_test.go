package text

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
)

func TestABatchIsAbandonedBetweenTwoEdits(t *testing.T) {
	for _, count := range []int{defaultLimits.parallelEdits - 1, batchEdits} {
		d := New()
		d.Apply(&Edit{Patches: []Patch{{Insert: strings.Repeat("words ", 500_000)}}})
		var edits []*Edit
		for i := range count {
			edits = append(edits, &Edit{Base: d.Version(), Seen: d.Version(), Key: uint64(i + 1), Patches: []Patch{{At: i * 1000, Delete: 5}}})
		}
		var asked atomic.Int64
		why := errors.New("stopped")
		stopped := func() error {
			if asked.Add(1) > 3 {
				return why
			}
			return nil
		}
		if err := d.Unless(stopped, func() { d.ApplyAll(edits, nil) }); err != why {
			t.Errorf("a batch of %d edits ended with %v", count, err)
		}
	}
}
