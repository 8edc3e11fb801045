package docx

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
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

// wantSameInWord accepts the one suggestion, and reports whether its export was a tracked change.
func (o opened) wantSameInWord(what string) (isTracked bool) {
	o.Helper()
	file, before := o.export(false), o.layout()
	accepted, rejected := open(o.TB, file), open(o.TB, file)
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

func TestBugTheRevertOfADeletedRowIsExportedAsAComment(t *testing.T) {
	known.Bug(t, "suggested-look-1", "a tracked change")
	o := openPrices(t)
	from, to := o.find("Deposit\n200\n")
	row := o.Open(0).Sheet.Slice(from, to)
	o.want("the error", o.Request(0, nil, operation.Operation{Op: "delete_row", At: from}), nil)
	o.suggestBack(from, row)
	o.want("a tracked change", o.wantSameInWord("the row"), true)
}

func TestBugDeletingACellsLastParagraphOfAnotherLookIsExportedAsAComment(t *testing.T) {
	known.Bug(t, "suggested-look-1", "a tracked change")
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
