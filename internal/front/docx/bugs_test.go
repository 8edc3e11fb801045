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

func TestBugARestoreDeletesANoteThatBothVersionsHad(t *testing.T) {
	known.Bug(t, "word-new-22", "the notes")
	o := open(t, bodyFile(para(noted("Fees are due.", 1))+para(plain("End."))))
	earlier := o.Text(0)
	o.replace("due.", "due. Monthly.")
	o.replace("End.", "Tax is extra.\nEnd.")
	o.restore(earlier)
	o.want("the notes", o.withNotes(), "Fees are due.^\nEnd.\n")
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
