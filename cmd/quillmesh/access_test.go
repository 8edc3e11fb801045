package main

import (
	"path/filepath"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestAShareThatWasMadeTwiceEndsAndAWallOnNothingWarns(test *testing.T) {
	test.Parallel()
	t := terminal{T: test, dir: test.TempDir()}
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}, Secure: true})
	t.write(auth.CAFile, string(cluster.CA))
	t = t.at(cluster.Nodes[0]).with("QUILLMESH_CA=" + filepath.Join(t.dir, auth.CAFile))
	t = t.with("QUILLMESH_CREDENTIAL=" + cluster.Credential("root", auth.Administrator))
	t.write("lease.txt", "Rent is due.")
	t.says("", "import", "acme-lease", "lease.txt")
	t.says("", "import", "acm", "lease.txt")

	t.says("", "share", "acme-lease", "--name", "bob")
	t.says("", "share", "acme-lease", "--name", "ann")
	id, err := t.try("share", "acme-lease", "--name", "ann")
	t.check(err)
	t.says("", "share", "acme-lease", "--end", strings.TrimSpace(id))
	if left, err := t.try("share", "acme-lease"); err != nil || strings.Contains(left, `"ann"`) || !strings.Contains(left, `"bob"`) {
		t.Errorf("only Bob should have a share: %s, %v", left, err)
	}

	t.says(`matches "acme". To cover acme-lease, raise a wall on "acme*"`, "wall", "w1", "--docs", "acme", "--name", "ann")
	t.says(`matches "acne-*". Check the spelling`, "wall", "w2", "--docs", "acme-*,acne-*", "--name", "ann")
	if out, err := t.try("wall", "w3", "--docs", "*,acm,acm*,acme-*,acme-lease,acme-lease*", "--name", "ann"); err != nil || out != "" {
		t.Errorf("a wall whose terms all match gave %q, %v", out, err)
	}
}
