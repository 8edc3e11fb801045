package freshness

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestAVoteForARequestBoundsWhatWasAcknowledgedBeforeIt(t *testing.T) {
	request := mesh.Vector{0, 5, 0}
	for why, c := range map[string]struct {
		cast [mesh.Sites]mesh.Vector
		want mesh.Vector
	}{
		"no other site has voted for it":    {[3]mesh.Vector{{9, 9, 9}, {9, 4, 9}, {9, 4, 9}}, mesh.Vector{}},
		"its site voted for the third's":    {[3]mesh.Vector{{9, 9, 2}, {1, 5, 7}}, mesh.Vector{3, 5, 7}},
		"the decider voted for the third's": {[3]mesh.Vector{{9, 9, 8}, {1, 5, 2}}, mesh.Vector{3, 5, 8}},
		"both have voted for it":            {[3]mesh.Vector{{9, 5, 2}, {1, 6, 3}, {1, 5, 8}}, mesh.Vector{3, 5, 3}},
	} {
		got, isKnown := Votes{Cast: c.cast, Committed: mesh.Vector{3, 1, 1}}.AcknowledgedBefore(request)
		if got != c.want || isKnown != (c.want != mesh.Vector{}) {
			t.Errorf("if %s, the bound is %v, known: %v", why, got, isKnown)
		}
	}
}
