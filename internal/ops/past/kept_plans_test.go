package past

import (
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
)

func TestARestoreThatOutlastsItsRequestIsNotPlannedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ps keptPlans
		plans := 0
		try := func(version string, takes time.Duration) {
			var edit docs.Edit
			err := ps.plan(Restoration{Doc: "lease", ID: "ann:1", Version: version}, &edit, func() error {
				time.Sleep(takes)
				plans, edit.Patches = plans+1, []docs.Patch{{Insert: version}}
				return nil
			})
			if err != nil || edit.Patches[0].Insert != version {
				t.Fatalf("the restore of %s got %+v, %v", version, edit.Patches, err)
			}
		}
		try("long ago", 2*node.ReadWithin)
		if try("long ago", 2*node.ReadWithin); plans != 1 {
			t.Errorf("two tries made %d plans", plans)
		}
		try("just now", 0)
		if time.Sleep(planKept + time.Second); plans != 2 || ps.count() > 0 {
			t.Errorf("%d plans were made, and %d are still kept", plans, ps.count())
		}
	})
}

func (ps *keptPlans) count() int {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return len(ps.byRequest)
}
