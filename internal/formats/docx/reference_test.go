package docx

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
)

func bookmarked(id int, content string) string {
	return fmt.Sprintf(`<w:bookmarkStart w:id="%d" w:name="_Ref%d"/>%s<w:bookmarkEnd w:id="%d"/>`, id, id, content, id)
}

// openClauses numbers some paragraphs, and puts one that has no number before them.
func openClauses(t *testing.T, first string, clauses ...string) opened {
	body := para(first)
	for _, clause := range clauses {
		body += para(`<w:pPr><w:numPr><w:ilvl w:val="0"/><w:numId w:val="1"/></w:numPr></w:pPr>`, clause)
	}
	parts := partsOf(t, bodyFile(body))
	parts["word/numbering.xml"] = "<w:numbering" + declareW + `><w:abstractNum w:abstractNumId="0"><w:lvl w:ilvl="0"><w:start w:val="1"/><w:numFmt w:val="decimal"/>` +
		`<w:lvlText w:val="%1."/></w:lvl></w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num></w:numbering>`
	return open(t, zipOf(parts))
}

// named gives the words of the clause that each reference in the first paragraph names, or "" if it names none.
func (o opened) named() (clauses []string) {
	d := o.Open(0)
	for _, f := range d.View(0, 0, 1).Paragraphs[0].Fields {
		words := ""
		if f.TargetAt != nil {
			words = d.View(*f.TargetAt, *f.TargetAt, 1).Paragraphs[0].Text
		}
		clauses = append(clauses, words)
	}
	return clauses
}

func TestAReferenceNamesItsOwnClauseOrNone(t *testing.T) {
	const clause, limited = "Liability is capped.", "Damages are limited."
	for _, c := range []struct {
		edits       []string // each old and new
		want, reads string
	}{
		{[]string{clause, clause + "\nTaxes are extra."}, clause, "3"},
		{[]string{clause, "Taxes are extra.\n" + clause}, clause, "4"},
		{[]string{clause, "Taxes are extra.\nLiability is limited."}, "Liability is limited.", "4"},
		{[]string{"Liability", "Taxes are extra.\nRisk"}, "Risk is capped.", "4"},
		{[]string{"due.\n" + clause, "due.\n" + clause + "\nTaxes are extra."}, clause, "3"},
		{[]string{clause, limited + " Taxes", " Taxes", "\nTaxes"}, limited, "3"},
		{[]string{clause, limited + " Taxes", "Taxes", "Dues", "Damages", "Costs", " are lim", "\nare lim"}, "Costs", "3"},
		{[]string{clause + "\n", limited + " Taxes\n", " Taxes", "\nTaxes"}, limited, "3"},
		{[]string{"Liability ", "", "is capped.", "Capped.\nTaxes"}, "Capped.", "3"},
		{[]string{clause + "\nNotices go.", "Liability is limited."}, "Liability is limited.", "3"},
		{[]string{"Fees are due.\nLiability ", ""}, "is capped.", "2"},
		{[]string{"\n" + clause, ""}, "", "3"},
		{[]string{"due.\n" + clause, "due."}, "", "3"},
		{[]string{clause, "", "\n\n", "\n"}, "", "3"},
		{[]string{clause, limited, "\n" + limited, ""}, "", "3"},
		{[]string{clause + "\n", "", "Notices", "Letters"}, "", "3"},
		{[]string{"Fees are due.\n" + clause + "\n", "Fees are paid.\n"}, "", "3"},
		{[]string{"Goods come.\nFees are due.\n" + clause, "Goods come.\nFees are due."}, "", "3"},
	} {
		o := openClauses(t, plain("See ")+field(`REF _Ref1 \r \h`, plain("3")), plain("Goods come."), plain("Fees are due."), bookmarked(1, plain(clause)), plain("Notices go."))
		for edit := range slices.Chunk(c.edits, 2) {
			o.replace(edit[0], edit[1])
			o.Age(0, 0)
		}
		o.want(fmt.Sprintf("after %q, the clause named", c.edits), o.named(), []string{c.want})
		o.want(fmt.Sprintf("after %q, the export", c.edits), strings.Split(open(t, o.export(true)).Text(0), "\n")[0], "See "+c.reads)
	}
}

func TestReferencesKeepTheirClausesWhenAJoinIsUndone(t *testing.T) {
	const first, second = "Fees.", "Caps."
	references := field(`REF _Ref1 \r`, plain("1")) + field(`REF _Ref2 \r`, plain("2"))
	for _, words := range []string{"", "x"} {
		for before := 1; before < len(first); before++ {
			for after := range len(second) {
				o := openClauses(t, references, bookmarked(1, plain(first)), bookmarked(2, plain(second)), plain("End."))
				at, _ := o.find(second)
				from, deleted := at-before, o.Text(0)[at-before:at+after]
				for range 2 {
					o.Patch(0, from, len(deleted), words)
					o.Age(0, 0)
					o.Patch(0, from, len(words), deleted)
					o.wantRightOrListed(fmt.Sprintf("after %q for %q and back, the clauses named", words, deleted), read.Reference, o.named(), []string{first, second})
				}
			}
		}
	}
}

func TestAReferenceDoesNotPassToAClauseThatIsAddedAfterItsOwn(t *testing.T) {
	o := openClauses(t, field(`REF _Ref1 \r`, plain("3")), plain("Fees."), plain("Dues."), bookmarked(1, plain("Caps.")), plain("End."))
	o.replace("Dues.\n", "")
	at, _ := o.find("Caps.")
	o.Patch(0, at, 0, "The ")
	o.replace("Caps.", "limits.")
	o.Patch(0, at+len("The limits."), 0, "\nAdded.")
	o.want("the clause named", o.named(), []string{"The limits."})
}

func TestAReferenceKeepsItsClauseWhenAJoinThatTookAllItsWordsIsUndone(t *testing.T) {
	o := openClauses(t, field(`REF _Ref1 \r`, plain("2")), plain("Fees."), bookmarked(1, plain("Caps.")), plain("End."))
	at, _ := o.find(".\nCaps.")
	o.putBack(at, o.cut(at, at+7))
	o.want("the clause named", o.named(), []string{"Caps."})
}

func TestAReferenceKeepsItsClauseWhenAJoinToANewOneIsUndone(t *testing.T) {
	o := openClauses(t, field(`REF _Ref1 \r`, plain("2")), plain("Fees."), bookmarked(1, plain("Caps.")), plain("End."))
	o.replace("Caps.", "Dues.\nCaps.")
	at, _ := o.find("\nCaps.")
	o.putBack(at, o.cut(at, at+3))
	o.want("the clause named", o.named(), []string{"Caps."})
}

func TestAReferenceThatSaysBelowFollowsItsClause(t *testing.T) {
	o := openClauses(t, field(`REF _Ref1 \r \p \h`, plain("2 below")), plain("Goods."), bookmarked(1, plain("Fees.")))
	o.replace("Goods.", "Terms.\nGoods.")
	o.wantInExport(true, map[string]bool{"3 below": true})
}

func TestANoteStaysWithItsClauseWhenAnotherIsAddedAfterIt(t *testing.T) {
	const note = `<w:r><w:footnoteReference w:id="1"/></w:r>`
	for _, note := range []string{note, bookmarked(1, note)} {
		for _, old := range []string{"", "100.", "Pay 100."} {
			for _, isRewritten := range []bool{false, true} {
				o := openClauses(t, plain("Terms"), plain("Pay 100.")+note, plain("End."))
				if isRewritten {
					o.replace("100.", "100.")
				}
				_, end := o.find("100.")
				o.Patch(0, end-len(old), len(old), old+"\nDeposit 5.")
				o.want("the notes of the new clause", len(o.paragraph("Deposit").Objects), 0)
				o.replace("Deposit 5.\n", "")
				o.want("the notes of the old one", len(o.paragraph("Pay").Objects), 1)
			}
		}
	}
}

// Each clause has a word of its own, which no edit but its deletion takes away.
func TestReferencesKeepTheirClausesThroughRandomEdits(t *testing.T) {
	const count = 6
	var references string
	var clauses []string
	for i := range count {
		references += field(fmt.Sprintf(`REF _Ref%d \r`, i), plain(fmt.Sprint(i+1))) + plain(" ")
		clauses = append(clauses, bookmarked(i, plain(fmt.Sprint("The clause", i, " holds."))))
	}
	for seed := range uint64(40) {
		o, r := openClauses(t, references, append(clauses, plain("End."))...), rand.New(rand.NewPCG(seed, 6))
		var story []string
		for step := range 12 {
			all := o.Open(0).Paragraphs()
			if len(all) < 5 {
				break
			}
			p, fresh := all[1+r.IntN(len(all)-4)], fmt.Sprint("New", step)
			from, to, words := randomClauseEdit(r, o.Text(0), p, fresh)
			story = append(story, fmt.Sprintf("%q to %q", o.Text(0)[from:to], words))
			if o.Patch(0, from, to-from, words); r.IntN(5) == 0 {
				o.Age(0, 0)
			}
			for i, named := range o.named() {
				word := fmt.Sprint("clause", i)
				if isThere := strings.Contains(o.Text(0), word); isThere && !strings.Contains(named, word) || !isThere && named != "" {
					t.Fatalf("seed %d: after %s the reference to %s names %q in %q", seed, story, word, named, o.Text(0))
				}
			}
		}
		o.export(true)
	}
}

func randomClauseEdit(r *rand.Rand, whole string, p sheet.Paragraph, fresh string) (from, to int, words string) {
	old := whole[p.From:p.To]
	next, _, _ := strings.Cut(whole[p.To+1:], "\n")
	_, rest, _ := strings.Cut(old, " ")
	reworded, added := fresh+" "+rest, fresh+"a "+fresh+"b"
	pick := func(from ...string) string { return from[r.IntN(len(from))] }
	wording := pick(old, reworded)
	wording = pick(wording, wording+"\n"+added, added+"\n"+wording)
	switch r.IntN(10) {
	case 0:
		return p.From - 1, p.To, ""
	case 1:
		return p.From, p.To + 1, ""
	case 2:
		return p.From, p.From, added + "\n"
	case 3:
		return p.To, p.To, "\n" + added
	case 4:
		return p.From, p.To - len(rest), fresh + " "
	case 5:
		return p.From, p.To + 1, wording + "\n"
	case 6:
		return p.From - 1, p.To, "\n" + wording
	case 7:
		return p.From, p.To + 1 + len(next), pick(wording+"\n"+next, wording+"\n"+next+"\n"+added+"c", old, next)
	}
	return p.From, p.To, wording
}

func TestAnInsertedClauseKeepsItsBookmarkWhenTheDeletionAfterItIsAccepted(t *testing.T) {
	ended := func(how string, change int) string {
		return "<w:pPr><w:rPr><w:" + how + by(change) + "/></w:rPr></w:pPr>"
	}
	body := para(field(`REF _Ref1 \r \h`, plain("2"))) + para(ended("ins", 1), bookmarked(1, ins(1, plain("Capped.")))) + para(ended("del", 2), del(2, plain("Old."))) + para(plain("End."))
	for _, order := range [][]string{{"word-change:1", "word-change:2"}, {"word-change:2", "word-change:1"}} {
		o := open(t, bodyFile(body))
		for _, id := range order {
			o.decide(id, review.Accepted)
		}
		o.want(fmt.Sprint("the clause named after ", order), o.named(), []string{"Capped."})
	}
}

func noted(words string, id int) string {
	return plain(words) + fmt.Sprintf(`<w:r><w:footnoteReference w:id="%d"/></w:r>`, id)
}

func TestANoteStaysAfterItsWordsWhenItsClauseIsSplit(t *testing.T) {
	const clause = "The Seller delivers the Goods. Risk passes."
	for _, old := range []string{" Risk passes.", "Goods. Risk passes.", clause} {
		o := open(t, bodyFile(para(noted(clause, 1))+para(plain("End."))))
		o.replace(old, strings.Replace(old, " Risk", "\nRisk", 1))
		o.want("after a rewrite of "+old, o.withNotes(), "The Seller delivers the Goods.\nRisk passes.^\nEnd.\n")
	}
}

func TestAMovedClauseLeavesTheOthersTheirNotes(t *testing.T) {
	o := open(t, bodyFile(para(noted("One.", 1))+para(noted("Two.", 2))+para(plain("Three."))+para(plain("End."))))
	o.replace("One.\nTwo.\nThree.\n", "Three.\nOne.\nTwo.\n")
	o.want("the notes", o.withNotes(), "Three.\nOne.^\nTwo.^\nEnd.\n")
}
