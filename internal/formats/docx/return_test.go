package docx

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestALoneCarriageReturnIsExportedAsALineBreak(t *testing.T) {
	o := open(t, bodyFile(para(plain("End."))))
	o.Patch(0, 0, 0, "one\rtwo\r\n\r\nthree\r\r\n")
	for _, clean := range []bool{false, true} {
		o.want("the export", open(t, o.export(clean)).Text(0), "one\vtwo\n\nthree\v\nEnd.\n")
	}
}

func TestASuggestionThatReplacesALineWithItsCarriageReturnLeavesNoLineBreak(t *testing.T) {
	o := open(t, bodyFile(para(plain("End."))))
	o.Patch(0, 0, 0, "one\r\ntwo\rthree\r\n")
	o.suggest("ann", text.Patch{Delete: len("one\r"), Insert: "ONE\r"})
	o.suggest("bob", text.Patch{At: len("one\r\n"), Delete: len("two\r"), Insert: "TWO\r\n"})
	for verdict, want := range map[review.Act]string{review.Rejected: "one\ntwo\vthree\nEnd.\n", review.Accepted: "ONE\nTWO\nthree\nEnd.\n"} {
		decided := open(t, o.export(false))
		decided.decideAll(verdict)
		o.want("the export, decided", decided.Text(0), want)
	}
}
