package main

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

func TestRetentionBeginsAsTheLongestFlagAndThenIgnoresTheFlags(test *testing.T) {
	test.Parallel()
	nodes := labtest.New(test, lab.Config{Delays: &lab.Delays{}}).Nodes
	t := terminal{T: test, dir: test.TempDir()}.at(nodes[0])
	start := func(periods ...string) {
		for i, n := range nodes {
			n.Flags = []string{"--history", periods[i]}
		}
		t.check(nodes.Start())
		labtest.WaitReady(test, nodes)
	}
	start("1s", "30d", "1s")
	for _, n := range nodes {
		t.at(n).eventually("kept for 30d", "retention")
	}
	t.refuses("--yes", "retention", "7d")
	t.refuses("such as 400d", "retention", "long")
	t.at(nodes[1]).says("for ever", "retention", "0")
	t.at(nodes[2]).says("kept for 7d", "retention", "7d", "--yes")

	nodes.Kill()
	start("1s", "1s", "0")
	t.says("kept for 7d", "retention")
}

func TestNoSiteAcceptsADocumentThatIsTooLargeForAnother(test *testing.T) {
	test.Parallel()
	nodes := labtest.New(test, lab.Config{Delays: &lab.Delays{}, Memory: 2_000_000_000}).Nodes
	large, small := nodes[0], nodes[2]
	small.Memory = memory.Least
	t := terminal{T: test, dir: test.TempDir()}.at(large)
	t.check(nodes.Start())
	labtest.WaitReady(test, nodes)
	t.eventually("unequal --memory, so every site accepts only the documents that fit in the least, 256 MB", "status")
	t.says("2.0 GB", "status")
	t.write("long.txt", strings.Repeat("The Tenant shall pay the rent.\n", 1_000_000))
	t.refuses("too_large", "import", "long", "long.txt")

	small.Kill()
	large.Kill()
	t.check(large.Start())
	t.eventually("in the least, 256 MB", "status")
}
