package docx

import (
	"testing"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// rewordClauses changes only the words that differ, as a guarded replacement does.
func rewordClauses(t *testing.T, old, new string) opened {
	o := open(t, bodyFile(para(noted("The Seller shall pay.", 1))+para(plain("Records are kept."))+para(plain("End"))))
	o.rewriteStart(old, new)
	return o
}

// rewriteStart changes the text's first words as a guarded replacement does.
func (o opened) rewriteStart(old, new string) {
	_ = o.Plan(0, text.Edit{}, func(p *sheet.Plan) error {
		rewrite.Apply(p, []text.Patch{{Delete: utf8.RuneCountInString(old), Insert: new}})
		*p = *p.Along(patchesBetween(old, new))
		return nil
	})
}

func TestARewordedClauseKeepsItsNoteWhenTheNextComesOrGoes(t *testing.T) {
	for _, end := range []string{"", "\n"} {
		rewordClauses(t, "The Seller shall pay.\nRecords are kept."+end, "The Buyer shall pay."+end).
			wantItems("without the next", "The Buyer shall pay.^\nEnd\n")
		rewordClauses(t, "The Seller shall pay."+end, "The Buyer shall pay.\nTax is extra."+end).
			wantItems("with a new one", "The Buyer shall pay.^\nTax is extra.\nRecords are kept.\nEnd\n")
	}
	rewordClauses(t, "The Seller shall pay.\n", "The Seller shall pay; and\nTax is extra.\n").
		wantItems("with a new ending", "The Seller shall pay; and^\nTax is extra.\nRecords are kept.\nEnd\n")
}

func TestAClauseWithANewEndingKeepsItsNoteWithoutTheNextClause(t *testing.T) {
	rewordClauses(t, "The Seller shall pay.\nRecords are kept.", "The Seller shall pay!").wantItems("the kept clause", "The Seller shall pay!^\nEnd\n")
}

func TestAClauseThatIsMovedAndSplitKeepsItsNote(t *testing.T) {
	const law, packing = "This Agreement is governed by English law.", "the cost of packing; and"
	o := open(t, bodyFile(para(noted(law, 1))+para(noted(packing, 2))+para(plain("End"))))
	o.rewriteStart(law+"\n"+packing, packing+"\nThis Agreement\nis governed by English law.")
	o.wantInExport(true, map[string]bool{"Net of tax": true})
}
