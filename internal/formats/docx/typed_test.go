package docx

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
)

func TestMakingTypedReferencesLiveAfterARenumberingNamesTheirClausesAgain(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		o := open(t, file)
		o.want("the list of an untouched file", len(o.Open(0).CitationsToCheck()), 0)
		// A citation is right if a clause has both its number and its caption.
		countRight := func(o opened) (right int) {
			d, clauses := o.Open(0), map[string]bool{}
			for _, p := range d.Paragraphs() {
				clauses[numbering.BareNumber(d.PlaceInList(p.From).InFull())+numbering.CaptionOf(d.Sheet.Text(p.From, p.To))] = true
			}
			for _, c := range numbering.Citations(o.Text(0), func() string { return "" }) {
				right += oneIf(c.Caption != "" && clauses[c.Number+numbering.CaptionOf(c.Caption)])
			}
			return right
		}
		before, d, shift := countRight(o), o.Open(0), 0
		for _, p := range d.Paragraphs() {
			if d.PlaceInList(p.From).InFull() == "1" {
				o.paste(d.Sheet, operation.Patch{At: p.To + 1 + shift, Copy: &operation.Copy{From: p.To, To: p.To + 1}})
				shift++
			}
		}
		var places []operation.Operation
		for _, it := range o.Open(0).CitationsToCheck() {
			if it.TargetAt != nil {
				places = append(places, operation.Operation{Op: "place", ID: it.ID, At: *it.TargetAt})
			}
		}
		t.Logf("%d were right, %d still are, and %d of %d listed are made live", before, countRight(o), len(places), len(o.Open(0).CitationsToCheck()))
		o.operate(places...)
		o.want("those that are right in the export", countRight(open(t, o.export(true))), before)
	})
}
