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

func TestBugAnotherEditorsChangeToATabIsListed(t *testing.T) {
	known.Bug(t, "K1", "what is listed")
	tabbed := func(at string) string {
		return para(`<w:pPr><w:tabs><w:tab w:val="left" w:pos="`+at+`"/></w:tabs></w:pPr>`, plain("Due"), inRun("<w:tab/>"), plain("never"))
	}
	n := answered(t, savedBy(t, "One", tabbed("900")), savedBy(t, "Another", tabbed("9000")))
	n.want("what is listed", len(n.changes()), 1)
}

func TestBugAMovedNoteLosesTheMarkOfAnotherNote(t *testing.T) {
	known.Bug(t, "deal-14", "the notes that have the mark: got 1")
	first := withNotes(partsOf(t, notedFile(t, noted("Fees are due.", 1), "")), noted("See", 2), plain("Net."))
	n := &talks{opened: open(t, first), theirs: first}
	n.moveClause("Fees are due.\n")
	n.want("the notes that have the mark", strings.Count(partsOf(t, n.send())[footnotesPart], "<w:footnoteReference"), 2)
}
