package main

import (
	"path/filepath"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// startSecure also gives a way to act under a credential.
func startSecure(test *testing.T) (_ terminal, _ lab.Group, as func(string, auth.Role) terminal) {
	t := terminal{T: test, dir: test.TempDir()}
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}, Secure: true})
	nodes := cluster.Nodes
	t.write(auth.CAFile, string(cluster.CA))
	t = t.at(nodes[0]).with("QUILLMESH_CA=" + filepath.Join(t.dir, auth.CAFile))
	return t, nodes, func(name string, role auth.Role) terminal {
		return t.with("QUILLMESH_CREDENTIAL=" + cluster.Credential(name, role))
	}
}

func TestARestoredClusterLetsInOnlyAdministratorsUntilItIsReopened(test *testing.T) {
	test.Parallel()
	t, nodes, as := startSecure(test)
	root, ann, leaver := as("root", auth.Administrator), as("ann", auth.Editor), as("leaver", auth.Editor)
	t.write("sale.txt", agreement)
	ann.says("", "import", "contract", "sale.txt")
	for _, n := range nodes {
		root.at(n).says("", "disk", "save", n.Name+".tar.zst")
	}
	restore := func(restored, blank lab.Group) {
		t.check(restored.Wipe())
		t.check(blank.Wipe())
		for _, n := range restored {
			t.says("", "disk", "restore", n.Name+".tar.zst", n.Data)
		}
		t.check(restored.Start())
		t.check(blank.Start())
		labtest.WaitReady(test, nodes)
	}

	restore(nodes[:1], nil)
	ann.says(agreement, "read", "contract")
	root.says("no restore waits", "reopen")

	restore(nodes[:2], nodes[2:])
	for _, n := range nodes {
		leaver.at(n).refuses("only administrators", "read", "contract", "--timeout", "2s")
		ann.at(n).says("quillmesh reopen", "status")
	}
	root.says(agreement, "read", "contract")
	root.says("Revoked", "revoke", "--name", "leaver")
	root.refuses("--yes", "reopen")
	root.says("The cluster is open.", "reopen", "--yes")
	for _, n := range nodes {
		ann.at(n).says(agreement, "read", "contract")
		leaver.at(n).refuses("revoked", "read", "contract")
	}
}

func TestStatusAndReopenSayWhatMixedBackupsGaveUp(test *testing.T) {
	test.Parallel()
	t, nodes, as := startSecure(test)
	root := as("root", auth.Administrator)
	t.write("sale.txt", agreement)
	root.says("", "import", "contract", "sale.txt")
	root.says("", "wall", "ann", "--docs", "contract", "--name", "ann")
	for _, n := range nodes {
		root.at(n).says("", "disk", "save", n.Name+".tar.zst")
	}
	restore := func(copies ...string) {
		t.check(nodes.Wipe())
		for i, n := range nodes {
			t.says("", "disk", "restore", copies[i]+".tar.zst", n.Data)
		}
		t.check(nodes.Start())
		labtest.WaitReady(test, nodes)
	}
	restore(nodes[0].Name, nodes[1].Name, nodes[2].Name)
	root.says("The cluster is open.", "reopen", "--yes")
	root.says("", "wall", "ann", "--lift")
	for _, guest := range []string{"bob", "cy"} {
		root.says("", "share", "contract", "--name", guest)
	}
	root.at(nodes[2]).says("", "disk", "save", "later.tar.zst")

	restore(nodes[0].Name, nodes[1].Name, "later")
	const warning = "2 of the shares and 1 of the liftings of walls were given up"
	for _, n := range nodes {
		root.at(n).eventually(warning, "status")
	}
	root.refuses(warning, "reopen")
	root.says(warning, "reopen", "--yes")
	if out, err := root.try("status"); err != nil || strings.Contains(out, "given up") {
		test.Errorf("once the cluster is open, status gives %v and\n%s", err, out)
	}
}
