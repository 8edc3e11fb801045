package attack

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/lab"
	"quillmesh.dev/quillmesh/internal/check/lab/labtest"
	"quillmesh.dev/quillmesh/internal/front/auth"
)

func TestASmallWordFileStaysWithinTheBudget(t *testing.T) {
	t.Parallel()
	const budget = 512_000_000
	cluster := labtest.Start(t, lab.Config{Memory: budget, Secure: true, Delays: &lab.Delays{}})
	mallory := newClient(cluster, "mallory", auth.Editor)
	want(t, "the import", mallory.insist(t.Context(), 0, "PUT /v1/docs/small/docx", repeatedProperties()), 413, "properties")
	for _, n := range cluster.Nodes {
		if usage, err := n.Usage(); err != nil || usage.Peak > budget {
			t.Errorf("%s has had %d MB: %v", n, usage.Peak/1e6, err)
		}
	}
}
