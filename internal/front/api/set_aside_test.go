//go:build long

package api

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/node/store"
)

// A store that was set aside may hold the last copy of something, so it is kept until its site has been refilled, or both others are sound.
func TestBugStoreThatWasSetAsideKeepsErasedText(t *testing.T) {
	t.Parallel()
	known.Bug(t, "known-40", "still has the erased text")
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	n := f.Nodes[0]
	f.write(n, "acme", secret)
	f.once(n, f.admin, "DELETE /v1/docs/acme", "")
	f.definitely(n, f.admin, "GET /v1/docs/acme", "", 404)
	f.Nodes.Kill()
	aside, err := store.SetAside(n.Data)
	f.must(err)
	// The node may have cleaned its disk just before the kill, but could not have cleaned a table that it cannot read.
	f.must(os.WriteFile(filepath.Join(aside, "999999.sst"), []byte(secret), 0o600))
	f.must(n.Start())
	holding := func() (found string) {
		filepath.WalkDir(aside, func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(secret)) {
				found = path
			}
			return nil
		})
		return found
	}
	for end := time.Now().Add(5 * time.Minute); holding() != ""; time.Sleep(time.Second) {
		if time.Now().After(end) {
			t.Fatalf("after five minutes %s still has the erased text", holding())
		}
	}
}
