package main

import (
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestALowerShareEndsAHigherOneHoweverItsGroupIsSpelled(test *testing.T) {
	test.Parallel()
	node := labtest.Start(test, lab.Config{Delays: &lab.Delays{}}).Nodes[0]
	t := terminal{T: test, dir: test.TempDir()}.at(node)
	c, err := client.New(client.Config{URLs: []string{node.URL}})
	t.check(err)
	_, err = c.Create(t.Context(), "lease")
	t.check(err)
	t.says("", "share", "lease", "--group", "Équipe fiscale", "--role", "editor")
	t.says("", "share", "lease", "--group", "e\u0301quipe  fiscale", "--role", "reader")
	shares, err := c.Shares(t.Context(), "lease")
	if t.check(err); len(shares.Items) != 1 || shares.Items[0].Role != "reader" {
		t.Errorf("the shares are %+v", shares.Items)
	}
}
