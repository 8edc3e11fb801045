package docx

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
)

const noteMark1 = `<w:r><w:footnoteReference w:id="1"/></w:r>`

// withParts has the same blocks in a footnote and in a header.
func withParts(t *testing.T, body, blocks string) []byte {
	f := &markedFile{parts: map[string]string{}}
	f.relate("footnotes", "footnotes.xml", "<w:footnotes"+markedNamespaces+`><w:footnote w:id="1">`+blocks+"</w:footnote></w:footnotes>")
	header := f.relate("header", "header1.xml", "<w:hdr"+markedNamespaces+">"+blocks+"</w:hdr>")
	return f.assembled(t, body+`<w:sectPr><w:headerReference w:type="default" r:id="`+header+`"/></w:sectPr>`)
}

// partWords gives those of the notes in the text, and then those of the headers that have had changes.
func (o opened) partWords() (words []string) {
	s := o.Open(0).Sheet
	var ids []sheet.ID
	for _, object := range s.Objects(0, s.Len()) {
		if vocab.IsNote(vocab.KindOf(s, object.ID)) {
			ids = append(ids, object.ID)
		}
	}
	for _, id := range append(ids, vocab.Headers(s)...) {
		words = append(words, strings.TrimSpace(vocab.Agreed(s, s.Content(id)).Text))
	}
	return words
}

// quotes gives the pending changes in parts of one kind.
func (o opened) quotes(kind string) (quotes []string) {
	doc := o.at(0)
	for _, s := range doc.Suggestions {
		if part := s.Part(); part != nil && !s.Outdated && vocab.KindOf(doc.Sheet, part.Holder) == kind {
			q := part.Quote(doc.Sheet, vocab.SliceOf(doc.Sheet.Content(part.Holder)))
			quotes = append(quotes, q.Before+"["+q.Old+"|"+q.New+"]"+q.After)
		}
	}
	slices.Sort(quotes)
	return quotes
}

var anyTag = regexp.MustCompile(`<[^>]*>`)

// bareWords reads a part that has no tracked changes, without our reader.
func bareWords(xml string) string {
	return strings.TrimSpace(anyTag.ReplaceAllString(strings.ReplaceAll(xml, "</w:p>", "\n"), ""))
}

// The body is the model: the same changes, decided alike, leave the same words in a note and in a header, here and in every export.
func TestChangesInNotesAndHeadersAreDecidedAsInTheBody(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		blocks, _ := negotiated(r)
		blocks = regexp.MustCompile(`<w:r><w:footnoteReference[^>]*></w:r>|<w:instrText.*?</w:instrText>`).ReplaceAllString(blocks, "") + para(plain("End."))
		file := withParts(t, para(plain("Pay"), noteMark1), blocks)
		model, o := open(t, bodyFile(blocks)), open(t, file)
		o.want("the untouched export", partsOf(t, o.editionAt(0, Outgoing)), partsOf(t, file))
		lot := func(s *review.Suggestion) int { return rand.New(rand.NewPCG(seed, uint64(s.UnixMS))).IntN(4) }
		verdictOf := func(s *review.Suggestion) review.Act { return []review.Act{review.Accepted, review.Rejected}[lot(s)%2] }
		compare := func(when string) {
			wanted, clean := strings.TrimSpace(model.Text(0)), partsOf(t, o.export(true))
			for _, words := range append(o.partWords(), bareWords(clean[footnotesPart]), bareWords(clean["word/header1.xml"])) {
				o.want(fmt.Sprint("seed ", seed, ", ", when), words, wanted)
			}
		}
		compare("at first")
		for _, doc := range []opened{model, o} {
			for _, s := range doc.at(0).Suggestions {
				if lot(s) < 2 {
					doc.decide(s.ID, verdictOf(s))
				}
			}
		}
		compare("with half decided")
		o = open(t, o.export(false))
		compare("once that is imported again")
		model.decideAtRandom(r, verdictOf)
		o.decideAtRandom(r, verdictOf)
		compare("with all decided")
		o.wantInExport(false, map[string]bool{"w:author": false})
	}
}

func TestEachFormOfChangeInAPartIsASuggestion(t *testing.T) {
	bobs := func(xml string) string { return strings.ReplaceAll(xml, "Ann", "Bob") }
	row := func(mark, content string) string {
		return wrapped("tr", wrapped("trPr", mark)+wrapped("tc", para(content)))
	}
	box := func(id string) string {
		return wrapped("txbxContent", para(plain("Draft"), strings.Replace(ins(1, plain(" two")), "1001", id, 1)))
	}
	for _, c := range []struct {
		blocks             string
		quotes             []string
		accepted, rejected string
	}{
		{para(plain("In "), del(1, plain("euros")), strings.Replace(ins(1, plain("pounds")), "1001", "7", 1), plain(".")), []string{"In [euros|pounds]."}, "In pounds.", "In euros."},
		{para(plain("It is"), ins(1, plain(" surely")+bobs(del(2, plain(" not")))+plain(" due"))), []string{"It is surely[ not|] due", "It is[| surely not due]"}, "It is surely due", "It is"},
		{para(plain("Is "), styledRun("<w:vanish/><w:rPrChange"+by(1)+"><w:rPr/></w:rPrChange>", "not "), plain("due")), []string{"Is [not |]due"}, "Is due", "Is not due"},
		{
			para("<w:moveFromRangeStart"+by(3)+"/><w:moveFrom"+by(1)+">"+plain("A")+`</w:moveFrom><w:moveFromRangeEnd w:id="1003"/>`, plain("B"), "<w:moveTo"+by(2)+">"+plain("A")+"</w:moveTo>"),
			[]string{"AB[|A]", "[A|]B"}, "BA", "AB",
		},
		{wrapped("tbl", row("<w:ins"+by(1)+"/>", ins(2, plain("Fee")))) + para(plain("End")), []string{"[|Fee\n]End"}, "Fee\nEnd", "End"},
		{para(plain("Page"), ins(1, fieldMark("begin", "")+fieldCode("PAGE")), ins(2, fieldMark("separate", "")+plain("4")+fieldMark("end", ""))), []string{"Page[|4]"}, "PagePAGE4", "Page"},
		{para(inRun("<x:AlternateContent><x:Choice>" + box("7") + "</x:Choice><x:Fallback>" + box("8") + "</x:Fallback></x:AlternateContent>")), []string{"Draft[| two]"}, "Draft two", "Draft"},
	} {
		for verdict, wanted := range map[review.Act]string{review.Accepted: c.accepted, review.Rejected: c.rejected} {
			o := open(t, withParts(t, para(plain("Pay"), noteMark1), c.blocks))
			o.want("the quotations", [][]string{o.quotes(vocab.Footnote), o.quotes(vocab.Header)}, [][]string{c.quotes, c.quotes})
			o.want("whether they are said to be unseen", strings.Contains(fmt.Sprint(o.report.Kept), reading.TrackedInParts), false)
			o.decideAll(verdict)
			clean := partsOf(t, o.export(true))
			o.want(string(verdict), []string{bareWords(clean[footnotesPart]), bareWords(clean["word/header1.xml"])}, []string{wanted, wanted})
			o.wantInExport(false, map[string]bool{"w:author": false})
		}
	}
}

func TestAChangeInANoteIsOutdatedWhileTheNoteIsGone(t *testing.T) {
	o := open(t, withParts(t, para(plain("Pay"), noteMark1, plain("."))+para(plain("End.")), para(plain("Net"), ins(1, plain(" of tax")))))
	clause := o.cut(0, len("Pay.\n"))
	o.want("without the clause", len(o.quotes(vocab.Footnote)), 0)
	o.putBack(len("End.\n"), clause)
	o.want("with it elsewhere", o.quotes(vocab.Footnote), []string{"Net[| of tax]"})

	o.paste(o.Open(0).Sheet, operation.Patch{Copy: &operation.Copy{From: len("End.\n"), To: len("End.\nPay.\n")}})
	o.decideAll(review.Accepted)
	o.want("the note and its copy", open(t, o.export(false)).partWords(), []string{"Net of tax", "Net of tax"})
}

func TestTheChangesThatCameWithANotesMarkAreDecidedWithIt(t *testing.T) {
	for verdict, track := range map[review.Act]func(int, string) string{review.Accepted: ins, review.Rejected: del} {
		o := open(t, withNotes(partsOf(t, bodyFile(para(plain("Pay"), track(1, noteMark1)))), track(2, plain("Net"))))
		o.want("the suggestions", o.report.Suggestions, 1)
		o.decideAll(verdict)
		o.wantInExport(false, map[string]bool{"Net": true, "w:author": false})
	}
}

func TestAChangeInASuggestedNoteWaitsForTheNote(t *testing.T) {
	file := withNotes(partsOf(t, bodyFile(para(plain("Pay"), ins(1, noteMark1)))), ins(2, plain("Net"))+strings.Replace(ins(3, plain(" of tax")), "Ann", "Bob", 1))
	o := open(t, file)
	o.want("the change", o.quotes(vocab.Footnote), []string{"Net[| of tax]"})
	o.decide("word-change:2", review.Accepted)
	o.decide("word-change:1", review.Accepted)
	o.wantNote("the note", "Pay", "Net of tax")

	o = open(t, file)
	o.decide("word-change:1", review.Rejected)
	o.want("whether it is outdated without its note", o.suggestion("word-change:2").Outdated, true)
}

func TestANoteReadsAsWordShowsIt(t *testing.T) {
	condition := fieldMark("begin", "") + fieldCode("IF ") + field("MERGEFIELD a", plain("x")) + fieldMark("separate", "") + plain("Yes") + fieldMark("end", "")
	for xml, words := range map[string]string{
		styledRun(`<w:rFonts w:ascii="Symbol"/>`, "\uf0a3 2"): "≤ 2",
		condition: "Yes",
		inRun(wrapped("ruby", wrapped("rt", plain("kei"))+wrapped("rubyBase", plain("契")))): "契",
		bareField("FORMDROPDOWN", laws): "",
		symbol("Webdings", "F061"):      "",
		inRun("<w:notYetInvented/>"):    "",
	} {
		o := open(t, withNotes(feesAndCaps(t), xml))
		o.want("the note", o.partWords()[0], words)
		if words == "" {
			o.want("what is listed for "+xml, o.report.Kept, []catalog.Kept{{What: "object in a note", Count: 1}})
		}
	}
}

func TestTheMarkOfOneNoteWithinAnotherReadsAsItsLabel(t *testing.T) {
	o := open(t, withNotes(partsOf(t, bodyFile(para(noted("Fees.", 1))+para(noted("Caps.", 2)))), noted("See note ", 2), plain("Net.")))
	o.wantNote("the note", "Fees.", "See note 2")
}

func TestAListHasANotesSuggestionWhereItsMarkNowIs(t *testing.T) {
	body := para(plain("Pay"), noteMark1, plain(".")) + para(plain("Then "), ins(7, plain("soon ")), plain("go.")) + para(plain("End."))
	o := open(t, withParts(t, body, para(plain("In "), del(1, plain("euros")))))
	end, _ := o.find("End.")
	o.putBack(end-len("Pay.\n"), o.cut(0, len("Pay.\n")))
	listed := func(from, to int) (kinds []string) {
		page := review.Whole()
		page.Within = review.Range{From: from, To: to}
		for _, s := range review.TextOf(o.Docs[0], o.Docs[0].Version()).Suggestions(page, "") {
			kind := "body"
			if s.Part() != nil {
				kind = vocab.KindOf(o.Open(0).Sheet, s.Part().Holder)
			}
			o.want(kind+" is outdated", s.Outdated, false)
			kinds = append(kinds, kind)
		}
		return kinds
	}
	from, to := o.find("Pay.")
	o.want("before its paragraph", listed(0, from), []string{"header", "body"})
	o.want("in its paragraph", listed(from, to), []string{"footnote"})
	o.want("everywhere", listed(0, review.Everywhere.To), []string{"header", "body", "footnote"})
}
