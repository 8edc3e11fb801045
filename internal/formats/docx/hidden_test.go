package docx

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func vanished(words string) string {
	return `<w:r><w:rPr><w:vanish/></w:rPr><w:t xml:space="preserve">` + words + "</w:t></w:r>"
}

func (o opened) cleanText() string { return open(o.TB, o.export(true)).Text(0) }

func TestHiddenWordsThatAreWrittenAgainStayHidden(t *testing.T) {
	const note, term = "[We would go down to 60.]", "The term is five years.\n"
	const price = "The price is 100." + note + "\n"
	for _, edits := range [][]string{
		{price + term, term + price},
		{"100." + note, "90." + note},
		{price, note + "The price is 100.\n"},
		{note, note, "100." + note, "90." + note},
		{price, "", "The term", price + "The term"},
		{price, "", "End.", price + "End."},
		{note, "", "\nThe term", note + "\nThe term"},
	} {
		o := open(t, bodyFile(para(plain("Start."))+para(plain("The price is 100."), vanished(note))+para(plain(term[:len(term)-1]))+para(plain("End."))))
		for edit := range slices.Chunk(edits, 2) {
			from, to := o.find(edit[0])
			if added, isInsertion := strings.CutSuffix(edit[1], edit[0]); isInsertion && added != "" {
				o.Patch(0, from, 0, added)
			} else {
				o.Patch(0, from, to-from, edit[1])
			}
			o.Age(0, 0)
		}
		o.want(fmt.Sprintf("after %q, the clean export", edits), o.cleanText(), strings.Replace(o.Text(0), note, "", 1))
	}
}

func TestVisibleWordsAreNotHiddenForReadingLikeHiddenOnes(t *testing.T) {
	const words = "within thirty days"
	for _, c := range [][3]string{
		{"Pay " + words + " or " + words + ", net.", "Settle " + words + ".", "Settle " + words + ".\nUse 60.\n"},
		{"Pay " + words + " or " + words, "Settle " + words + " or " + words, "Settle " + words + " or \nUse 60.\n"},
		{"Use 60.60", "Take 60 or 60.", "Pay " + words + " or , net.\nTake 60 or 60.\n"},
	} {
		o := open(t, bodyFile(para(plain("Pay "+words+" or "), vanished(words), plain(", net."))+para(plain("Use 60."), vanished("60"))))
		o.replace(c[0], c[1])
		o.want("the clean export", strings.Replace(o.cleanText(), " or , net.\nUse", " or \nUse", 1), c[2])
	}
}

func TestHiddenWordsThatAreWrittenToBeReadAreVisible(t *testing.T) {
	const sum, clause = "USD 2,000,000", "Liability is capped at the fees."
	for _, c := range []struct {
		body  string
		edits []string
	}{
		{para(plain("The cap is USD 5,000,000 a year. "), vanished(sum)), []string{"The cap is USD 5,000,000 a year. " + sum, "The cap is " + sum + " a year."}},
		{para(plain("Cap: USD 5,000,000 "), vanished(sum)), []string{"Cap: USD 5,000,000 " + sum, "Cap: " + sum}},
		{para(vanished("Confidential"), plain(" Keep it.")), []string{"Confidential Keep it.", "Confidential Information is kept."}},
		{para(plain("Fees are due. Liability has no cap. "), vanished(clause)), []string{"Fees are due. Liability has no cap. " + clause, "Fees are due. " + clause}},
		{para(plain("No cap. "), vanished("["+clause+"]")), []string{"No cap. [" + clause + "]", "[" + clause + "]"}},
		{para(plain("No cap.")) + para(vanished(clause)), []string{"No cap.\n" + clause, clause}},
		{para(plain("No cap.")) + para(vanished(clause)), []string{"No cap.\n" + clause, clause + "\n"}},
		{para(plain("No cap.")) + para(vanished(clause)), []string{"No cap.\n" + clause, clause + "\nFraud is not limited."}},
		{para(vanished(clause)), []string{clause + "\n", "", "End.", clause + "\nEnd."}},
	} {
		o := open(t, bodyFile(para(plain("Start."))+c.body+para(plain("End."))))
		for edit := range slices.Chunk(c.edits, 2) {
			o.replace(edit[0], edit[1])
		}
		o.want(fmt.Sprintf("after %q, the clean export", c.edits), o.cleanText(), o.Text(0))
	}
}

func TestBugAHiddenSentenceThatReplacesTheOneBeforeItIsVisible(t *testing.T) {
	known.Bug(t, "hidden-moved-2", "the clean export")
	const ships, fallback = "The Seller ships the Goods. ", "The Buyer insures the Goods."
	o := open(t, bodyFile(para(plain(ships+"The Seller insures the Goods. "), vanished(fallback))))
	o.replace(ships+"The Seller insures the Goods. "+fallback, ships+fallback)
	o.want("the clean export", o.cleanText(), o.Text(0))
}

func TestBugAHiddenNoteWithoutBracketsStaysHiddenWhenTheWordBesideItChanges(t *testing.T) {
	known.Bug(t, "hidden-moved-1", "whether the export")
	const note = "we would go down to 60"
	o := open(t, bodyFile(para(plain("The price is 100 "), vanished(note))))
	o.replace("100 "+note, "90 "+note)
	o.wantInExport(true, map[string]bool{note: false})
}

func TestWordsThatARewritePutsBeforeAHiddenStartOfAClauseAreVisible(t *testing.T) {
	o := open(t, bodyFile(para(plain("One."))+para(vanished("[Ask first.]"), plain("Two."))))
	o.replace("One.\n", "First.\nSo: ")
	o.want("the clean export", o.cleanText(), "First.\nSo: Two.\n")
}

// Whatever is between brackets was imported as hidden, and no edit changes it.
func TestACleanExportHasJustTheVisibleWordsThroughRandomMoves(t *testing.T) {
	for seed := range uint64(5) {
		r, body := rand.New(rand.NewPCG(seed, 7)), ""
		for i := range 6 {
			runs := []string{plain(fmt.Sprint("Clause é", i, " binds both parties ")), plain("for five years.")}
			if r.IntN(3) > 0 {
				runs = slices.Insert(runs, r.IntN(3), vanished(fmt.Sprint("[Our 😀 note ", i, "]")))
			}
			body += para(runs...)
		}
		o := open(t, bodyFile(body+para(plain("End."))))
		var story []string
		for step := range 8 {
			all := o.Open(0).Paragraphs()
			i, k := r.IntN(5), r.IntN(7)
			p, next, to := all[i], all[i+1], all[k].From
			words := func(p sheet.Paragraph) string { return o.Open(0).Sheet.Text(p.From, p.To) }
			own := words(p)
			cut, paste := text.Patch{At: p.From, Delete: p.To + 1 - p.From}, text.Patch{At: to, Insert: own + "\n"}
			var edits [][]text.Patch
			switch r.IntN(5) {
			case 0:
				edits = [][]text.Patch{{{At: p.From, Delete: next.To + 1 - p.From, Insert: words(next) + "\n" + own + "\n"}}}
			case 1:
				edits = [][]text.Patch{{{At: p.From, Delete: p.To - p.From, Insert: strings.Replace(own, "binds", fmt.Sprint("binds ", step), 1)}}}
			case 2:
				if edits = [][]text.Patch{{cut, paste}}; k <= i {
					edits = [][]text.Patch{{paste, cut}}
				}
			case 3:
				if k > i {
					paste.At -= utf8.RuneCountInString(paste.Insert)
				}
				edits = [][]text.Patch{{cut}, {paste}}
			case 4:
				edits = [][]text.Patch{{{At: []int{p.From, p.To}[r.IntN(2)], Insert: "New."}}}
			}
			for _, patches := range edits {
				if o.Apply(0, text.Edit{Patches: patches}); r.IntN(4) == 0 {
					o.Age(0, 0)
				}
			}
			story = append(story, fmt.Sprintf("%+v", edits))
			o.want(fmt.Sprintf("seed %d: after %q, the clean export", seed, story), o.cleanText(), bracketed.ReplaceAllString(o.Text(0), ""))
		}
	}
}

var bracketed = regexp.MustCompile(`\[.*?\]`)

func TestBugAHiddenNoteStaysHiddenWhenItsClauseIsPastedFarAway(t *testing.T) {
	known.Bug(t, "hidden-moved-1", "whether the export")
	const clause, note = "The price is 100.", "[We would go down to 60.]"
	o := open(t, bodyFile(para(plain(clause), vanished(note))+para(plain(strings.Repeat("Term. ", 700)))+para(plain("End."))))
	o.replace(clause+note+"\n", "")
	at, _ := o.find("End.")
	o.Patch(0, at, 0, clause+note+"\n")
	o.wantInExport(true, map[string]bool{note: false})
}
