package docx

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// levels is the text with each paragraph's label.
func (o opened) levels() (all string) {
	for _, p := range o.Open(0).View(0, 1<<30, 5000).Paragraphs {
		all += fmt.Sprintf("%s %s¶", p.Label, p.Text)
	}
	return all
}

func openTerms(t *testing.T) opened {
	o := open(t, bodyFile(para(plain("Term"))+para(plain("It lasts."))+para(plain("Price"))+para(plain("It costs."))+para(plain("End"))))
	for i, words := range []string{"Term", "It lasts.", "Price", "It costs."} {
		from, to := o.find(words)
		o.want("the error", o.Request(0, nil, operation.Operation{Op: "paragraph", From: from, To: to, Set: property.Look{"list": "legal", "level": float64(i % 2)}}), nil)
	}
	return o
}

func TestASuggestedSwapOfClausesIsExportedAtTheirLevels(t *testing.T) {
	o := openTerms(t)
	from, to := o.find("Term\nIt lasts.\nPrice\nIt costs.\n")
	o.suggest("ann", text.Patch{At: from, Delete: to - from, Insert: "Price\nIt costs.\nTerm\nIt lasts.\n"})
	inWord := open(t, o.export(false))
	o.decideAll(review.Accepted)
	inWord.decideAll(review.Accepted)
	o.want("the export, accepted", inWord.levels(), o.levels())
}

// layout has each paragraph's words, look and cell.
func (o opened) layout() string {
	looks := ""
	for _, p := range o.Open(0).View(0, 1<<30, 5000).Paragraphs {
		looks += fmt.Sprint(p.Label, p.Format["align"], "¶")
	}
	return o.grid() + "\n" + looks
}

var paragraphChange = regexp.MustCompile(`<w:pPr>(?:<w:jc [^>]*>)?<w:pPrChange [^>]*>(<w:pPr>.*?</w:pPr>)</w:pPrChange></w:pPr>`)

// wantSameInWord accepts the one suggestion, and reports whether its export was a tracked change.
func (o opened) wantSameInWord(what string) (isTracked bool) {
	o.Helper()
	file, before := o.export(false), o.layout()
	parts := partsOf(o, file)
	parts[mainPart] = paragraphChange.ReplaceAllString(parts[mainPart], "$1") // Word rejects those too, where an import only lists them.
	accepted, rejected := open(o.TB, file), open(o.TB, zipOf(parts))
	isTracked = len(accepted.at(0).Comments) == 0
	o.decideAll(review.Accepted)
	accepted.decideAll(review.Accepted)
	rejected.decideAll(review.Rejected)
	o.want(what+", rejected", rejected.layout(), before)
	if isTracked {
		o.want(what+", accepted", accepted.layout(), o.layout())
	} else {
		o.want(what+", as a comment", accepted.layout(), before)
	}
	return isTracked
}

func openPrices(t *testing.T) opened {
	aligned := func(how, words string) string { return para(`<w:pPr><w:jc w:val="`+how+`"/></w:pPr>`, plain(words)) }
	row := func(first, second string) string {
		return "<w:tr><w:tc>" + first + "</w:tc><w:tc>" + aligned("right", second) + "</w:tc></w:tr>"
	}
	rows := row(para(plain("Rent")), "100") + row(para(plain("Deposit")), "200") + row(para(plain("Fee"))+para(plain("Yearly")), "300")
	return open(t, bodyFile(aligned("center", "Prices")+para(plain("These:"))+"<w:tbl>"+rows+"</w:tbl>"+aligned("center", "Term")+aligned("both", "It lasts.")+para(plain("End"))))
}

func TestASuggestionInATableIsTrackedWhereWordCanDoTheSame(t *testing.T) {
	for _, c := range []struct {
		old, new  string
		isTracked bool
	}{
		{"Deposit\n200", "Bond\n250", true},
		{"Rent\n100\nDeposit\n200\n", "Deposit\n200\nRent\n100\n", true},
		{"These:\n", "", true},
		{"These:\nRent", "Those:\nHire", true},
		{"Yearly\n", "", true},
		{"Term\nIt lasts.\nEnd", "End\nTerm\nIt lasts.", true},
		{"Deposit\n200\n", "", true},
		{"These:\nRent\n100\nDeposit\n200\nFee\nYearly\n300\nTerm", "Time", true},
		{"\n100", "", false},
	} {
		o, what := openPrices(t), fmt.Sprintf("%q for %q", c.new, c.old)
		from, to := o.find(c.old)
		o.suggest("ann", text.Patch{At: from, Delete: to - from, Insert: c.new})
		o.want(what+", tracked", o.wantSameInWord(what), c.isTracked)
	}
}

// suggestBack does as a revert does.
func (o opened) suggestBack(at int, deleted sheet.Slice) {
	o.suggestPlan(func(p *sheet.Plan) { vocab.Insert(p, at, at, deleted) })
}

func (o opened) suggestPlan(steps func(*sheet.Plan)) {
	p := sheet.NewPlan(o.Open(0).Sheet, "planned", o.nextKey())
	steps(p)
	s := &review.Suggestion{ID: "planned", Author: text.Author{Name: "ann"}, Mode: review.Suggest}
	s.Guards = review.TextOf(o.Docs[0], o.Docs[0].Version()).GuardsOf(p.Parts())
	o.Apply(0, text.Edit{Pins: s.Pins()})
}

func TestTheRevertOfADeletionIsExportedAsItWouldBeAccepted(t *testing.T) {
	for words, isTracked := range map[string]bool{"Prices\n": true, "These:\n": true, "Term\n": true, "Yearly\n": true, "Deposit\n200\n": true} {
		o := openPrices(t)
		from, to := o.find(words)
		o.suggestBack(from, o.cut(from, to))
		o.want(words+", tracked", o.wantSameInWord(words), isTracked)
	}
}

func TestTheRevertOfADeletedRowIsExportedAsATrackedRow(t *testing.T) {
	o := openPrices(t)
	from, to := o.find("Deposit\n200\n")
	row := o.Open(0).Sheet.Slice(from, to)
	o.want("the error", o.Request(0, nil, operation.Operation{Op: "delete_row", At: from}), nil)
	o.suggestBack(from, row)
	o.want("a tracked change", o.wantSameInWord("the row"), true)
}

func TestDeletingACellsLastParagraphOfAnotherLookIsExportedAsATrackedChange(t *testing.T) {
	cell := para(plain("Rent")) + para(`<w:pPr><w:jc w:val="center"/></w:pPr>`, plain("Yearly"))
	o := open(t, bodyFile(para(plain("Top"))+"<w:tbl><w:tr><w:tc>"+cell+"</w:tc><w:tc>"+para(plain("100"))+"</w:tc></w:tr></w:tbl>"+para(plain("End"))))
	from, to := o.find("Yearly\n")
	o.suggest("ann", text.Patch{At: from, Delete: to - from})
	o.want("a tracked change", o.wantSameInWord("the paragraph"), true)
}

func TestARandomSuggestionLeavesTheSameParagraphsHereAndInTheExport(t *testing.T) {
	for seed := range uint64(90) {
		o, r := openPrices(t), rand.New(rand.NewPCG(seed, 11))
		randomPatch := func() text.Patch {
			lines := strings.SplitAfter(o.Text(0), "\n")
			first := r.IntN(len(lines) - 2)
			old := lines[first:min(first+r.IntN(6), len(lines)-2)]
			p := text.Patch{At: len(strings.Join(lines[:first], "")), Delete: len(strings.Join(old, ""))}
			for _, l := range old {
				p.Insert += []string{l, l, l, "X\n", "", l + "Y\n", old[r.IntN(len(old))]}[r.IntN(7)]
			}
			if p.Delete > 2 && r.IntN(3) == 0 {
				p.Delete, p.Insert = p.Delete-1, strings.TrimSuffix(p.Insert, "\n")
			}
			if p.Delete > 2 && r.IntN(4) == 0 {
				p.At, p.Delete = p.At+1, p.Delete-1
			}
			if p.Delete == 0 {
				p.Insert = "Z\n"
			}
			return p
		}
		before, p := o.Text(0), randomPatch()
		switch seed % 3 {
		case 0:
			o.suggest("ann", p)
		case 1:
			o.Patch(0, p.At, p.Delete, p.Insert)
			before, p = o.Text(0), randomPatch()
			o.suggest("ann", p)
		case 2:
			o.suggestBack(p.At, o.cut(p.At, p.At+max(1, p.Delete)))
		}
		o.wantSameInWord(fmt.Sprintf("seed %d: %q with %+v", seed, before, p))
	}
}

func TestASecondRewriteOfSeveralCellsLeavesTheOneBeforeThemApart(t *testing.T) {
	for _, inOneEdit := range []text.Patch{{}, {At: -1, Delete: 1, Insert: "2"}, {At: -3, Delete: 3, Insert: "d\n2"}} {
		o := openPrices(t)
		o.replace("Deposit\n200", "Bond\n200")
		wanted := strings.Replace(o.grid(), "200", "250", 1)
		from, to := o.find("00\nFee\nYearly")
		patches := []text.Patch{{At: from, Delete: to - from, Insert: "50\nFee\nYearly"}}
		if inOneEdit.At += from; inOneEdit.Delete > 0 {
			patches = []text.Patch{inOneEdit, patches[0]}
		}
		o.Apply(0, text.Edit{Patches: patches})
		o.want(fmt.Sprint("the cells after ", patches), o.grid(), wanted)
	}
}

// withNewIDs counts those of the body from 0, as Word does when it saves a file.
func withNewIDs(t *testing.T, file []byte) []byte {
	parts, ids := partsOf(t, file), map[string]string{}
	parts[mainPart] = regexp.MustCompile(`w:id="\d+"`).ReplaceAllStringFunc(parts[mainPart], func(old string) string {
		ids[old] = cmp.Or(ids[old], fmt.Sprintf(`w:id="%d"`, len(ids)))
		return ids[old]
	})
	return zipOf(parts)
}

func TestASuggestionOfSeveralChangesStaysOneThroughARoundTrip(t *testing.T) {
	const was, now = "Pay TWELVE (12) sums.\nEnd.\n", "Pay TWENTY-FOUR (24) equal sums.\nEnd.\n"
	o := openText(t, was)
	s := &review.Suggestion{ID: "one", Author: text.Author{Name: "ann"}, UnixMS: 1_800_000_000_000, Mode: review.Suggest}
	s.Guards = review.TextOf(o.Docs[0], o.Docs[0].Version()).Guards(patchesBetween(was, now))
	o.Apply(0, text.Edit{Pins: s.Pins()})
	o.suggest("ann", text.Patch{At: len("Pay TWELVE (12) sums.\n"), Delete: len("End"), Insert: "Fin"})
	for range 2 {
		o = open(t, withNewIDs(t, o.export(false)))
		o.replace(".\n", ".\n")
		o.want("the suggestions", len(o.at(0).Suggestions), 2)
	}
	o.decide("word-change:1", review.Accepted)
	o.want("the text", o.Text(0), now)
	o.wantInExport(false, map[string]bool{"bookmark": false})
}

func TestASuggestedLookIsExportedAsATrackedChangeOfFormatting(t *testing.T) {
	o := open(t, bodyFile(para(`<w:pPr><w:jc w:val="right"/></w:pPr>`, styledRun("<w:i/>", "Pay now."))))
	o.suggestPlan(func(p *sheet.Plan) {
		p.Paint(0, 3, "bold", "true")
		p.SetProperty(0, "align", "center")
	})
	xml := regexp.MustCompile(`Change [^>]*`).ReplaceAllString(partsOf(t, o.export(false))[mainPart], "Change")
	for _, wanted := range []string{
		`<w:jc w:val="center"/><w:pPrChange><w:pPr><w:jc w:val="right"/></w:pPr></w:pPrChange>`,
		`<w:b w:val="1"/><w:i/><w:rPrChange><w:rPr><w:i/></w:rPr></w:rPrChange></w:rPr><w:t xml:space="preserve">Pay<`,
	} {
		o.want(xml+" has "+wanted, strings.Contains(xml, wanted), true)
	}
	o.want("the clean export", open(t, o.export(true)).summary()[0], o.summary()[0])
}

func TestADeletionWithinAnInsertionIsASuggestionOnTopOfIt(t *testing.T) {
	body := para(plain("It "), ins(1, plain("shall ")+strings.ReplaceAll(del(2, plain("not ")), "Ann", "Bob")+plain("pay")), plain("."))
	for _, c := range []struct {
		insertion, deletion review.Act
		reads               string
	}{{review.Accepted, review.Rejected, "It shall not pay.\n"}, {review.Accepted, review.Accepted, "It shall pay.\n"}, {review.Rejected, review.Accepted, "It .\n"}} {
		for _, goesOut := range []bool{false, true} {
			o := open(t, bodyFile(body))
			if goesOut {
				o.Patch(0, 0, 1, "I")
				o.Patch(0, len("It ."), 0, "\n")
				o = open(t, o.export(false))
				o.Patch(0, len("It ."), 1, "")
			}
			o.want("the suggestions", []string{o.suggestion("word-change:1").Changes()[0].New, o.suggestion("word-change:2").Author.Name}, []string{"shall not pay", "Bob"})
			o.decide("word-change:2", c.deletion)
			o.decide("word-change:1", c.insertion)
			o.want(fmt.Sprint(c), o.Text(0), c.reads)
		}
	}
	o := open(t, bodyFile(body))
	o.decide("word-change:1", review.Accepted)
	again := open(t, o.export(false))
	o.want("with only the insertion accepted", []string{again.Text(0), again.at(0).Suggestions[0].Changes()[0].Old}, []string{"It shall not pay.\n", "not "})
}

func TestACopyOfANoteGoesOutAsANoteOfItsOwn(t *testing.T) {
	o := open(t, bodyFile(para(noted("Fees.", 1))+para(plain("End."))))
	o.paste(o.Open(0).Sheet, operation.Patch{At: len("Fees.\n"), Copy: &operation.Copy{Version: "this", To: len("Fees.\n")}})
	for _, clean := range []bool{false, true} {
		parts := partsOf(t, o.export(clean))
		marks := regexp.MustCompile(`footnoteReference w:id="\d+"`).FindAllString(parts[mainPart], -1)
		o.want("the marks", marks, []string{`footnoteReference w:id="1"`, `footnoteReference w:id="2"`})
		o.want("the notes", strings.Count(parts[footnotesPart], "Net of tax"), 2)
	}
}

// Word can neither add nor remove the end of a file's last paragraph, and pandoc drops such a paragraph whole.
func TestASuggestedLastLineEndIsNotTheLastOfTheFile(t *testing.T) {
	o := openText(t, "Pay.")
	o.suggest("ann", text.Patch{At: len("Pay."), Insert: "\n"})
	o.wantInExport(false, map[string]bool{"</w:p><w:p></w:p><w:sectPr>": true})
}
