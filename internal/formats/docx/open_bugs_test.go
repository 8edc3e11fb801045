package docx

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestBugATableAtTheEndOfACellLeavesAnEmptyParagraph(t *testing.T) {
	known.Bug(t, "K4", "the text: got")
	table := func(cell string) string { return "<w:tbl><w:tr><w:tc>" + cell + "</w:tc></w:tr></w:tbl>" }
	first := bodyFile(table(para(plain("Rent"))+para(plain("Tax"))) + para(plain("Signed")))
	n := &talks{opened: open(t, first), theirs: first}
	from, to := n.find("Tax")
	n.operate(operation.Operation{Op: "make_table", From: from, To: to, Columns: 1})
	sent := open(t, n.send())
	sent.decideAll(review.Rejected)
	n.want("the text", sent.Text(0), "Rent\nTax\nSigned\n")
}

// The page says of a comment with an empty range that its words are gone.
func TestBugACommentOnTheirPendingClauseIsListedAsOneWhoseWordsAreGone(t *testing.T) {
	known.Bug(t, "screens-7", "whether its words seem to be gone: got true")
	n := exchange(t, bodyFile(para(plain("Term."))), commentedFile(t, para(objectedTo(plain("Audit.")))+para(plain("Term.")), "", 1))
	c := n.at(0).Comments[0]
	n.want("whether its words seem to be gone", c.From == c.To && c.Quote != "", false)
}

func TestBugAPlainEditCannotAddAFirstRow(t *testing.T) {
	known.Bug(t, "K10", "whether it is in the second column, or listed: got false")
	o := open(t, fileOfCells("Rent|ten‖Tax|two"))
	o.Patch(0, len("Fees\n"), 0, "Fee\nsix\n")
	cells := o.paragraph("six").Cells
	o.want("whether it is in the second column, or listed", len(cells) == 1 && cells[0].Column == 1 || o.isListed("table"), true)
}

func TestBugAParagraphThatIsSplitAsItBecomesACellTearsItsTable(t *testing.T) {
	known.Bug(t, "K11", "the cells around its second half: got 0")
	o := open(t, bodyFile(paragraphsOfLines("one two\nb\nend\n")))
	o.Sync()
	o.operate(operation.Operation{Op: "make_table", To: len("one two\nb"), Columns: 2})
	o.Patch(1, len("one"), 1, "\n")
	o.Sync()
	o.want("the cells around its second half", len(o.paragraph("two").Cells), 1)
}

func TestBugAReferenceThatAPlainEditTypedGoesOutOfDateUnlisted(t *testing.T) {
	known.Bug(t, "K8", "whether it is listed: got false")
	o := open(t, citingFile(t, "body", plain("Due."), termClause, capsClause))
	e := text.Edit{Base: o.Docs[0].Version()}
	v := o.version(0, e.Base)
	p := v.Plan("typing", o.nextKey())
	rewrite.Apply(p, []text.Patch{{Insert: "See clause 1.2. "}})
	v.EmitPlain(p, text.Editing, &e)
	o.log(0, e)
	o.replace("Term.\n", "Audit.\nTerm.\n")
	o.want("whether it is listed", o.isListed("typed_reference"), true)
}

func TestBugANumberThatTheyTypedForAnEarlierBuildIsOverwrittenOnceItsClauseMoves(t *testing.T) {
	known.Bug(t, "deal-10", "whether it is listed: got false")
	n := acceptedUnjudged(t, capsClause, lawClause)
	n.want("whether it is listed", n.isListed("reference"), true)
}
