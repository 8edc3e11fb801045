package docx

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugAnotherDealsFileThatHasNoPropertiesIsRefused(t *testing.T) {
	known.Bug(t, "K5", "its refusal")
	n := theirDraft(t)
	n.send()
	n.want("its refusal", n.refusalOf(bodyFile(para(plain("Acme sells the mill for 80.")))), error(errNoReply))
}

func TestBugAMovedNoteLosesTheMarkOfAnotherNote(t *testing.T) {
	known.Bug(t, "deal-14", "the notes that have the mark: got 1")
	first := withNotes(partsOf(t, notedFile(t, noted("Fees are due.", 1), "")), noted("See", 2), plain("Net."))
	n := &talks{opened: open(t, first), theirs: first}
	n.moveClause("Fees are due.\n")
	n.want("the notes that have the mark", strings.Count(partsOf(t, n.send())[footnotesPart], "<w:footnoteReference"), 2)
}
