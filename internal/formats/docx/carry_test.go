package docx

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func linked(words string) string {
	return `<w:hyperlink w:anchor="terms">` + plain(words) + "</w:hyperlink>"
}

func (o opened) items() []vocab.Item {
	s := o.Open(0).Sheet
	return vocab.Items(s, s)
}

// withItems is the text with a sign at each note, each bookmark's start, and each end of a link, a control or a field.
func (o opened) withItems() (marked string) {
	signs := map[string]string{
		vocab.Footnote: "^", vocab.Bookmark: "#", vocab.Link: "[", vocab.Control: "[", vocab.WrapperEnd: "]",
		vocab.FieldResult: "{", vocab.FieldEnd: "}",
	}
	whole, at := []rune(o.Text(0)), 0
	for _, it := range o.items() {
		marked, at = marked+string(whole[at:it.At])+signs[it.Kind()], it.At
	}
	return marked + string(whole[at:])
}

func (o opened) wantItems(what, wanted string) {
	o.Helper()
	o.want(what, o.withItems(), wanted)
	o.want(what+", exported", open(o.TB, o.export(false)).withItems(), wanted)
}

func TestAClauseThatIsPutBackHasItsBookmarkAndItsNote(t *testing.T) {
	for _, old := range []string{"\nFees.", "Fees.\n"} {
		o := openClauses(t, field(`REF _Ref1 \r \h`, plain("2")), plain("Goods."), bookmarked(1, noted("Fees.", 1)), plain("End."))
		for range 3 {
			from, to := o.find(old)
			clause := o.cut(from, to)
			o.wantItems("while it is deleted", "{2}\nGoods.\nEnd.\n")
			o.want("whether the note is listed", o.isListed(vocab.Footnote), true)
			o.Age(0, 0)
			o.putBack(from, clause)
			o.want("the clause named", o.named(), []string{"Fees."})
			o.wantItems("once it is back", "{2}\nGoods.\n#Fees.^\nEnd.\n")
		}
		o.replace("End.", "Fees.\nEnd.")
		o.wantItems("beside a second one", "{2}\nGoods.\n#Fees.^\nFees.\nEnd.\n")
	}
}

func TestAClauseThatLostItsWordsAndItsEndToTwoEditsIsPutBackWithItsItems(t *testing.T) {
	const clause = "Fees fall due."
	for _, c := range []struct {
		edits [2]text.Patch
		back  text.Patch
	}{
		{[2]text.Patch{{At: 5, Delete: len(clause)}, {At: 5, Delete: 1}}, text.Patch{At: 5, Insert: clause + "\n"}},
		{[2]text.Patch{{At: 5 + len(clause), Delete: 1}, {At: 5, Delete: len(clause)}}, text.Patch{At: 5, Insert: clause + "\n"}},
		{[2]text.Patch{{At: 5, Delete: len(clause)}, {At: 4, Delete: 1}}, text.Patch{At: 4, Insert: "\n" + clause}},
		{[2]text.Patch{{At: 4, Delete: 1}, {At: 4, Delete: len(clause)}}, text.Patch{At: 4, Insert: "\n" + clause}},
	} {
		for _, isRestored := range []bool{false, true} {
			o := open(t, bodyFile(para(noted("One.", 2))+para(bookmarked(1, noted("Fees", 1)+linked(" fall")+plain(" due.")))+para(bookmarked(2, plain("End.")))))
			wanted, earlier := o.withItems(), o.seen()
			if isRestored {
				o.replace(clause, "")
				o.restore(earlier.Sheet)
			}
			slice := o.Open(0).Sheet.Slice(c.back.At, c.back.At+len(c.back.Insert))
			for _, p := range c.edits {
				o.Patch(0, p.At, p.Delete, "")
			}
			o.Age(0, 0)
			o.putBack(c.back.At, slice)
			o.wantItems(fmt.Sprint("after ", c.edits, isRestored), wanted)
		}
	}
}

func TestAClauseThatIsCutAndPastedAsPlainTextHasItsNoteListed(t *testing.T) {
	const clause, next = "Fees are due on the first day of each month.", "Rent is paid in advance."
	o := open(t, bodyFile(para(plain("Top"))+para(noted(clause, 1))+para(plain(next))+para(plain("End."))))
	wanted, end := o.withItems(), 4+len(next)
	for _, p := range []text.Patch{
		{At: 4, Delete: len(clause)}, {At: 4, Delete: 1}, {At: end, Insert: "\n"}, {At: end + 1, Insert: clause},
		{At: end + 1, Delete: len(clause)}, {At: end, Delete: 1}, {At: 4, Insert: "\n"}, {At: 4, Insert: clause},
	} {
		o.Patch(0, p.At, p.Delete, p.Insert)
	}
	o.wantRightOrListed("the items", vocab.Footnote, o.withItems(), wanted)
}

func TestCommonWordsElsewhereDoNotBringBackADeletedNote(t *testing.T) {
	o := open(t, bodyFile(para(noted("Not used.", 1))+para(plain("Goods."))+para(plain("End."))))
	o.replace("Not used.\n", "")
	o.replace("End.", "Not used.\nEnd.")
	o.wantInExport(true, map[string]bool{"Net of tax": false})
}

func TestAClauseThatLosesItsWordsAndThenItsEndTakesItsNoteAlong(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		o := open(t, bodyFile(para(noted("Fees.", 1))+para(plain("Goods."))+para(plain("End."))))
		if isMoved {
			o.replace("Fees.\nGoods.\n", "Goods.\nFees.\n")
			o.replace("Goods.\nFees.\n", "Fees.\nGoods.\n")
		}
		o.Patch(0, 0, len("Fees."), "")
		o.Patch(0, 0, 1, "")
		o.wantItems("once it has gone", "Goods.\nEnd.\n")
		o.Patch(0, 0, len("Goods"), "Wares")
		o.wantItems("once the next has been reworded", "Wares.\nEnd.\n")
	}
}

func TestAClauseThatIsWrittenAgainUnchangedHasItsNotesWhereTheyWere(t *testing.T) {
	const clause, marked = "Fees fall due monthly.", "Fees^ fall [due^] monthly."
	for _, c := range []struct{ old, new string }{
		{clause + "\n", clause + "\n"},
		{"Top\n" + clause, "Title\n" + clause},
		{"Top\n" + clause + "\nEnd", "Title\nNew\n" + clause + "\nLast"},
	} {
		o := open(t, bodyFile(para(plain("Top"))+para(noted("Fees", 1), plain(" fall "), `<w:hyperlink w:anchor="terms">`+noted("due", 2)+"</w:hyperlink>", plain(" monthly."))+para(plain("End"))))
		o.replace(c.old, c.new)
		for range 3 {
			o.wantItems(fmt.Sprintf("after %q", c.new), strings.Replace(o.Text(0), clause, marked, 1))
			o.replace(c.new, c.new)
		}
		o.replace(clause+"\n", "")
		o.wantInExport(true, map[string]bool{"Net of tax": false})
	}
}

func TestANoteWhoseWordsHaveGoneSinceItsClauseWasWrittenAgainIsListed(t *testing.T) {
	o := open(t, bodyFile(para(plain("Top"))+para(noted("Fees", 1), plain(" fall due."))+para(plain("Goods go."))+para(plain("End"))))
	o.replace("Top\nFees fall due.\n", "Title\nFees fall due.\n")
	o.replace("Fees", "")
	o.replace(" fall due.\n", "Costs are owed.\n")
	o.replace("Goods go.\n", "")
	o.want("the clause's notes", len(o.paragraph("Costs").Objects), 0)
	o.wantRightOrListed("after the next clause was deleted", vocab.Footnote, o.withItems(), "Title\nCosts are owed.^\nEnd\n")
}

func TestWhatBeginsAnUnchangedClauseDoesNotTakeItsNoteToTheEnd(t *testing.T) {
	const clause = "Fees fall due.\n"
	for _, first := range []string{noted("", 2), `<w:permStart w:id="1" w:edGrp="everyone"/>`} {
		o := open(t, bodyFile(para(plain("Top"))+para(first, noted("Fees", 1), plain(" fall due."))+para(plain("End"))))
		wanted := o.withItems()
		for _, old := range []string{clause, "Top\n", clause, "Top\n" + clause} {
			o.replace(old, old)
			o.wantItems(fmt.Sprintf("after %q", old), wanted)
		}
	}
}

func TestAMovedClauseKeepsItsNote(t *testing.T) {
	file := bodyFile(para(noted("One.", 2)) + para(plain("Two.")) + para(noted("Three.", 1)) + para(plain("End.")))
	for moved, wanted := range map[string]string{"Three.\nOne.\nTwo.\n": "Three.^\nOne.^\nTwo.\nEnd.\n", "Three.\nTwo.\nOne.\n": "Three.^\nTwo.\nOne.^\nEnd.\n"} {
		o := open(t, file)
		o.replace("One.\nTwo.\nThree.\n", moved)
		o.wantItems("the notes", wanted)
		note := o.paragraph("Three").Objects[0]
		o.want("the first note", note.Label+" "+note.Text, "1 Net of tax.")
	}
}

func TestAClauseThatTwoSitesMoveHasOneNote(t *testing.T) {
	o := open(t, bodyFile(para(plain("One."))+para(plain("Two."))+para(bookmarked(1, linked("Three")+noted(".", 1)))+para(plain("End."))))
	for site, at := range []int{0, len("One.\n")} {
		o.Apply(mesh.Site(site), text.Edit{Patches: []text.Patch{{At: at, Insert: "Three.\n"}, {At: len("One.\nTwo.\n"), Delete: len("Three.\n")}}})
	}
	o.Sync()
	o.wantItems("the items", "#[Three].^\nOne.\n[Three].\nTwo.\nEnd.\n")
}

func TestASplitLeavesALinkOnItsOwnWords(t *testing.T) {
	const first, second = "The Seller delivers.", " Risk passes under clause 1"
	for _, c := range []struct{ old, new, wanted string }{
		{second, "\nRisk passes under clause 1", first + "\nRisk passes under clause [1]"},
		{second, "\nRisk passes in 10 days, under clause 1\nTax.", first + "\nRisk passes in 10 days, under clause [1]\nTax."},
		{second, "\nRisk passes under clause 2", first + "\nRisk passes under clause [2]"},
		{"1", "2", first + " Risk passes under clause [2]"},
		{first + second, "1 day.\n" + first + second, "1 day.\n" + first + " Risk passes under clause [1]"},
	} {
		o := open(t, bodyFile(para(plain(first+" Risk passes under clause "), linked("1"))+para(plain("End."))))
		o.replace(c.old, c.new)
		o.wantItems(fmt.Sprintf("after %q", c.new), c.wanted+"\nEnd.\n")
	}
}

func TestALinkLeavesOutTheLineThatIsWrittenBehindItsNewWords(t *testing.T) {
	o := open(t, bodyFile(para(plain("Risk passes under clause "), linked("1"))+para(plain("End."))))
	o.replace("1", "2\nTax.")
	o.wantRightOrListed("the link", vocab.Link, o.withItems(), "Risk passes under clause [2]\nTax.\nEnd.\n")
}

func TestALinkThatEndsWithASpaceStaysBeforeASplitThere(t *testing.T) {
	for written, wanted := range map[string]string{"See terms\nhere.": "See [terms]\nhere.\n", "See\nterms": "See\n[terms]\n"} {
		o := open(t, bodyFile(para(plain("See "), linked("terms "), plain("here."))))
		o.replace("See terms here.", written)
		o.want("the link", open(t, o.export(false)).withItems(), wanted)
	}
}

// The model is the clauses with their signs.
func TestItemsFollowTheirClausesThroughRandomMovesAndSplits(t *testing.T) {
	bare := strings.NewReplacer("#", "", "^", "", "[", "", "]", "", "{", "", "}", "")
	textOf := func(clauses ...string) string {
		return bare.Replace(strings.Join(append(slices.Clone(clauses), ""), "\n"))
	}
	var body string
	for i := range 5 {
		content := []string{linked(fmt.Sprint("l", i)), field("DATE", plain(fmt.Sprint("f", i)))}[i%2]
		body += para(bookmarked(i, plain(fmt.Sprintf("a%d b%d c%d ", i, i, i))+content+noted(fmt.Sprintf(" d%d", i), 1)))
	}
	file := bodyFile(para(plain("Top")) + body + para(plain("End")))
	for seed := range uint64(50) {
		o, r := open(t, file), rand.New(rand.NewPCG(seed, 21))
		model, story := strings.Split(strings.TrimSuffix(o.withItems(), "\n"), "\n"), ""
		for step := range 8 {
			i, shift := 1+r.IntN(len(model)-2), r.IntN(2) // A shifted patch has the \n before the clause.
			offsetOf := func(i int) int { return len(textOf(model[:i]...)) }
			clause, at := model[i], offsetOf(i)
			words := ("\n" + textOf(clause))[1-shift:][:len(textOf(clause))]
			switch op := r.IntN(6); op {
			case 0:
				earlier := o.Open(0).Sheet
				o.Patch(0, at-shift, len(words), "")
				o.want(fmt.Sprint("seed ", seed, story, " deleted"), o.withItems(), strings.Join(slices.Concat(model[:i], model[i+1:]), "\n")+"\n")
				o.restore(earlier)
			case 1:
				j := 1 + r.IntN(len(model)-1)
				if j == i || j == i+1 {
					continue
				}
				patches := []text.Patch{{At: at - shift, Delete: len(words)}, {At: offsetOf(j) - shift, Insert: words}}
				slices.SortFunc(patches, func(a, b text.Patch) int { return a.At - b.At })
				o.Apply(0, text.Edit{Patches: patches})
				model[i] = ""
				model = slices.DeleteFunc(slices.Insert(model, j, clause), func(clause string) bool { return clause == "" })
			case 2, 3:
				i = min(i, len(model)-3)
				at, some := offsetOf(i), model[i:min(i+2+r.IntN(3), len(model)-1)]
				old := textOf(some...)
				r.Shuffle(len(some), func(a, b int) { some[a], some[b] = some[b], some[a] })
				o.Patch(0, at, len(old)-shift, textOf(some...)[:len(old)-shift])
			case 4:
				if before, after, found := strings.Cut(clause, " c"); found {
					o.replace(bare.Replace(" c"+after), bare.Replace("\nc"+after))
					model = slices.Replace(model, i, i+1, before, "c"+after)
				}
			case 5:
				old := strings.Fields(bare.Replace(clause))[0]
				o.Patch(0, at, len(old), fmt.Sprint("n", step))
				model[i] = strings.Replace(clause, old, fmt.Sprint("n", step), 1)
			}
			if story += fmt.Sprintf("\n%q", model); r.IntN(5) == 0 {
				o.Age(0, 0)
			}
			if o.want(fmt.Sprint("seed ", seed, story), o.withItems(), strings.Join(model, "\n")+"\n"); t.Failed() {
				return
			}
		}
		o.wantItems(fmt.Sprint("seed ", seed), strings.Join(model, "\n")+"\n")
	}
}

func TestWordsThatAreWrittenAgainWithinAClauseHaveTheirNoteBehindThem(t *testing.T) {
	o := open(t, bodyFile(para(noted("Fees", 1), plain(" fall due monthly."))+para(plain("End"))))
	o.replace("Fees fall due", "Fees fall due")
	o.want("the note", o.withItems(), "Fees^ fall due monthly.\nEnd\n")
}

func TestRetypedWordsHaveTheirNoteOrListItThoughTheNextClauseWasDeletedMeanwhile(t *testing.T) {
	const clause = "Two is due on the first day of each month."
	o := open(t, bodyFile(para(plain("One."))+para(noted(clause, 1))+para(plain("Three."))+para(plain("Four."))))
	o.Patch(0, len("One.\n"+clause), 1, "")
	o.replace(clause, "")
	o.replace("Three.\n", "")
	o.Patch(0, len("One.\n"), 0, clause)
	o.Patch(0, len("One.\n"+clause), 0, "\n")
	o.wantRightOrListed("the notes", vocab.Footnote, len(o.paragraph(clause).Objects), 1)
}

func TestANoteThatHasGoneDoesNotComeBackOnTheNextClause(t *testing.T) {
	o := open(t, bodyFile(para(plain("a1 b1 "))+para(noted("", 2), plain("a2 b2 "))+para(plain("a3 b3 "), noted("", 1))+para(plain("a4 b4 "))+para(plain("End"))))
	o.replace("\na3 b3 ", "")
	o.replace("a2 b2 ", "")
	o.Patch(0, len("a1 b1 \n"), 1, "")
	gone := o.withItems()
	o.replace("a4 b4 ", "X3 ")
	o.wantItems("after the next clause was reworded", strings.Replace(gone, "a4 b4 ", "X3 ", 1))
}
