package docx

import (
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestAReferenceThatHasBecomeASumIsNotOverwritten(t *testing.T) {
	for _, c := range []struct{ before, after, newBefore, newAfter, reads string }{
		{"Pay the sum in clause ", " now.", "Pay $", ",000 now.", "2"},
		{"Pay the rate in clause ", " now.", "Pay ", ".5% now.", "2"},
		{"It lasts as in clause ", ".", "It lasts for ", " harvests.", "2"},
		{"Pay as in clause ", ".", "Pay in two (", ") parts.", "2"},
		{"Pay as set out in ", ".", "Pay in ", " days.", "2"},
		{"Pay as in clause ", ".", "Pay as in Schedule ", ".", "2"},
		{"It is as in clause ", " below.", "It is EUR ", " below.", "2"},
		{"See clause ", " below.", "See clause 1", " below.", "2"},
		{"See clause ", " below.", "See clause ", "0 below.", "2"},

		{"See clause ", " now.", "Mind Section ", "(a) here.", "3"},
		{"See clause ", " now.", "See clauses 7(a), 8 and ", " now.", "3"},
		{"See clause ", ".", "See clause ", ".1.", "3"},
		{"See Annex ", ".", "See Schedule ", ".", "3"},
		{"SEE CLAUSE ", ".", "SEE CLAUSES 7 AND ", ".", "3"},
		{"See ", " above.", "As in ", " above.", "3"},
		{"Zie bepaling ", " hier.", "Volgens bepaling ", " daar.", "3"},
		{"See clause ", "0 days", "Mind clause ", "0 days", "3"},
	} {
		o := openClauses(t, plain(c.before)+field(`REF _Ref1 \r \h`, plain("2"))+plain(c.after), plain("Goods."), bookmarked(1, plain("Fees.")))
		o.Patch(0, len(c.before)+1+len(c.after), 0, "|")
		o.Patch(0, len(c.before)+1, len(c.after), c.newAfter)
		o.Patch(0, 0, len(c.before), c.newBefore)
		o.replace("Goods.", "Terms.\nGoods.")
		o.want("whether it is listed", o.isListed(read.Reference), true)
		if c.reads == "3" {
			o.confirmReferences()
		}
		want := c.newBefore + c.reads + c.newAfter
		exported, _, _ := strings.Cut(open(t, o.export(true)).Text(0), "|")
		o.want("the export", exported, want)
		if err := o.Request(0, nil, operation.Operation{Op: "update_references"}); err != nil {
			t.Fatal(err)
		}
		updated, _, _ := strings.Cut(o.Text(0), "|")
		o.want("the text with its references updated", updated, want)
	}
}

func TestASplitDoesNotMakeAReferenceOfASum(t *testing.T) {
	o := openClauses(t, plain("Pay the sum in clause ")+field(`REF _Ref1 \r \h`, plain("2"))+plain(" on signing."), plain("Goods."), bookmarked(1, plain("Fees.")))
	o.replace("Pay the sum in clause 2 on signing.", "Pay $2,000.\nIt is due on signing.")
	o.replace("Goods.", "Terms.\nGoods.")
	o.want("the export", open(t, o.export(true)).Text(0), o.Text(0))
}

func TestAReferenceOutlivesAPatchThatQuotesItsSentence(t *testing.T) {
	o := openClauses(t, plain("Subject to clause ")+field(`REF _Ref1 \r \h`, plain("2"))+plain(", the Buyer pays."), plain("Goods."), bookmarked(1, plain("Fees.")))
	o.replace("Subject to clause 2, the Buyer pays.", "Subject to clause 2, the Buyer shall pay.")
	o.replace("Goods.", "Terms.\nGoods.")
	o.confirmReferences()
	o.want("the export", o.cleanText(), "Subject to clause 3, the Buyer shall pay.\nTerms.\nGoods.\nFees.\n")
}

func TestAPatchThatQuotesASentenceMakesNoReferenceOfAnotherNumber(t *testing.T) {
	for _, words := range []string{"Pay under clause 1.2.", "Pay under Rule 2.", "Pay under Annex 2."} {
		o := openClauses(t, plain("Pay under clause ")+field(`REF _Ref1 \r \h`, plain("2"))+plain("."), plain("Goods."), bookmarked(1, plain("Fees.")))
		o.replace("Pay under clause 2.", words)
		o.replace("Goods.", "Terms.\nGoods.")
		o.want("the export", o.cleanText(), o.Text(0))
	}
}

// retyped changes the words around a reference to clause 2, and then makes that clause 3.
func retyped(t *testing.T, before, newBefore, newAfter string) opened {
	o := openClauses(t, plain(before)+field(`REF _Ref1 \r \h`, plain("2"))+plain(" now."), plain("Goods."), bookmarked(1, plain("Fees.")))
	o.Patch(0, len(before)+1, len(" now."), newAfter)
	o.Patch(0, 0, len(before), newBefore)
	o.replace("Goods.", "Terms.\nGoods.")
	return o
}

func TestAReferenceThatIsRewordedToNameAStatuteIsNotOverwritten(t *testing.T) {
	o := retyped(t, "See clause ", "See section ", " of the Sale of Goods Act.")
	o.want("the export", o.cleanText(), o.Text(0))
}

func TestAReferenceInAListFollowsItsClause(t *testing.T) {
	for _, words := range []string{"Clauses 7 (Term and Renewal) and ", "Neither clause 7 nor ", "Clause No. "} {
		o := retyped(t, "Clauses 7 (Term and Termination) and ", words, ".")
		o.confirmReferences()
		o.want("the export", o.cleanText(), words+"3.\nTerms.\nGoods.\nFees.\n")
	}
}

func TestAReferenceFollowsItsClauseOnceConfirmedWhateverIsTypedBeforeIt(t *testing.T) {
	const words = "See clause 7 and, where relevant, "
	o := retyped(t, "See clause ", words, ".")
	o.confirmReferences()
	o.want("the export", o.cleanText(), words+"3.\nTerms.\nGoods.\nFees.\n")
}

// quotedOften has a reference in its first line, and 1,000 in others that have each been quoted.
func quotedOften(t *testing.T) opened {
	const words = "See clause 2 now."
	ref := func(lead string) string {
		return para(plain(lead+" clause "), field(`REF _Ref1 \r`, plain("2")), plain(" now."))
	}
	o := open(t, zipOf(listParts(t, "decimal %1.", ref("Cf.")+strings.Repeat(ref("See"), 1000)+atLevel(0, plain("Goods."))+atLevel(0, bookmarked(1, plain("Fees."))))))
	var patches []text.Patch
	for i := range 1000 {
		patches = append(patches, text.Patch{At: (i + 1) * (len(words) + 1), Delete: len(words), Insert: "See clause 2 too."})
	}
	o.Apply(0, text.Edit{Patches: patches})
	return o
}

func TestQuotationsDoNotAddToTheStructureWithoutEnd(t *testing.T) {
	o := quotedOften(t)
	pins := func() int {
		d := o.Docs[0]
		return len(slices.Collect(d.Pins(d.Version(), 0, d.Len(d.Version()), text.AllPinKinds)))
	}
	before := pins()
	o.replace("Cf. clause 2 now.", "Cf. clause 2 too.")
	if after := pins(); after > before {
		t.Errorf("the pins grew from %d to %d", before, after)
	}
}

func TestAReferenceOutlivesAQuotationHoweverManyCameBefore(t *testing.T) {
	o := quotedOften(t)
	o.replace("Cf. clause 2 now.", "Cf. clause 2 too.")
	o.replace("Goods.", "Terms.\nGoods.")
	o.confirmReferences()
	first, _, _ := strings.Cut(o.cleanText(), "\n")
	o.want("the first line", first, "Cf. clause 3 too.")
}

func TestAReferenceFollowsItsClauseOnceItsFilesOwnChangesAreAccepted(t *testing.T) {
	body := atLevel(0, plain("Fees "), del(1, plain("rise")), ins(2, plain("fall")), plain(". "), reference(`\r`, "2")) + atLevel(0, bookmarked(1, plain("Caps.")))
	for isReworded, wanted := range map[bool]string{false: "See 3", true: "See 2"} {
		o := open(t, zipOf(listParts(t, "decimal %1.", body)))
		if o.replace("Caps.", "New.\nCaps."); isReworded {
			o.replace("Fees", "Rents")
		}
		o.decideAll(review.Accepted)
		o.want("whether the export has "+wanted, strings.Contains(o.cleanText(), wanted), true)
		o.want("whether it is listed", o.isListed(read.Reference), isReworded)
	}
}
