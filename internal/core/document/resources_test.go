package document

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestNoDebtOfTimeBarsItsPayerForOverAMinute(t *testing.T) {
	r, now := NewResources(1<<30, nil), mesh.Instant(time.Hour)
	for range 240 {
		r.Charge("ann", 10*time.Second, now)
	}
	if !r.Overdrawn("ann", now.Add(59*time.Second)) || r.Overdrawn("ann", now.Add(time.Minute)) {
		t.Errorf("its debt is earned after %v", r.paidUntil["ann"].Sub(now))
	}
}
