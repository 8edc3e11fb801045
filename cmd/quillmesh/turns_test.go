package main

import (
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/prose"
)

// The other side uses the product too, on a document of their own.
func TestNegotiatingFromTheCommandLine(test *testing.T) {
	test.Parallel()
	node := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes[0]
	t := terminal{T: test, dir: test.TempDir()}.at(node)
	c, err := client.New(client.Config{URLs: []string{node.URL}})
	t.check(err)
	_, err = c.ImportWord(t.Context(), "ours", prose.New(1).WordContract(prose.WordOptions{Size: 5000}))
	t.check(err)
	t.refuses("no reply has come yet", "send", "ours", "1.docx", "--as", "Us")
	t.says("Turn one has version", "send", "ours", "1.docx", "--as", "Us", "--against", "none", "--id", "one")

	t.says("", "import", "theirs", "1.docx")
	was, err := c.Read(t.Context(), "theirs", client.ReadOptions{})
	t.check(err)
	_, err = c.Edit(t.Context(), "theirs", client.Edit{ID: "olga:1", Base: was.Version, Patches: []client.Patch{{Insert: "Binding "}}})
	t.check(err)
	t.says("", "send", "theirs", "2.docx", "--as", "Them", "--against", "import")

	t.says("", "send", "ours", "again.docx", "--against", "none")
	t.says("It answers turn one. Suggestions: 1. Of those, untracked: 0.", "receive", "ours", "2.docx")
	t.says("Them", "suggestions", "ours")
	t.says("received by", "turns", "ours")
	t.says("", "export", "theirs", "unmarked.docx", "--clean")
	t.refuses("does not say which turn", "receive", "ours", "unmarked.docx")
	t.says("Suggestions: 0.", "receive", "ours", "unmarked.docx", "--turn", "one")
}
