package docx

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugAMovedNoteLosesItsPictures(t *testing.T) {
	known.Bug(t, "deal-14", "the notes that have the picture: got 1")
	first := notedFile(t, noted("Fees are due.", 1), plain("See ")+inRun("<w:pict></w:pict>"))
	n := &talks{opened: open(t, first), theirs: first}
	n.moveClause("Fees are due.\n")
	n.want("the notes that have the picture", strings.Count(partsOf(t, n.send())[footnotesPart], "<w:pict"), 2)
}
