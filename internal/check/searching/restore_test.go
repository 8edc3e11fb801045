package searching

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/index"
)

// A restore deletes the index. One node gets its own back, and must notice. The second time, the places that it has passed are used yet again.
func TestTheIndexFollowsARestoreBackInTime(t *testing.T) {
	t.Parallel()
	r, dir := start(t, lab.Config{}), t.TempDir()
	n := r.Nodes[0]
	command := func(args ...string) {
		if output, err := exec.CommandContext(t.Context(), n.Binary, args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, output)
		}
	}
	r.create(n, "lease", "Thirty days.")
	for _, n := range r.Nodes {
		r.ok(n, "", "GET /v1/docs?fresh=true", "")
		command("disk", "save", filepath.Join(dir, n.Name), "--url", n.URL, "--timeout", "1m")
	}
	for _, later := range []string{"ninety", "twelve"} {
		r.write(n, "lease", "/edits", patch(0, 6, later))
		r.write(n, "lease", "/comments", `"from":0,"to":3,"text":"Look.","mentions":["ann"]`)
		for _, n := range r.Nodes {
			r.awaitIndexed(n)
		}
		if r.must(r.Nodes.Stop()); !keeps(n, later) {
			t.Fatalf("the index's files do not have %q to begin with", later)
		}
		r.must(os.Rename(filepath.Join(n.Data, index.Folder), n.Data+".index"))
		for _, n := range r.Nodes {
			r.must(os.RemoveAll(filepath.Join(n.Data, "store")))
			if command("disk", "restore", filepath.Join(dir, n.Name), n.Data); keeps(n, later) {
				t.Errorf("the restore has left %q at %s", later, n)
			}
		}
		r.must(os.Rename(n.Data+".index", filepath.Join(n.Data, index.Folder)), r.Nodes.Start())
		labtest.WaitReady(t, r.Nodes)
		if found, needs := docsOf(r.search(n, "", "thirty", "")), r.rows(n, "&needs=me&author=ann"); found != "lease" || len(needs) > 0 {
			t.Errorf("once %q is given up, the older word finds %q, and ann is needed in %v", later, found, needs)
		}
		r.Eventually("the word that was given up has left the index's files", func() bool { return !keeps(n, later) })
	}
}

// That begins a new timeline, as a restore does, but loses nothing.
func TestTheIndexOutlastsARestartOfAllTheMachines(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{})
	n := r.Nodes[0]
	r.create(n, "lease", "Thirty days.")
	r.create(n, "loan", "Thirty days.")
	r.awaitIndexed(n)
	r.must(n.Stop())
	r.write(r.Nodes[1], "loan", "/edits", patch(0, 6, "Ninety"))
	r.must(r.Nodes.Stop(), r.Nodes.PowerOff(), r.Nodes.Start())
	labtest.WaitReady(t, r.Nodes)
	r.awaitIndexed(n)
	if old, changed := docsOf(r.search(n, "", "thirty", "")), docsOf(r.search(n, "", "ninety", "")); old != "lease" || changed != "loan" {
		t.Errorf("the searches find %q and %q", old, changed)
	}
	if !strings.Contains(r.ok(n, "", "GET /metrics", "").Body, "\nquillmesh_search_indexed_total 1\n") {
		t.Error("more has been indexed than the one document that changed")
	}
}
