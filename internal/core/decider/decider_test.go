package decider

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestAClaimOutlastsACheckpointAndHoldsForOneView(t *testing.T) {
	var s State
	s.Claim(2)
	s = StateFrom(s.Proto())
	if s.BeginView(mesh.Everyone); s.Site() != 2 {
		t.Errorf("site %d decides after the claim", s.Site())
	}
	s.Appoint(1)
	if s.BeginView(mesh.Everyone); s.Site() != 1 {
		t.Errorf("site %d decides a view later", s.Site())
	}
}
