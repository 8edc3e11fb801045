package history

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestARevertLeavesWordsThatWereRetypedWithTheirNeighbours(t *testing.T) {
	for was, edits := range map[string][2]text.Patch{
		"It is unpaid.": {{At: 6, Delete: 2}, {At: 6, Delete: 4, Insert: "unpaid"}},
		"甲方不支付。":        {{At: 2, Delete: 1}, {Delete: 2, Insert: "甲方不"}},
	} {
		r := newRig(t, 0)
		r.write("ann", r.text.Version(), text.Patch{Insert: was})
		r.write("bot", r.text.Version(), edits[0])
		r.write("ann", r.text.Version(), edits[1])
		if got := r.undone("bot", 0); got != was {
			t.Errorf("undoing gives %q", got)
		}
	}
}
