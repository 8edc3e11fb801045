package docx

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// withNotes is the text with a ^ at each footnote.
func (o opened) withNotes() (marked string) {
	whole, at := o.Text(0), 0
	for _, it := range o.items() {
		if it.Kind() == vocab.Footnote {
			marked, at = marked+whole[at:it.At]+"^", it.At
		}
	}
	return marked + whole[at:]
}

func TestASuggestionDoesTheSameToNotesWhetherItIsAcceptedHereOrInTheExport(t *testing.T) {
	note := func(id string) string { return `<w:r><w:footnoteReference w:id="` + id + `"/></w:r>` }
	file := bodyFile(para(plain("One.")) + para(plain("Pay 10"), note("1"), plain(" now.")) + para(plain("Tax."), note("2")) + para(plain("The very end.")))
	for seed := range uint64(220) {
		o, r := open(t, file), rand.New(rand.NewPCG(seed, 9))
		randomPatch := func() text.Patch {
			at := r.IntN(len(o.Text(0)) - 4)
			return text.Patch{At: at, Delete: 1 + r.IntN(min(12, len(o.Text(0))-4-at)), Insert: []string{"", "X", "Y\nZ", "\n"}[r.IntN(4)]}
		}
		if p := randomPatch(); seed%2 == 0 {
			o.Patch(0, p.At, p.Delete, p.Insert)
		}
		before, p := o.withNotes(), randomPatch()
		o.suggest("ann", p)
		accepted, rejected := open(t, o.export(false)), open(t, o.export(false))
		o.decideAll(review.Accepted)
		accepted.decideAll(review.Accepted)
		rejected.decideAll(review.Rejected)
		what := fmt.Sprintf("seed %d: %q with %+v accepted", seed, before, p)
		o.want(what, strings.Count(accepted.withNotes(), "^"), strings.Count(o.withNotes(), "^"))
		o.wantRightOrListed(what, vocab.Footnote, accepted.withNotes(), o.withNotes())
		o.want(fmt.Sprintf("seed %d: %q with %+v rejected", seed, before, p), rejected.withNotes(), before)
	}
}

func TestEarlierDeletionsDoNotMultiplyTheWorkOfExportingSuggestions(t *testing.T) {
	allocated := func(pairs int) uint64 {
		const clause = "Clause.\n"
		o := open(t, bodyFile(strings.Repeat(para(noted("Clause.", 1)), 2*pairs)+para(plain("End."))))
		for i := range pairs {
			o.Patch(0, i*len(clause), len(clause), "")
		}
		for i := 0; i < pairs; i += 2 {
			o.suggest("ann", text.Patch{At: i * len(clause), Delete: len(clause)})
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		o.export(false)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if small, large := allocated(300), allocated(1200); large > 6*small {
		t.Errorf("an export allocates %d bytes, and %d at four times the size", small, large)
	}
}

func TestANoteWithinALinkStaysThereWhereverASplitIsAccepted(t *testing.T) {
	o := open(t, bodyFile(para(plain("See "), `<w:hyperlink w:anchor="terms">`+noted("the terms", 1)+"</w:hyperlink>", plain(" below. Pay."))+para(plain("End."))))
	from, to := o.find("See the terms below. Pay.")
	o.suggest("ann", text.Patch{At: from, Delete: to - from, Insert: "See the terms below.\nPay."})
	inWord := open(t, o.export(false))
	for _, o := range []opened{o, inWord} {
		o.decideAll(review.Accepted)
		o.want("the notes", o.withNotes(), "See the terms^ below.\nPay.\nEnd.\n")
	}
}

func TestASuggestionThatDeletesAClauseShowsEveryNoteOfItAsDeleted(t *testing.T) {
	o := open(t, bodyFile(para(plain("One."))+para(noted("Two.", 1), plain("Tax."))+para(plain("End."))))
	o.replace(".\nTwo.", "!\n")
	from, to := o.find("\nTax.")
	o.suggest("ann", text.Patch{At: from, Delete: to - from})
	inWord := open(t, o.export(false))
	for _, o := range []opened{o, inWord} {
		o.decideAll(review.Accepted)
		o.want("the notes", o.withNotes(), "One!\nEnd.\n")
	}
}

func TestACommentsStartDoesNotPartANoteFromItsWordsInAnExportedSplit(t *testing.T) {
	o := openCommented(t, plain("See "), `<w:hyperlink w:anchor="terms">`+commentOpens+noted("terms", 1)+"</w:hyperlink>", commentCloses, plain(" End."))
	o.suggest("ann", text.Patch{Delete: len("See terms"), Insert: "See terms\nPay."})
	inWord := open(t, o.export(false))
	for _, o := range []opened{o, inWord} {
		o.decideAll(review.Accepted)
		o.want("the notes", o.withNotes(), "See terms^\nPay. End.\n")
	}
}

func TestASuggestionBelowATrackedRowIsExportedInItsOwnParagraph(t *testing.T) {
	row := "<w:tr><w:tc>" + para(plain("Fee")) + "</w:tc><w:tc>" + para(plain("5")) + "</w:tc></w:tr>"
	id := 0
	mark := func() string {
		id++
		return "<w:ins" + strings.Replace(by(1), "1001", fmt.Sprint(id), 1)
	}
	cell := func(words string) string {
		return "<w:tc>" + para("<w:pPr><w:rPr>"+mark()+"/></w:rPr></w:pPr>", mark()+">"+plain(words)+"</w:ins>") + "</w:tc>"
	}
	tracked := func(words string) string {
		return "<w:tr><w:trPr>" + mark() + "/></w:trPr>" + cell(words) + cell("1") + "</w:tr>"
	}
	for _, rows := range []string{tracked("New") + row, row + tracked("New"), row + tracked("New") + tracked("Newer") + row, tracked("New")} {
		for _, words := range []string{"Annual ", "A line.\n"} {
			file := bodyFile(para(plain("Top")) + "<w:tbl>" + rows + "</w:tbl>" + para(plain("End")))
			o, wanted := open(t, file), open(t, file)
			was := o.grid()
			at := len("Top\n")
			if strings.HasPrefix(rows, row) {
				at += len("Fee\n5\n")
			}
			below := len(o.Text(0)) - at
			o.suggest("ann", text.Patch{At: at, Insert: words})
			wanted.decideAll(review.Accepted)
			wanted.Patch(0, len(wanted.Text(0))-below, 0, words)

			accepted, rejected := open(t, o.export(false)), open(t, o.export(false))
			accepted.decideAll(review.Accepted)
			rejected.decideAll(review.Rejected)
			o.want("the export, accepted", accepted.grid(), wanted.grid())
			o.want("the export, rejected", rejected.grid(), was)
		}
	}
}

func TestASuggestionBelowATrackedRowAndTrackedWordsIsExportedInItsOwnParagraph(t *testing.T) {
	mark := func(id string) string { return "<w:ins" + strings.Replace(by(1), "1001", id, 1) }
	tracked := func(words, id string) string {
		return para("<w:pPr><w:rPr>"+mark(id+"1")+"/></w:rPr></w:pPr>", mark(id+"2")+">"+plain(words)+"</w:ins>")
	}
	rows := "<w:tr><w:tc>" + para(plain("Fee")) + "</w:tc></w:tr><w:tr><w:trPr>" + mark("1") + "/></w:trPr><w:tc>" + tracked("New", "2") + "</w:tc></w:tr>"
	for _, below := range []string{tracked("Net", "3") + para(plain("End")), para(mark("3")+">"+plain("Net ")+"</w:ins>", plain("End"))} {
		for _, body := range []string{rows + "</w:tbl>" + below, rows + "<w:tr><w:tc>" + below + "</w:tc></w:tr></w:tbl>" + para(plain("Last"))} {
			for _, words := range []string{"The ", "A line.\n"} {
				file := bodyFile(para(plain("Top")) + "<w:tbl>" + body)
				o, wanted := open(t, file), open(t, file)
				was := o.grid()
				o.suggest("ann", text.Patch{At: len("Top\nFee\n"), Insert: words})
				wanted.decideAll(review.Accepted)
				wanted.Patch(0, strings.Index(wanted.Text(0), "End"), 0, words)

				accepted, rejected := open(t, o.export(false)), open(t, o.export(false))
				accepted.decideAll(review.Accepted)
				rejected.decideAll(review.Rejected)
				o.want("the export, accepted", accepted.grid(), wanted.grid())
				o.want("the export, rejected", rejected.grid(), was)
			}
		}
	}
}
