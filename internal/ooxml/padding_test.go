package ooxml

import (
	"runtime"
	"strings"
	"testing"
)

func TestWhatLiesAroundARootIsJoinedInLinearWork(t *testing.T) {
	padding := strings.Repeat("<??>", 16_000)
	for side, part := range map[string]string{"before": padding + "<hdr/>", "after": "<hdr/>" + padding} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		s := NewStream(strings.NewReader(part))
		prologue, _ := s.Root()
		s.Leave()
		around := prologue + s.End()
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; around != padding || allocated > 200*uint64(len(padding)) {
			t.Errorf("%d of the %d bytes %s the root were kept, and took %d", len(around), len(padding), side, allocated)
		}
	}
}
