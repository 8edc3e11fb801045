package node_test

import (
	"fmt"
	"sync"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestOnlyOneBuildOfAViewWorksOutAnEditsPatches(t *testing.T) {
	earlier := labtest.PlantAll(t,
		labtest.Change{File: "../cmd/quillmesh/version.go", From: `var release = "`, To: `var release = "0.0-`},
		labtest.Change{File: "ops/past/restore.go", From: "return o.planRestore(ctx, r, edit) })",
			To: `return o.planRestore(ctx, r, edit) }); edit.Patches[0].Insert = "other " + edit.Patches[0].Insert`},
		// As a node that is stopping does, it loses every other answer about one document.
		labtest.Change{File: "ops/past/restore.go", From: "ack, err := o.makeRestore(ctx, r)",
			To: `ack, err := o.makeRestore(ctx, r); if loses = !loses && r.Doc == "lost-answer"; loses { return ack, context.Canceled }`},
		labtest.Change{File: "ops/past/restore.go", From: "const compareSteps", To: "var loses bool\nconst compareSteps"},
	)(t)
	c := labtest.StartWithClient(t, lab.Config{})
	old := c.Nodes[2]
	old.Binary = earlier
	must(t, old.Restart())
	labtest.WaitReady(t, c.Nodes)

	prepare := func(path string, at lab.Group) (request string) {
		edit := func(id, base, patch string) string {
			return c.Want(200, c.Do(at[len(at)-1], "", "POST "+path+"/edits", fmt.Sprintf(`{"id":%q,"base":%q,"patches":[{"at":0,%s}]}`, id, base, patch))).Version
		}
		written := edit("ann:1", c.Do(at[0], "", "PUT "+path, "").Version, `"insert":"words"`)
		return fmt.Sprintf(`{"id":"ann:3","base":%q,"version":%q}`, edit("ann:2", written, `"delete":5`), written)
	}
	restore := func(doc string, at lab.Group, want string) {
		t.Helper()
		path := "/v1/docs/" + doc
		request := prepare(path, at)
		var copies sync.WaitGroup
		for _, n := range at {
			copies.Go(func() {
				if answer := c.Do(n, "", "POST "+path+"/restore", request); answer.Status != 200 {
					t.Errorf("%s: %s answers %v", doc, n, answer)
				}
			})
		}
		copies.Wait()
		for _, n := range at {
			if read := c.Do(n, "", "GET "+path+"?fresh=true", ""); read.Text != want {
				t.Errorf("%s: %s gives %v, not %q", doc, n, read, want)
			}
		}
	}
	settle(t, old)
	restore("at-every-site", c.Nodes, "other words")
	restore("at-an-upgraded-site", c.Nodes[:1], "other words")
	request := prepare("/v1/docs/lost-answer", c.Nodes[:1])
	for _, isRetry := range []bool{false, true} {
		answer := c.Want(200, c.Once(c.Nodes[0], "", "POST /v1/docs/lost-answer/restore", request))
		wantWords(t, fmt.Sprintf(`"duplicate":%v`, isRetry), answer)
	}
	old.Pause()
	restore("while-the-old-build-is-silent", c.Nodes[:2], "words")
	old.Resume()
}
