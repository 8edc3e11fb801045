package docx

import (
	"encoding/gob"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/structure/structuretest"
)

// openOldImport has the text and the pins that a build of format 8 made of this file, whose changes are all by "alice":
//
//	Pay within [del 30][ins 1][ins 5] days.
//	The Seller shall [ins not ]be liable.
//	The Buyer shall pay.
//	The price is net.[ins a footnote, with its words in an insertion]
//	1. Fees.
//	See clause [a reference: 1] above.
func openOldImport(t *testing.T) opened {
	var imported structure.Fragment
	if err := gob.NewDecoder(strings.NewReader(readFile(t, "testdata/imported-in-format-8.gob"))).Decode(&imported); err != nil {
		t.Fatal(err)
	}
	return opened{TB: t, Sites: structuretest.Start(imported.Text, imported.Pins)}
}

func TestAnOldImportCanBeDecidedAndExported(t *testing.T) {
	o := openOldImport(t)
	o.wantInExport(false, map[string]bool{"Net of tax": true, "REF fees": true})
	o.decideAll(review.Accepted)
	o.find("Pay within 15 days.\nThe Seller shall not be liable.\n")
	o.wantInExport(true, map[string]bool{"footnoteReference": true, "alice": false})
}

func TestAnInsertionOfAnOldImportIsOutdatedWithItsSentence(t *testing.T) {
	o := openOldImport(t)
	o.replace("The Seller shall be liable.\n", "")
	o.want("whether it is outdated", o.suggestion("word-change:4").Outdated, true)
}

func TestBugChangesOfAnOldImportAreAcceptedInTheWrongOrder(t *testing.T) {
	known.Bug(t, "word-new-1", "within 51 days")
	for _, order := range []string{"123", "132", "213", "231", "312", "321"} {
		o := openOldImport(t)
		for _, number := range order {
			o.decide("word-change:"+string(number), review.Accepted)
		}
		o.find("within 15 days")
	}
}

func TestBugAnAcceptedNoteOfAnOldImportIsEmpty(t *testing.T) {
	known.Bug(t, "word-new-1", "has Net of tax: got false")
	o := openOldImport(t)
	o.decide("word-change:5", review.Accepted)
	o.wantInExport(true, map[string]bool{"Net of tax": true})
}

func TestBugACorrectedReferenceOfAnOldImportIsOverwritten(t *testing.T) {
	known.Bug(t, "word-new-1", "has >7<: got false")
	o := openOldImport(t)
	_, to := o.find("See clause ")
	o.Patch(0, to, 1, "7")
	o.Patch(0, o.paragraph("Fees").From, 0, "A new clause.\n")
	o.wantInExport(true, map[string]bool{">7<": true})
}
