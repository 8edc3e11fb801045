package main

import (
	"archive/zip"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestTheTextAtATimeIsNotTakenFromACutOffSite(test *testing.T) {
	test.Parallel()
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}})
	nodes := cluster.Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[1])
	t.write("lease.txt", "Pay in 30 days.\nEnd.\n")
	t.says("", "import", "lease", "lease.txt")
	t.at(nodes[0]).says("30 days", "read", "lease", "--fresh")
	cluster.Isolate(nodes[:1], lab.Silent)
	time.Sleep(3 * time.Second)

	t.says("", "edit", "lease", "--old", "End.", "--new", "The deposit is refundable.\nEnd.")
	moment := momentApart()
	t.says("", "edit", "lease", "--old", "30", "--new", "300")
	const want = "Pay in 30 days.\nThe deposit is refundable.\nEnd.\n"
	t.says(want, "earlier", "lease", moment)

	// Her nearest site is the one that is cut off.
	near := t.with("QUILLMESH_URL=" + strings.Join(nodes.URLs(), ","))
	if out, err := near.try("earlier", "lease", moment); err == nil && out != want && !strings.Contains(out, "stale") {
		t.Errorf("the text at %s was %q, but the command prints %q without a warning", moment, want, out)
	}
	out, err := near.try("earlier", "lease", moment, "--restore", "--base", t.base("conflicts", "lease"), "--timeout", "1m")
	if text := t.text("lease"); err != nil || text != want {
		t.Errorf("going back to %s deleted a clause that was acknowledged before then: the text is %q, and the command said %q", moment, text, out)
	}
}

func TestCommandsAtACutOffSiteMoveOnOrSayThatItIsStale(test *testing.T) {
	test.Parallel()
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}})
	nodes := cluster.Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[1])
	t.write("old.txt", "Draft.")
	t.at(nodes[0]).says("", "import", "old", "old.txt")
	time.Sleep(time.Second)
	cluster.Isolate(nodes[:1], lab.Silent)
	time.Sleep(3 * time.Second)
	t.write("lease.txt", "Pay in 30 days.\n")
	t.says("", "import", "lease", "lease.txt")
	t.says("", "edit", "lease", "--old", "30", "--new", "45", "--tokens", "5")
	t.says("", "backup", "firm.zip")

	near := t.with("QUILLMESH_URL=" + strings.Join(nodes.URLs(), ","))
	out, err := near.try("backup", "firm.zip", "--timeout", "1m")
	archive, zipErr := zip.OpenReader(filepath.Join(t.dir, "firm.zip"))
	t.check(zipErr)
	defer archive.Close()
	if _, missing := archive.Open("docs/lease"); missing != nil && !strings.Contains(out, "stale") {
		t.Errorf("the backup no longer has the acknowledged document, and the command's error is %v", err)
	}
	if out, err := near.try("budget", "old"); err == nil && !strings.Contains(out, "stale") {
		t.Errorf("the budget does not say that the site is stale: %q", out)
	}
	for _, args := range [][]string{{"list"}, {"pool", "--ledger"}, {"spend"}} {
		if out, err := near.try(args...); err == nil && !strings.Contains(out, "lease") && !strings.Contains(out, "stale") {
			t.Errorf("%q lacks the document, and does not say that the site is stale: %q", args, out)
		}
	}
}

func TestAZipIsNeverTakenAtACutOffSite(test *testing.T) {
	test.Parallel()
	for _, cut := range []lab.Cut{lab.Reset, lab.Silent} {
		cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}})
		good, far := cluster.Nodes[0], cluster.Nodes[2]
		t := terminal{T: test, dir: test.TempDir()}.at(good)
		t.write("draft.txt", "Draft.")
		t.says("", "import", "lease", "draft.txt")
		t.at(far).says("Draft.", "read", "lease", "--fresh")
		cluster.Isolate(lab.Group{far}, cut)
		t.says("", "edit", "lease", "--old", "Draft.", "--new", "Draft. Signed.")
		t.says("", "import", "merger", "draft.txt")

		t.at(far).refuses("behind", "backup", "firm.zip", "--timeout", "10s")
		t.says("", "backup", "firm.zip", "--timeout", "10s", "--url", far.URL+","+good.URL)
		archive, err := zip.OpenReader(filepath.Join(t.dir, "firm.zip"))
		t.check(err)
		defer archive.Close()
		for name, want := range map[string]string{"docs/lease": "Draft. Signed.", "docs/merger": "Draft."} {
			if got, err := fs.ReadFile(archive, name); string(got) != want {
				t.Errorf("%s is %q, %v", name, got, err)
			}
		}
	}
}

func TestAnEditWithoutABaseQuotesTheNewestText(test *testing.T) {
	test.Parallel()
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}})
	nodes := cluster.Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[1])
	t.write("lease.txt", "Pay within 30 days.\n")
	t.says("", "import", "lease", "lease.txt")
	t.at(nodes[0]).says("30 days", "read", "lease", "--fresh")
	cluster.Isolate(nodes[:1], lab.Silent)
	t.says("", "edit", "lease", "--old", "30", "--new", "45")

	near := t.with("QUILLMESH_URL=" + strings.Join(nodes.URLs(), ","))
	near.refuses("no_match", "edit", "lease", "--old", "30", "--new", "60", "--timeout", "1m")
	near.refuses("exactly once", "comment", "lease", "--on", "30", "Too short.", "--timeout", "1m")
}

func TestTheOperatorsListsSayThatACutOffSiteIsStale(test *testing.T) {
	test.Parallel()
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}})
	t := terminal{T: test, dir: test.TempDir()}.at(cluster.Nodes[0])
	t.write("lease.txt", "Draft.")
	t.says("", "import", "lease", "lease.txt")
	t.says("", "wall", "acme-1", "--docs", "lease", "--name", "ann")
	t.says("", "audit") // It waits until this node has caught up.
	cluster.Isolate(cluster.Nodes[:1], lab.Reset)
	for _, args := range [][]string{{"wall"}, {"share", "lease"}, {"credentials"}, {"audit"}} {
		t.eventually("This site is stale", args...)
	}
	t.says("acme-1", "wall")
}
