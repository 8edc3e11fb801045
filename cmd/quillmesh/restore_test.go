package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// A zip's directory has no checksum.
func TestRestoreNoticesADamagedNameInAZip(test *testing.T) {
	test.Parallel()
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}})
	t := terminal{T: test, dir: test.TempDir()}.at(cluster.Nodes[0])
	t.write("lease.txt", "Draft.")
	t.says("", "import", "lease", "lease.txt")
	c, err := client.New(client.Config{URLs: cluster.Nodes.URLs()})
	t.check(err)
	defer c.Close()
	lease, err := c.Read(t.Context(), "lease", client.ReadOptions{Fresh: true})
	t.check(err)
	t.check(c.NameVersion(t.Context(), "lease", "signed", lease.Version))
	t.says("", "backup", "firm.zip")
	t.says("Restored 1 documents", "restore", "firm.zip")

	sound, err := os.ReadFile(filepath.Join(t.dir, "firm.zip"))
	t.check(err)
	for _, damage := range [][3]string{
		{"docs/lease", "dncs/lease", "docs/lease"},
		{"docs/lease", "docs/ldase", "docs/lease"},
		{"versions/lease/signed", "versions/ldase/signed", "versions/lease/signed"},
		{"authors/lease", "autinrs/lease", "autinrs/lease"},
		{"authors/lease", "authors/ldase", "authors/ldase"},
	} {
		at := strings.LastIndex(string(sound), damage[0])
		t.write("damaged.zip", string(sound[:at])+damage[1]+string(sound[at+len(damage[0]):]))
		t.refuses(damage[2], "restore", "damaged.zip")
	}
	t.refuses("no_such_document", "read", "ldase", "--fresh")
}
