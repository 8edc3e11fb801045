package docx

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestANoteIsMovedWithItsBookmark(t *testing.T) {
	const note = `<w:bookmarkStart w:id="1" w:name="_Ref1"/><w:r><w:footnoteReference w:id="1"/></w:r><w:bookmarkEnd w:id="1"/>`
	o := open(t, bodyFile(para(plain("The fee"), note, noted(" is due", 2))+para(plain("End"))))
	id := o.paragraph("The fee").Objects[0].ID
	move := func(site mesh.Site, id string) {
		o.want("the error", o.Request(site, nil, operation.Operation{Op: "place", ID: id, At: 7}), nil)
	}
	o.replace("fee is", "")
	o.Patch(0, len("The "), 0, "fee is")
	o.wantRightOrListed("once the words are written again", vocab.Footnote, o.withItems(), "The fee#^ is due^\nEnd\n")
	o.Sync()
	move(1, id)
	move(2, id)
	o.Sync()
	o.wantItems("after two moves at once", "The fee#^ is due^\nEnd\n")
	open(t, o.export(false)).wantItems("in the export", "The fee#^ is due^\nEnd\n")

	for range 200 {
		move(0, id)
	}
	o.replace("fee is", "")
	o.Patch(0, len("The "), 0, "fee is")
	move(0, id)
	o.wantItems("after moves to its own place", "The fee#^ is due^\nEnd\n")
}

// moveNoteBeside moves a note within its clause, while another site makes an edit.
func moveNoteBeside(t *testing.T, patches ...text.Patch) opened {
	o := open(t, bodyFile(para(plain("Terms"))+para(noted("Pay rent", 1), plain(" now."))+para(plain("Repair"))+para(plain("End"))))
	o.Sync()
	move := operation.Operation{Op: "place", ID: o.paragraph("Pay").Objects[0].ID, At: len("Terms\nPay")}
	o.want("the error", o.Request(0, nil, move), nil)
	o.Apply(1, text.Edit{Patches: patches})
	o.Sync()
	return o
}

func TestANoteThatIsMovedWithinItsClauseGoesWithThatClause(t *testing.T) {
	const clause = "Pay rent now.\n"
	deletion := text.Patch{At: len("Terms\n"), Delete: len(clause)}
	moveNoteBeside(t, deletion).wantItems("beside a deletion", "Terms\nRepair\nEnd\n")

	o := moveNoteBeside(t, text.Patch{Insert: clause}, deletion)
	o.wantItems("beside a move", "Pay rent^ now.\nTerms\nRepair\nEnd\n")
	o.replace("Repair\n", "")
	o.wantItems("once its old neighbour has gone", "Pay rent^ now.\nTerms\nEnd\n")

	o = moveNoteBeside(t, text.Patch{Delete: len("Terms\n")})
	o.wantItems("beside the deletion of another clause", "Pay^ rent now.\nRepair\nEnd\n")
}

func TestAMovedNoteIsListedIfItsClauseGoesWithTheEndBeforeIt(t *testing.T) {
	o := moveNoteBeside(t, text.Patch{At: len("Terms"), Delete: len("\nPay rent now.")})
	o.want("the note", o.withItems(), "Terms\nRepair\nEnd\n")
	o.want("what is listed", o.listed(), []string{"footnote loose"})
}
