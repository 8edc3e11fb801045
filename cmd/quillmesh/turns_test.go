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
	t.refuses("our own copy", "receive", "ours", "1.docx")

	// A clean file may be signed, so the command says whether they have its text.
	t.says("not the same as the other side's last file", "export", "ours", "final.docx", "--clean")
	theirs, err := client.All(c.Suggestions(t.Context(), "ours", "", client.ReadOptions{Fresh: true}))
	t.check(err)
	_, err = c.Accept(t.Context(), "ours", theirs.Items[0].ID)
	t.check(err)
	t.says("Our text is the same as theirs", "receive", "ours", "unmarked.docx", "--turn", "one")
	t.says("This text is the same", "export", "ours", "final.docx", "--clean")

	// Another deal's file is taken, but a person must say that it is right before its words go out.
	t.says("", "import", "other", "1.docx")
	was, err = c.Read(t.Context(), "other", client.ReadOptions{})
	t.check(err)
	_, err = c.Edit(t.Context(), "other", client.Edit{ID: "zed:1", Base: was.Version, Patches: []client.Patch{{Insert: "Zed pays 80. "}}})
	t.check(err)
	t.says("", "export", "other", "other.docx", "--clean")
	t.says("another deal", "receive", "ours", "other.docx", "--turn", "one", "--replace")
	t.refuses("add --yes", "send", "ours", "3.docx", "--id", "three")
	t.says("Turn three has version", "send", "ours", "3.docx", "--id", "three", "--yes")
	t.says("Turn three has version", "send", "ours", "3.docx", "--id", "three")
}
