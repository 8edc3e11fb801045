package docx

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/structure"
)

func TestBugARestoreMisplacesCellsAfterSeveralChangesToATable(t *testing.T) {
	known.Bug(t, "word-new-19", "the restored cells")
	o := open(t, bodyFile(para(plain("Fees"))+cellsOf([]string{"Rent", "100"}, []string{"Fee", "200"}, []string{"Tax", "300"})+para(plain("End."))))
	earlier, wanted := o.Text(0), o.placed()
	for _, op := range []string{"insert_column", "delete_row"} {
		at, _ := o.find("100")
		if err := o.Request(0, nil, structure.Operation{Op: op, At: at}); err != nil {
			t.Fatal(err)
		}
	}
	o.restore(earlier)
	o.want("the restored cells", o.placed(), wanted)
}

func TestBugAClauseThatIsPutBackHasLostItsBookmark(t *testing.T) {
	known.Bug(t, "word-new-20", "the clause named")
	o := openClauses(t, field(`REF _Ref1 \r \h`, plain("2")), plain("Goods."), bookmarked(1, plain("Fees.")), plain("End."))
	from, to := o.find("\nFees.")
	o.Patch(0, from, to-from, "")
	o.Patch(0, from, 0, "\nFees.")
	o.want("the clause named", o.named(), []string{"Fees."})
}

func TestBugAMovedClauseLosesItsNote(t *testing.T) {
	known.Bug(t, "word-new-21", "the notes")
	o := open(t, bodyFile(para(plain("One."))+para(plain("Two."))+para(noted("Three.", 1))+para(plain("End."))))
	o.replace("One.\nTwo.\nThree.\n", "Three.\nOne.\nTwo.\n")
	o.want("the notes", o.withNotes(), "Three.^\nOne.\nTwo.\nEnd.\n")
}

func TestBugARestoreDeletesANoteThatBothVersionsHad(t *testing.T) {
	known.Bug(t, "word-new-22", "the notes")
	o := open(t, bodyFile(para(noted("Fees are due.", 1))+para(plain("End."))))
	earlier := o.Text(0)
	o.replace("due.", "due. Monthly.")
	o.replace("End.", "Tax is extra.\nEnd.")
	o.restore(earlier)
	o.want("the notes", o.withNotes(), "Fees are due.^\nEnd.\n")
}

func TestBugASplitStretchesALinkOverTheNewClause(t *testing.T) {
	known.Bug(t, "word-new-23", "the words of the link")
	o := open(t, bodyFile(para(plain("The Seller delivers. Risk passes under clause "), `<w:hyperlink w:anchor="terms">`+plain("1")+"</w:hyperlink>")+para(plain("End."))))
	o.replace(" Risk passes under clause 1", "\nRisk passes under clause 1")
	back := open(t, o.export(false))
	var linked string
	for _, f := range back.paragraph("Risk").Fields {
		linked += back.Text(0)[f.From:f.To]
	}
	o.want("the words of the link", linked, "1")
}

func TestBugABlankParagraphAfterATableComesBackInItsLastCell(t *testing.T) {
	known.Bug(t, "word-new-19", "the restored cells")
	o := afterEnterAndBackspace(t, para(""))
	earlier, wanted := o.Text(0), o.placed()
	_, at := o.find("Ten\n")
	o.Patch(0, at, 1, "")
	o.restore(earlier)
	o.want("the restored cells", o.placed(), wanted)
}
