package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// One file of a node is damaged. A full backup that says that it succeeded must be one that can be restored.
func TestDiskSaveSucceedsOnlyWithACopyThatCanBeRestored(t *testing.T) {
	t.Parallel()
	r := stage(t, 1)
	n := r.nodes[1]
	r.create("lease", r.clauses(20000))
	for try := 0; try < 30 && !r.at(get("read", "ann", "lease", "?fresh=true&local=true"), n).ok(); try++ {
		time.Sleep(time.Second)
	}
	time.Sleep(2 * time.Second)
	r.end(n, syscall.SIGTERM)
	files := must(filepath.Glob(filepath.Join(r.data(n), "store/files/*")))
	if len(files) == 0 {
		t.Fatal("the paste has no file of its own")
	}
	for _, file := range files[:1] {
		content := must(os.ReadFile(file))
		content[len(content)/2] ^= 0xff
		check(os.WriteFile(file, content, 0o600))
	}
	if !r.startAll("again") {
		t.Fatal("the node did not recover")
	}
	saved := r.path("k1.tar.zst")
	if _, err := r.command("disk", "save", saved, "--url", n.url(), "--ca", r.path("firm/ca.pem"), "--credential-file", r.path("firm/admin.credential"), "--timeout", "30s"); err != nil {
		return // to refuse is honest
	}
	if _, err := r.command("disk", "restore", saved, r.path("restored")); err != nil {
		t.Errorf("disk save succeeded, but: %v", err)
	}
	if !r.healthy(3) {
		t.Log("the node has noticed the damage")
	}
}
