package searching

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// A restore replaces the store alone. The second time, the logs' places that the index has passed are used yet again.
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
		r.awaitIndexed(n)
		if r.must(r.Nodes.Stop()); !keeps(n, later) {
			t.Fatalf("the index's files do not have %q to begin with", later)
		}
		for _, n := range r.Nodes {
			r.must(os.RemoveAll(filepath.Join(n.Data, "store")))
			command("disk", "restore", filepath.Join(dir, n.Name), n.Data)
		}
		r.must(r.Nodes.Start())
		labtest.WaitReady(t, r.Nodes)
		if found, needs := docsOf(r.search(n, "", "thirty", "")), r.rows(n, "&needs=me&author=ann"); found != "lease" || len(needs) > 0 {
			t.Errorf("once %q is given up, the older word finds %q, and ann is needed in %v", later, found, needs)
		}
		r.Eventually("the word that was given up has left the index's files", func() bool { return !keeps(n, later) })
	}
}
