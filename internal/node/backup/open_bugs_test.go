package backup

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
)

// The store keeps up with the edits, but has no time for whole bases.
func TestBugCrashesAtTwoSitesMakeNoHole(t *testing.T) {
	known.Bug(t, "backup-holes-1", "are missing")
	w := newWorld(t, time.Hour, 1<<20)
	w.shipAll()
	for _, s := range w.sites[1:] {
		s.open()
	}
	w.pass(time.Minute)
	for _, s := range w.sites {
		s.ship(0)
	}
	plan, _, err := w.restore("a", time.Time{})
	if must(t, err); timeOf(w.now.Load()).Sub(plan.Reach) > 10*time.Second {
		t.Errorf("the last %v are missing", timeOf(w.now.Load()).Sub(plan.Reach))
	}
}
