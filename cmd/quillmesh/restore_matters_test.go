package main

import (
	"archive/zip"
	"bytes"
	"io"
	"testing"
)

func TestARestoreAsksAboutADocumentThatWasInTwoMatters(test *testing.T) {
	test.Parallel()
	t := newSecureTerminal(test, test.TempDir())
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	for name, text := range map[string]string{
		"manifest.json":  `{"docs":{"letter":""},"matters":2,"filings":{"letter":["bid","sale"]}}`,
		"matters.ndjson": `{"id":"bid","restricted":true,"team":[{"name":"ann","role":"editor"}]}{"id":"sale","restricted":true,"team":[{"name":"root","role":"editor"}]}`,
		"docs/letter":    "Privileged.",
	} {
		file, err := archive.Create(name)
		t.check(err)
		_, err = io.WriteString(file, text)
		t.check(err)
	}
	t.check(archive.Close())
	t.write("firm.zip", content.String())
	t.refuses(`["bid" "sale"]`, "restore", "firm.zip")
	t.Want(404, t.Do(t.Nodes[0], t.Admin, "GET /v1/docs/letter?fresh=true", ""))
	t.Want(201, t.Do(t.Nodes[0], t.Admin, "PUT /v1/docs/letter", ""))
	t.refuses(`["bid" "sale"]`, "restore", "firm.zip")
	t.says("", "refile", "letter", "sale")
	t.says("Restored 1 documents", "restore", "firm.zip")
	t.says("Privileged.", "read", "letter")
}
