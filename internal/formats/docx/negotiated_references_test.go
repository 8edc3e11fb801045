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
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
)

var referencePlaces = []string{"body", "note", "header", "text box"}

// citingFile has some runs in one of the referencePlaces of its first clause. The other clauses are numbered 1.1, 1.2 and so on.
func citingFile(t *testing.T, place, runs string, clauses ...string) []byte {
	first, note := plain("Fees. "), plain("Net.")
	switch place {
	case "body":
		first += runs
	case "note":
		first, note = noted("Fees.", 1), plain(" ")+runs
	case "text box":
		box := strings.TrimSuffix(strings.TrimPrefix(textBoxOf(runs), "<w:r>"), "</w:r>")
		first += inRun(`<mc:AlternateContent xmlns:mc="http://schemas.openxmlformats.org/markup-compatibility/2006"><mc:Choice Requires="w">` +
			box + "</mc:Choice><mc:Fallback>" + box + "</mc:Fallback></mc:AlternateContent>")
	}
	body := atLevel(0, first) + strings.Join(clauses, "") + para(plain("Signed."))
	if place != "header" {
		return withNotes(listParts(t, "decimal %1.|decimal %1.%2", body), note)
	}
	section := `<w:sectPr><w:headerReference` + declareR + ` w:type="default" r:id="top"/></w:sectPr>`
	c := counterpartyWith(t, zipOf(listParts(t, "decimal %1.|decimal %1.%2", body+section)), rand.New(rand.NewPCG(1, 1)))
	c.relate(t, "top", "header", "header9.xml", "<w:hdr"+declareW+">"+para(runs)+"</w:hdr>")
	return c.file()
}

func subclause(runs string) string { return atLevel(1, runs) }

func trackedSubclause(change int, runs string) string {
	return strings.Replace(subclause(ins(change, runs)), "</w:numPr>", "</w:numPr><w:rPr><w:ins"+by(change)+"/></w:rPr>", 1)
}

func citation(result string) string {
	return plain("Due under ") + field(`REF _Ref1 \r \h`, result) + plain(" only.")
}

var citedNumber = regexp.MustCompile(`Due under (?: ?REF _Ref1 \\r \\h ?)?([\d.]+) only`)

// wantCited checks that nothing is listed, and that every copy of the citation in every edition gives the number of a clause.
func (o opened) wantCited(when, clause string) {
	o.Helper()
	o.want(when+": the list", fmt.Sprint(o.toCheck()), "[]")
	o.wantNumberInEachEdition(when, clause)
}

func (o opened) wantNumberInEachEdition(when, clause string) {
	o.Helper()
	for _, edition := range []Edition{Outgoing, Internal, Clean} {
		var numbers []string
		for _, xml := range partsOf(o, o.editionAt(0, edition)) {
			for _, match := range citedNumber.FindAllStringSubmatch(bareWords(xml), -1) {
				numbers = append(numbers, match[1])
			}
		}
		o.want(fmt.Sprint(when, ": the number in edition ", edition), slices.Compact(numbers), []string{o.paragraph(clause).Label})
	}
}

func exchange(t *testing.T, first, reply []byte) *talks {
	t.Helper()
	n := &talks{opened: open(t, first), theirs: first}
	n.sendLawfully()
	n.receive(reply)
	return n
}

func eachPlace(t *testing.T, test func(t *testing.T, place string)) {
	for _, place := range referencePlaces {
		t.Run(place, func(t *testing.T) { test(t, place) })
	}
}

var termClause, capsClause, lawClause = subclause(plain("Term.")), subclause(bookmarked(1, plain("Caps."))), subclause(plain("Law."))

func TestAReferenceFollowsItsClauseWhereverItStands(t *testing.T) {
	eachPlace(t, func(t *testing.T, place string) {
		o := open(t, citingFile(t, place, citation(plain("1.2")), termClause, capsClause))
		o.replace("Term.\n", "Audit.\nTerm.\n")
		o.wantCited("once renumbered", "Caps.")
		o.replace("Caps.\n", "")
		o.want("whether it is listed without its clause", o.isListed("reference"), true)
		o.operate(operation.Operation{Op: "confirm", ID: o.Open(0).ToCheck()[0].ID})
		o.want("whether it is listed once confirmed", o.isListed("reference"), false)
	})
}

func TestANumberThatWordUpdatedGoesOnFollowingItsClause(t *testing.T) {
	eachPlace(t, func(t *testing.T, place string) {
		audit := trackedSubclause(1, plain("Audit."))
		all := []opened{exchange(t, citingFile(t, place, citation(plain("1.2")), termClause, capsClause, lawClause),
			citingFile(t, place, citation(plain("1.3")), audit, termClause, capsClause, lawClause)).opened}
		if place != "text box" { // Tracked changes there are no suggestions.
			all = append(all, open(t, citingFile(t, place, citation(del(2, plain("1.2"))+ins(2, plain("1.3"))), audit, termClause, capsClause, lawClause)))
		}
		for _, o := range all {
			o.decideAll(review.Accepted)
			o.wantCited("once accepted", "Caps.")
			o.replace("Audit.\n", "")
			o.wantCited("back at its first number", "Caps.")
			o.replace("Term.\n", "Tax.\nCosts.\nTerm.\n")
			o.wantCited("at a third number", "Caps.")
		}
	})
}

func TestANumberThatTheyTypedIsListedAndNeverOverwritten(t *testing.T) {
	eachPlace(t, func(t *testing.T, place string) {
		typed := citingFile(t, place, citation(del(2, plain("1.2"))+ins(2, plain("1.3"))), termClause, capsClause, lawClause)
		all := []opened{exchange(t, citingFile(t, place, citation(plain("1.2")), termClause, capsClause, lawClause), typed).opened}
		if place != "text box" {
			all = append(all, open(t, typed))
		}
		for _, o := range all {
			o.decideAll(review.Accepted)
			o.replace("Term.\n", "")
			o.want("the list", o.listed(), []string{"reference unsure"})
			o.want("its reason", string(o.Open(0).ToCheck()[0].Reason), "retyped")
			o.want("its words", o.Open(0).ToCheck()[0].Text, "1.3")
		}
	})
}

func TestANumberThatAnEarlierBuildAcceptedIsListedOnceItIsWrong(t *testing.T) {
	n := exchange(t, citingFile(t, "body", citation(plain("1.1")), capsClause), citingFile(t, "body", citation(plain("1.2")), termClause, capsClause))
	n.decideAll(review.Accepted)
	f := n.Open(0).AllFields()[0]
	f.Tag.Words, f.Tag.Checked = "", ""
	_ = n.Plan(0, text.Edit{}, func(p *sheet.Plan) error { f.Retag(p, f.Tag.Encode()); return nil })
	n.wantCited("while it is right", "Caps.")
	n.replace("Term.\n", "")
	n.want("the list", n.listed(), []string{"reference unsure"})
}

func TestTheirNewReferenceFollowsItsClause(t *testing.T) {
	eachPlace(t, func(t *testing.T, place string) {
		for _, isOurClause := range []bool{true, false} {
			first := citingFile(t, place, plain("Due."), termClause, strings.Repeat(subclause(plain("Caps.")), oneIf(isOurClause)), lawClause)
			n := exchange(t, first, citingFile(t, place, citation(plain("1.3")), trackedSubclause(1, plain("Audit.")), termClause, capsClause, lawClause))
			n.want("what is new if the next turn comes back", n.receive(n.sendLawfully()), ReplyCounts{})
			for _, s := range n.at(0).Suggestions {
				n.decide(s.ID, map[bool]review.Act{true: review.Accepted, false: review.Rejected}[s.IsUntracked()])
			}
			n.wantCited("without their other clause", "Caps.")
			n.sendLawfully()
		}
	})
}

func TestAReferenceFollowsTheirBookmarkAndNotALookAlike(t *testing.T) {
	const seller, guarantor, reworded = "The Seller pays for all losses.", "The Guarantor pays for all losses.", "The Seller pays for direct losses only."
	marked := func(words string) string { return subclause(bookmarked(1, plain(words))) }
	for name, c := range map[string]struct{ clauses, number, meant string }{
		"a look-alike above":   {subclause(plain(guarantor)) + marked(reworded) + lawClause, "1.3", reworded},
		"a look-alike below":   {marked(reworded) + subclause(plain(guarantor)) + lawClause, "1.2", reworded},
		"a clause that moved":  {lawClause + subclause(plain("Tax.")) + marked(seller), "1.4", seller},
		"a bookmark that left": {subclause(plain(seller)) + marked("Law."), "1.3", "Law."},
	} {
		t.Run(name, func(t *testing.T) {
			n := exchange(t, citingFile(t, "body", citation(plain("1.2")), termClause, marked(seller), lawClause), citingFile(t, "body", citation(plain(c.number)), termClause, c.clauses))
			n.want("the bookmarks in the next turn", strings.Count(partsOf(t, n.sendLawfully())[mainPart], `w:name="_Ref1"`), 1)
			n.want("what is new if that comes back", n.receive(n.sent), ReplyCounts{})
			n.decideAll(review.Accepted)
			n.replace("Term.\n", "Scope.\nTerm.\n")
			n.wantCited("once accepted", c.meant)
		})
	}
}

// They add, drop and move clauses without tracking, and Word updates the citation. We decide each change at random.
func TestAReferenceIsRightOrListedWhateverIsDecided(t *testing.T) {
	eachPlace(t, func(t *testing.T, place string) {
		listed := 0
		for seed := range uint64(2 * *turnSeeds) {
			r, clauses := rand.New(rand.NewPCG(seed, 54)), []string{termClause, capsClause, lawClause}
			draft := func() []byte {
				return citingFile(t, place, citation(plain(fmt.Sprint("1.", slices.Index(clauses, capsClause)+1))), clauses...)
			}
			n := &talks{opened: open(t, draft()), theirs: draft()}
			for round := range 3 {
				n.sendLawfully()
				from := r.IntN(len(clauses))
				moved := clauses[from]
				clauses = slices.Insert(slices.Delete(clauses, from, from+1), r.IntN(len(clauses)), moved)
				clauses = slices.Insert(clauses, r.IntN(len(clauses)), subclause(plain(fmt.Sprint("Extra", round, " is new here"))))
				n.receive(draft())
				for _, s := range n.at(0).Suggestions {
					isOptional := seed%2 == 0 && len(s.Changes()) == 1 && s.Changes()[0].Old == "" && regexp.MustCompile(`^Extra.*\n$`).MatchString(s.Changes()[0].New)
					n.decide(s.ID, map[bool]review.Act{true: review.Rejected, false: review.Accepted}[s.Outdated || isOptional && r.IntN(2) == 0])
				}
				if n.isListed("reference") {
					listed++
					break
				}
				n.wantCited(fmt.Sprint("seed ", seed, ", round ", round), "Caps.")
			}
		}
		if listed > 0 {
			t.Errorf("%d references were listed, though their file said which clause each means", listed)
		}
	})
}

func TestAnAcceptedChangeInAFieldGoesOut(t *testing.T) {
	list := func(chosen string) string {
		return bareField("FORMDROPDOWN", `<w:ddList><w:result w:val="`+chosen+`"/><w:listEntry w:val="England"/><w:listEntry w:val="Delaware"/></w:ddList>`)
	}
	box := func(state string) string {
		return bareField("FORMCHECKBOX", `<w:checkBox><w:checked w:val="`+state+`"/></w:checkBox>`)
	}
	for _, c := range [][3]string{
		{list("0"), list("1"), "Delaware"}, {box("0"), box("1"), "☒"},
		{field("DOCPROPERTY Law", plain("England")), field("DOCPROPERTY Law", plain("Delaware")), "Delaware"},
	} {
		n := exchange(t, bodyFile(para(plain("Law: "), c[0])), bodyFile(para(plain("Law: "), c[1])))
		n.decideAll(review.Accepted)
		n.want("the list", n.listed(), []string(nil))
		for _, file := range [][]byte{n.send(), n.editionAt(0, Outgoing), n.export(false), n.export(true)} {
			n.want("the text that goes out", open(t, file).Text(0), "Law: "+c[2]+"\n")
			n.want("whether a field could bring the old words back", strings.Contains(partsOf(t, file)[mainPart], "instrText"), false)
		}
	}
}

func TestAReferenceThatTheyTypedIsListedIfItsClauseGetsAnotherNumber(t *testing.T) {
	for verdict, listed := range map[review.Act][]string{review.Accepted: nil, review.Rejected: {"typed_reference unsure"}} {
		n := exchange(t, citingFile(t, "body", "", termClause, capsClause, lawClause),
			citingFile(t, "body", plain("See clause 1.3."), termClause, trackedSubclause(1, plain("Audit.")), capsClause, lawClause))
		all := n.at(0).Suggestions
		n.decide(all[0].ID, review.Accepted)
		n.decide(all[1].ID, verdict)
		n.want("the list", n.listed(), listed)
	}
}

// openUnrecorded does as release 0.3, which recorded no reference in a header or a text box.
func openUnrecorded(t *testing.T, place string) opened {
	o := open(t, citingFile(t, place, citation(plain("1.2")), termClause, capsClause))
	_ = o.Plan(0, text.Edit{}, func(p *sheet.Plan) error {
		holder := o.Open(0).AllFields()[0].Note
		p.SetContent(holder, p.Content(holder).With(vocab.SliceKey, "").With(sheet.NameKey, ""))
		p.SetValue("header:"+string(holder), "")
		p.SetValue(reading.AllRecordedKey, "")
		return nil
	})
	return o
}

func TestAnUnrecordedReferenceGoesOutWithItsClausesNumber(t *testing.T) {
	for _, place := range []string{"header", "text box"} {
		o := openUnrecorded(t, place)
		o.replace("Term.\n", "Audit.\nTerm.\n")
		o.wantCited("in a "+place, "Caps.")
	}
}

func TestWhatTheirTypedReferenceMeansComesAndGoesWithItsWords(t *testing.T) {
	draft := func(words string, clauses ...string) []byte {
		return citingFile(t, "body", plain(words), append(clauses, capsClause, lawClause)...)
	}
	n := exchange(t, draft("Due."), draft("Due under clause 1.2.", termClause))
	n.decideAll(review.Rejected)
	n.replace("Due", "Due as in clause 1.2")
	n.want("the list, once theirs is rejected", n.listed(), []string(nil))

	n = exchange(t, draft("See clause 1.1 or clause 1.2."), draft("See clause 1.2 or clause 1.3.", termClause))
	n.decideAll(review.Accepted)
	n.want("the list, once they have renumbered both", n.listed(), []string(nil))
	n.replace("Term.\n", "")
	n.want("the items, without their clause", len(n.listed()), 2)
}

func TestAHeaderThatAnEarlierBuildHeldWithoutItsReferencesIsRenumbered(t *testing.T) {
	o := open(t, citingFile(t, "header", citation(plain("1.2")), termClause, capsClause))
	_ = o.Plan(0, text.Edit{}, func(p *sheet.Plan) error { o.Open(0).AllFields()[0].Retag(p, ""); return nil })
	o.replace("Term.\n", "Audit.\nTerm.\n")
	o.wantCited("once renumbered", "Caps.")
}

func TestAReferenceIsListedOnceTheWordsThatItRepeatsHaveChanged(t *testing.T) {
	o := open(t, bodyFile(para(plain("The price is "), bookmarked(1, plain("100 euros")), plain(" in all."))+para(plain("Pay "), field("REF _Ref1", plain("100 euros")))))
	o.replace("in all", "net")
	o.replace("The price", "Our price")
	o.want("the list after changes beside them", o.listed(), []string(nil))
	o.replace("100", "900")
	items := o.Open(0).ToCheck()
	if len(items) != 1 || items[0].Value != "900 euros" {
		t.Fatalf("the list has %+v", items)
	}
	o.operate(operation.Operation{Op: "confirm", ID: items[0].ID})
	o.want("the list once confirmed", o.listed(), []string(nil))
}

func TestAPageNumberThatTheyAddStaysAField(t *testing.T) {
	n := exchange(t, citingFile(t, "header", plain("Draft")), citingFile(t, "header", plain("Draft, page ")+field("PAGE", plain("1"))+plain(" of ")+field("NUMPAGES", plain("1"))))
	pending := n.sendLawfully()
	n.decideAll(review.Accepted)
	for _, file := range [][]byte{pending, n.export(true)} {
		n.want("the fields", regexp.MustCompile(`\w*PAGE\w*`).FindAllString(partsOf(t, file)["word/header9.xml"], -1), []string{"PAGE", "NUMPAGES"})
	}
}

func TestAReferenceThatAnImportedRedlineTypesMeansItsOwnNumbering(t *testing.T) {
	for verdict, listed := range map[review.Act][]string{review.Accepted: nil, review.Rejected: {"typed_reference unsure"}} {
		o := open(t, citingFile(t, "body", ins(2, plain("See clause 1.3.")), termClause, trackedSubclause(1, plain("Audit.")), capsClause, lawClause))
		all := o.at(0).Suggestions
		o.decide(all[1].ID, verdict)
		o.decide(all[0].ID, review.Accepted)
		o.want("the list", o.listed(), listed)
	}
}
