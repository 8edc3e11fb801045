package conformance

import (
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// Format 8 logged a restore as a plain edit, with the patches of a comparison. The planted build writes its edits in that format.
func TestOnlyAnEditOfFormat8PassesForARestore(t *testing.T) {
	t.Parallel()
	build := labtest.Plant(t, "core/document/edit.go", "if !e.OfFormat8 {", "if false {")
	c, v, k, _ := startFallible(t, lab.Config{Binary: build(t)})
	first := appendWords(t, v, "d", "Pay in 30 days.")
	second := appendWords(t, v, "d", " Or else.")
	third := appendWords(t, v, "d", " Soon.")
	want(t, v, edits, edit("old:1", third, 0, `{"at":15,"delete":15}`), "200")
	must(t, c.Nodes.Stop())
	for _, n := range c.Nodes {
		n.Binary = labtest.Binary(t)
	}
	must(t, c.Nodes.Start())
	labtest.WaitReady(t, c.Nodes)

	post := func(route, body, outcome string) {
		t.Helper()
		if a := retryFor(k, route, body, time.Minute); a.outcome() != outcome {
			t.Errorf("%s: want %s, got %d %s", body, outcome, a.status, a.body)
		}
	}
	restore := func(id, version, outcome string) {
		t.Helper()
		post("POST /v1/docs/d/restore", fmt.Sprintf(`{"id":%q,"base":%q,"version":%q}`, id, third, version), outcome)
	}
	restore("old:1", first, "200")
	restore("old:1", second, "409 id_reused")
	post(edits, edit("new:1", third, 0, `{"at":15,"delete":15}`), "200")
	restore("new:1", first, "409 id_reused")
}
