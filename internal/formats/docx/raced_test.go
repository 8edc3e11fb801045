package docx

import (
	"bytes"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
)

// A disk of format 8 may have several imports that raced for one name. Here the first has the lesser IDs, and so wins.
func TestOfTwoImportsThatWereBothKeptOneHasTheStructure(t *testing.T) {
	const large, small = "testdata/imported-in-format-11.gob", "testdata/imported-in-format-8.gob"
	for _, paths := range [][2]string{{large, small}, {small, large}, {large, large}} {
		o, lost := opened{TB: t, sites: start(text.Edit{})}, importEdit(readStored(t, paths[1]))
		comment := review.Comment{Range: review.Range{To: 3}, Remark: review.Remark{
			ID: review.ImportedCommentPrefix + "1", Author: text.Author{Name: "bob"}, Text: "Too late.", Extra: reading.InBody + "7",
		}}
		lost.Pins = append(lost.Pins, comment.Pins()...)
		o.log(0, importEdit(readStored(t, paths[0])))
		o.log(1, lost)
		for _, when := range []string{"before the conversion", "after it"} {
			t.Log(paths, when)
			o.Sync()
			checkRacedImports(t, o, openStored(t, paths[0]))
			o.wantInExport(false, map[string]bool{comment.Text: true})
			o.convert(0)
		}
	}
}

func checkRacedImports(t *testing.T, o, winner opened) {
	o.want("whether it has the winner's file", bytes.Equal(vocab.Package(o.Open(0).Sheet, ""), vocab.Package(winner.Open(0).Sheet, "")), true)
	for _, clean := range []bool{false, true} {
		file := o.export(clean)
		o.want("whether the sites' exports are the same", bytes.Equal(file, o.exportAt(1, clean)), true)
		o.want("the export's paragraphs", strings.Count(open(t, file).Text(0), "\n"), strings.Count(o.Text(0), "\n"))
	}
}
