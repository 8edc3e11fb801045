package main

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestADiskFromADrillLiftsNoWallAndPutsNoneBack(test *testing.T) {
	test.Parallel()
	t, nodes, as := startSecure(test)
	root, ann, bob := as("root", auth.Administrator), as("ann", auth.Editor), as("bob", auth.Editor)
	t.write("sale.txt", agreement)
	root.says("", "import", "contract", "sale.txt")
	for _, name := range []string{"ann", "bob"} {
		root.says("", "wall", name, "--docs", "contract", "--name", name)
	}
	for _, n := range nodes {
		root.at(n).says("", "disk", "save", n.Name+".tar.zst")
	}
	root.says("", "wall", "ann", "--lift")
	putAway := func(label string) {
		for _, n := range nodes {
			t.check(n.PowerOff())
			t.check(n.SaveDisk(label))
		}
	}
	start := func(g lab.Group) {
		t.check(g.Start())
		labtest.WaitReady(test, nodes)
	}

	putAway("own")
	t.check(nodes.Wipe())
	for _, n := range nodes {
		t.says("", "disk", "restore", n.Name+".tar.zst", n.Data)
	}
	start(nodes)
	root.says("The cluster is open.", "reopen", "--yes")
	root.says("", "wall", "bob", "--lift")
	bob.says(agreement, "read", "contract")
	putAway("drill")
	for _, n := range nodes {
		t.check(n.RestoreDisk("own"))
	}
	start(nodes)

	t.check(nodes[2].PowerOff())
	t.check(nodes[2].RestoreDisk("drill"))
	start(nodes[2:])
	for _, n := range nodes {
		bob.at(n).refuses("forbidden", "read", "contract")
		ann.at(n).says(agreement, "read", "contract")
	}
}

func TestTwoDisksFromBeforeARestoreLiftNoWallWithOrWithoutAnOverride(test *testing.T) {
	test.Parallel()
	t, nodes, as := startSecure(test)
	root, ann, bob := as("root", auth.Administrator), as("ann", auth.Editor), as("bob", auth.Editor)
	t.write("sale.txt", agreement)
	root.says("", "import", "contract", "sale.txt")
	for _, name := range []string{"ann", "bob"} {
		root.says("", "wall", name, "--docs", "contract", "--name", name)
	}
	for _, n := range nodes {
		root.at(n).says("", "disk", "save", n.Name+".tar.zst")
	}
	root.says("", "wall", "bob", "--lift")
	for _, n := range nodes {
		t.check(n.PowerOff())
		t.check(n.SaveDisk("undone"))
	}
	t.check(nodes.Wipe())
	for _, n := range nodes {
		t.says("", "disk", "restore", n.Name+".tar.zst", n.Data)
	}
	t.check(nodes.Start())
	labtest.WaitReady(test, nodes)
	root.says("The cluster is open.", "reopen", "--yes")
	root.says("", "wall", "ann", "--lift")
	wantTheClustersWalls := func(g lab.Group) {
		for _, n := range g {
			bob.at(n).refuses("forbidden", "read", "contract")
			ann.at(n).says(agreement, "read", "contract")
		}
	}

	old, left := nodes[:2], nodes[2]
	for _, n := range old {
		t.check(n.PowerOff())
		t.check(n.RestoreDisk("undone"))
	}
	t.check(old.Start())
	for _, n := range old {
		root.at(n).says("ann", "wall") // It answers once it has compared its list with both others.
	}
	root.at(old[0]).refuses("either side of a restore", "override", old[1].Site, "--yes")
	wantTheClustersWalls(lab.Group{left})

	t.check(old.Wipe())
	t.check(old.Start())
	for _, n := range old {
		root.at(n).says("bob", "wall")
	}
	root.at(old[0]).says("", "override", old[1].Site, "--yes")
	labtest.WaitReady(test, nodes)
	wantTheClustersWalls(nodes)
}
