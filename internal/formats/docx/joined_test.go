package docx

import (
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

func TestANoteOutlivesANewLineWhereItsParagraphsEndWasDeleted(t *testing.T) {
	const note = `<w:r><w:footnoteReference w:id="1"/></w:r>`
	for _, note := range []string{note, bookmarked(1, note)} {
		for _, replaced := range []string{"", "y", "Pay"} {
			for _, words := range []string{"\n", "Due\n", "Due\nMore\n"} {
				o := openClauses(t, plain("Terms"), plain("Pays")+note+plain(" now."), plain("End."))
				o.replace(" now.\n", "")
				_, at := o.find("Pay")
				o.Patch(0, at, 1, "")
				o.Age(0, 0)
				o.Patch(0, at-len(replaced), len(replaced), words)
				notes := 0
				for _, p := range o.Open(0).View(0, 1<<30, 100).Paragraphs {
					notes += len(p.Objects)
				}
				o.want(fmt.Sprintf("after %q for %q, the notes", words, replaced), notes, 1)
				o.wantRightOrListed("the notes of the next clause", vocab.Footnote, len(o.paragraph("End.").Objects), 0)
			}
		}
	}
}
