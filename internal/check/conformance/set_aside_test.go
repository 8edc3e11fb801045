//go:build long

package conformance

import (
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/store"
)

// The refill never ends, since its donor withholds the IDs. The minutes of the wait are cut short.
func TestErasedTextLeavesAStoreThatWasSetAsideThoughItsRefillLastsAndASiteIsAway(t *testing.T) {
	t.Parallel()
	hasty := labtest.Change{File: "node/leftovers.go", From: "4 * time.Minute", To: "time.Second"}
	_, v, k, n := startFallible(t, lab.Config{Binary: labtest.PlantAll(t, append(slices.Clone(withholding), hasty)...)(t), Prepare: func(n *lab.Node) error {
		n.Env = append(slices.Clone(n.Env), "WITHHOLD=IDs")
		return nil
	}})
	d := plainDoc(t, v, "Our floor is 80.")
	v.Kill()
	fillLog(t, k, mesh.ShardOf(d.path[len("/v1/docs/"):]))
	want(t, k, "DELETE "+d.path, "", "204")
	_, err := store.SetAside(v.Data)
	must(t, err)
	n.Kill()
	must(t, v.Start())
	eventually(t, "the old store be emptied", func() bool { return len(store.Leftovers(v.Data)) == 0 })
	if statusOf(v).Backfilled {
		t.Error("the refill has ended")
	}
}
