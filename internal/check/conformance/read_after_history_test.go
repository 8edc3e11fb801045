package conformance

import (
	"os"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// In the planted build, a node applies no entry and has no history ready while the file that its variable LAG names exists.
func TestAReadIsNoOlderThanAHistoryThatAnotherSiteGave(t *testing.T) {
	const lags = `if _, err := os.Stat(os.Getenv("LAG")); err == nil `
	build := labtest.PlantAll(t,
		labtest.Change{File: "core/replica/apply.go", From: "import (", To: `import ("os"`},
		labtest.Change{File: "core/replica/apply.go", From: "func (r *Replica) apply() {", To: "func (r *Replica) apply() {" + lags + "{ return }"},
		labtest.Change{File: "ops/past/elsewhere.go", From: "import (", To: `import ("os"`},
		labtest.Change{File: "ops/past/elsewhere.go", From: "page, err := o.history(ctx, q, true)", To: "page, err := o.history(ctx, q, true); outer := &err;" + lags + "{ *outer = service.ErrHistoryUnready }"})
	_, v, _, n := startFallible(t, lab.Config{Binary: build(t), Delays: &lab.Delays{}, Prepare: func(n *lab.Node) error {
		n.Env = append(slices.Clone(n.Env), "LAG="+n.Data+".lag")
		return nil
	}})
	appendWords(t, n, "d", "Terms. ")
	must(t, os.WriteFile(n.Data+".lag", nil, 0o600))
	appendWords(t, v, "d", "LATER ")
	history := tryAsk(n, "GET /v1/docs/d/history", "")
	if read := tryAsk(n, "GET /v1/docs/d", ""); strings.Contains(history.body, "LATER") && read.status == 200 && !strings.Contains(read.Text, "LATER") {
		t.Errorf("after the history %s, a read gives %q", history.body, read.Text)
	}
	must(t, os.Remove(n.Data+".lag"))
	eventually(t, "the whole history", func() bool { return strings.Contains(tryAsk(n, "GET /v1/docs/d/history", "").body, "LATER") })
}
