package main

import (
	"encoding/json"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/prose"
)

func TestCheckingFromTheCommandLine(test *testing.T) {
	test.Parallel()
	node := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes[0]
	t := terminal{T: test, dir: test.TempDir()}.at(node)
	c, err := client.New(client.Config{URLs: []string{node.URL}})
	t.check(err)
	_, err = c.ImportWord(t.Context(), "deal", prose.New(1).WordContract(prose.WordOptions{Size: 20_000}))
	t.check(err)
	was, err := c.Read(t.Context(), "deal", client.ReadOptions{})
	t.check(err)
	title := strings.Index(was.Text, "\n") + 1
	_, err = c.Edit(t.Context(), "deal", client.Edit{ID: "bot:1", Base: was.Version, Patches: []client.Patch{{At: title, Delete: was.Length - title}}})
	t.check(err)
	t.says(`footnote, loose (lost), after the edit "bot:1"`, "to-check", "deal")
	t.refuses("quillmesh to-check deal", "export", "deal", "final.docx", "--clean")
	t.says("Warning: it has items to check", "export", "deal", "draft.docx")

	listed, err := t.try("to-check", "deal", "--json")
	t.check(err)
	var note string
	var others []string
	for line := range strings.Lines(listed) {
		var item client.ItemToCheck
		if json.Unmarshal([]byte(line), &item) != nil {
			continue
		}
		if item.Kind == "footnote" && note == "" {
			note = item.ID
		} else {
			others = append(others, item.ID)
		}
	}
	t.refuses("no place to confirm", "confirm", "deal", note, "--base", t.base("to-check", "deal"))
	t.says("", "place", "deal", note, "--after", "Agreement", "--base", t.base("to-check", "deal"))
	t.says("", append([]string{"remove", "deal", "--base", t.base("to-check", "deal")}, others...)...)
	t.says("", "export", "deal", "final.docx", "--clean")
}
