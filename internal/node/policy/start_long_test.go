//go:build long

package policy_test

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/node/store"
)

// It logs the times and the memory, which are in journal/decisions/matters.md, and judges only that nothing is lacking.
func TestANodeStartsWithAFirmsMatters(t *testing.T) {
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Delays: &lab.Standard})
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	far := c.Nodes[2]
	restart := func(how string, meanwhile func(), matter string) {
		for range 3 {
			far.Kill()
			meanwhile()
			began := time.Now()
			must(far.Start())
			labtest.WaitReady(t, lab.Group{far})
			took := time.Since(began)
			c.Want(200, c.Once(far, c.Admin, "GET /v1/matters/"+matter, ""))
			time.Sleep(2 * time.Second)
			usage, _ := far.Usage()
			t.Logf("%s: ready after %v, and then %d MB resident, of at most %d", how, took.Round(10*time.Millisecond), usage.Resident/1e6, usage.Peak/1e6)
		}
	}
	change := func() { c.Want(200, c.Do(c.Nodes[0], c.Admin, "PUT /v1/matters/new", `{"title":"New"}`)) }
	wipe := func() { must(far.Wipe()) }
	restart("one matter", change, "new")
	restart("one matter, and a blank disk", wipe, "new")

	c.Nodes.Kill()
	rows := policy.ManyMatters()
	for _, n := range c.Nodes {
		disk, err := store.Open(n.Data)
		must(err)
		must(disk.Commit(rows))
		must(disk.Close())
	}
	must(c.Nodes.Start())
	labtest.WaitReady(t, c.Nodes)
	restart("100,000", change, "matter-99999")
	restart("100,000, and a blank disk", wipe, "matter-99999")
}
