package loop

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A watch shows that freshness as its last news, though the replica may go on to changes that the subscription lacks.
func TestABrokenSubscriptionKeepsTheFreshnessOfItsHead(t *testing.T) {
	for lag, want := range map[mesh.Instant]mesh.Instant{0: 5, 3: 3} {
		s := &Subscription{host: &Host{}, wake: make(chan struct{}, 1)}
		s.host.freshAt.Store(5)
		s.setLag(lag != 0, lag)
		s.interrupt()
		s.setLag(false, 0)
		s.host.freshAt.Store(9)
		if drawn, ok := s.Draw(nil); ok || drawn.FreshAt != want {
			t.Errorf("it is fresh at %d, and not %d; whole: %v", drawn.FreshAt, want, ok)
		}
	}
}
