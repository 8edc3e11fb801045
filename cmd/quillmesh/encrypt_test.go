package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/prose"
)

// newKey writes a secret key, and returns the public one.
func (t terminal) newKey(file string) string {
	identity, err := age.GenerateHybridIdentity()
	t.check(err)
	t.write(file, identity.String()+"\n")
	return identity.Recipient().String()
}

func TestEncryptedBackups(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[0])
	public := t.newKey("first.key")
	t.write("public.txt", "# the partner's\n"+t.newKey("second.key")+"\n")
	t.newKey("wrong.key")
	t.write("sale.txt", agreement)
	t.says("", "import", "contract", "sale.txt")

	t.says("not encrypted", "backup", "plain.zip")
	t.refuses("--encrypt-to", "backup", "firm.zip.age")
	t.refuses("--encrypt-to", "backup", "firm.zip.age", "--encrypt-to", "first.key")
	t.refuses("--encrypt-to", "backup", "firm.zip.age", "--encrypt-to", "")
	t.says("", "backup", "firm.zip.age", "--encrypt-to", public, "--encrypt-to", "public.txt")
	for _, n := range nodes {
		t.at(n).says("", "disk", "save", n.Name+".age", "--encrypt-to", public)
	}
	for _, file := range []string{"firm.zip.age", nodes[0].Name + ".age"} {
		saved, err := os.ReadFile(filepath.Join(t.dir, file))
		t.check(err)
		if !strings.HasPrefix(string(saved), ageHeader) || strings.Contains(string(saved), "docs/contract") {
			t.Errorf("%s is not encrypted", file)
		}
		t.write("short-"+file, string(saved[:len(saved)-1]))
	}

	t.check(nodes.Wipe())
	first := nodes[0].Name + ".age"
	t.refuses("--identity", "disk", "restore", first, nodes[0].Data)
	t.refuses("cannot be decrypted", "disk", "restore", first, nodes[0].Data, "--identity", "wrong.key")
	t.refuses("cannot be decrypted", "disk", "restore", "short-"+first, nodes[0].Data, "--identity", "first.key")
	for _, n := range nodes {
		t.says("", "disk", "restore", n.Name+".age", n.Data, "--identity", "first.key")
	}
	t.check(nodes.Start())
	t.eventually(agreement, "read", "contract")

	t.check(nodes.Wipe())
	t.check(nodes.Start())
	labtest.WaitReady(test, nodes)
	t.refuses("--identity", "restore", "firm.zip.age")
	t.refuses("cannot be decrypted", "restore", "short-firm.zip.age", "--identity", "second.key")
	t.refuses("cannot be decrypted", "restore", "plain.zip", "--identity", "second.key")
	t.says("Restored 1 documents", "restore", "firm.zip.age", "--identity", "second.key")
	t.says(agreement, "read", "contract")
}

// A file is decrypted 64 KiB at a time, so damage in its middle is met only once the restore is under way.
func TestAnEncryptedBackupWithAFlippedByteIsRefused(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[0])
	public, text := t.newKey("backup.key"), prose.New(1).Contract(1<<20)
	t.write("sale.txt", text)
	t.says("", "import", "contract", "sale.txt")
	t.says("", "backup", "zip.age", "--encrypt-to", public)
	t.says("", "disk", "save", "disk.age", "--encrypt-to", public)
	t.check(nodes.Wipe())
	t.check(nodes.Start())
	labtest.WaitReady(test, nodes)

	for file, restore := range map[string][]string{"zip.age": {"restore", "damaged.age"}, "disk.age": {"disk", "restore", "damaged.age", "data"}} {
		saved, err := os.ReadFile(filepath.Join(t.dir, file))
		t.check(err)
		for _, at := range []int{100, len(saved) / 3, len(saved) / 2, len(saved) - 1} {
			saved[at] ^= 1
			t.write("damaged.age", string(saved))
			saved[at] ^= 1
			t.refuses("", append(restore, "--identity", "backup.key")...)
		}
	}
	if left, _ := os.ReadDir(filepath.Join(t.dir, "data")); len(left) > 0 {
		t.Errorf("the refused restores left %v", left)
	}
	t.says("", "disk", "restore", "disk.age", "data", "--identity", "backup.key")
	t.says("Restored 1 documents", "restore", "zip.age", "--identity", "backup.key")
	t.says(text, "read", "contract")
}
