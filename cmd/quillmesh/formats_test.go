package main

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// asPowerShellSaves is UTF-16, with Windows' line ends.
func asPowerShellSaves(text string) string {
	saved, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
	return saved
}

func TestOrdinaryFilesAreReadOrRefusedByName(test *testing.T) {
	test.Parallel()
	nodes := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[0])
	replace := func(file, want string) {
		t.Helper()
		out, err := t.try("read", "fees", "--json")
		t.check(err)
		var seen client.Document
		t.check(json.Unmarshal([]byte(out), &seen))
		t.write("fees.txt", file)
		t.says("", "import", "fees", "fees.txt", "--replace", "--base", seen.Version)
		t.says("", "export", "fees", "now.txt")
		t.holds("now.txt", want)
	}
	t.write("fees.txt", asPowerShellSaves("1. Fees\nZoë pays 5.\n"))
	t.says("", "import", "fees", "fees.txt")
	t.says("1. Fees\nZoë pays 5.\n", "export", "fees", "-")
	replace("\ufeff1. Fees\r\nZoë pays 6.\r\n", "1. Fees\nZoë pays 6.\n")

	// An edit's own line end stays, also through a file.
	t.says("", "edit", "fees", "--old", "Fees", "--new", "Fees\r\nNet")
	replace("1. Fees\r\nNet\nZoë pays 7.\n", "1. Fees\r\nNet\nZoë pays 7.\n")

	t.write("fees.rtf", `{\rtf1 Fees}`)
	t.refuses("read or write .rtf", "import", "other", "fees.rtf")
	t.refuses("read or write .pdf", "export", "fees", "final.PDF")
	t.refuses("cannot go to -", "backup", "-")
	t.refuses("cannot go to -", "disk", "save", "-")
}

func TestFilesThatWindowsSavedServeForSettingsAndKeys(test *testing.T) {
	test.Parallel()
	cluster := labtest.Start(test, lab.Config{Delays: &lab.Delays{}, Secure: true})
	t := terminal{T: test, dir: test.TempDir()}.at(cluster.Nodes[0])
	t.write("theirs.pem", asPowerShellSaves(string(cluster.CA)))
	t.write("credential", asPowerShellSaves(cluster.Credential("ann", "editor")+"\n"))
	t.says("", "list", "--ca", "theirs.pem", "--credential-file", "credential")
	t.write("empty", "\r\n")
	t.refuses("empty is empty", "list", "--ca", "theirs.pem", "--credential-file", "empty")
	t.refuses("empty is empty", "list", "--ca", "empty", "--credential-file", "credential")

	t.write("cluster.toml", asPowerShellSaves(`node = [
		{site = "a", name = "a", peer = "a.example:1", url = "https://a.example:2"},
		{site = "b", name = "b", peer = "b.example:1", url = "https://b.example:2"},
		{site = "c", name = "c", peer = "c.example:1", url = "https://c.example:2"},
	]`))
	t.says("Copy each node's directory", "init", ".")
	const lasts = 90 * day
	out, err := t.try("credential", "bob", "--docs", "*", "--expires", "90d")
	t.check(err)
	until, err := time.Parse(time.RFC3339, strings.Fields(out[strings.Index(out, "until "):])[1])
	if left := time.Until(until); err != nil || left > lasts || left < lasts-time.Hour {
		t.Errorf("90 days end at %v: %v", until, err)
	}
}
