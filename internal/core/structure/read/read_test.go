package read_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab/vocabtest"
)

func build(marked string) *sheet.Plan {
	p := sheet.NewPlan(sheet.Empty(), "test", 1)
	vocabtest.Build(marked)(p)
	return p
}

func want(t *testing.T, p *sheet.Plan, shown string) {
	t.Helper()
	if got := vocabtest.Show(p.Sheet); got != shown {
		t.Errorf("the document is\n%s\nand not\n%s", got, shown)
	}
}

func TestAdditionsAreNumberedEachByItself(t *testing.T) {
	s := build("# One\n## a\n## b\n# Two\nlast").Sheet
	all := read.Open(s).Paragraphs()
	clause, sub, plain := all[0].Props(), all[1].Props(), all[4].Props()
	var got [3][]string
	read.Number(s, []read.Addition{
		{At: all[4].From, Props: []sheet.Props{sub, clause}, Labels: &got[0]},
		{At: all[2].From, Props: []sheet.Props{sub, plain, clause, sub}, Labels: &got[1]},
		{At: 0, Props: []sheet.Props{plain}, Labels: &got[2]},
	})
	if labels := fmt.Sprintf("%q", got); labels != `[["2.1" "3."] ["1.2" "" "2." "2.1"] []]` {
		t.Errorf("the labels are %s", labels)
	}
}

func TestPagesAddUpToTheWholeView(t *testing.T) {
	s := build("# «a:One»^[n] {DATE|to\n## day}~secret~\n= See {REF a \\r|1}^[m]\nlast").Sheet
	whole := read.Open(s).View(0, s.Len(), 100)
	var paged []read.ParagraphView
	for from := 0; ; {
		page := read.Open(s).View(from, s.Len(), 1)
		if paged, from = append(paged, page.Paragraphs...), page.Next; from == 0 {
			break
		}
	}
	got, _ := json.Marshal(paged)
	wanted, _ := json.Marshal(whole.Paragraphs)
	if !bytes.Equal(got, wanted) || len(paged) != 4 || paged[1].ID != "P2" || paged[1].Objects[0].Text != "secret" {
		t.Errorf("the pages are %s, and the whole is %s", got, wanted)
	}
	if h, _ := read.OpenUpTo(s, paged[1].From).Heading(paged[1].From); h != (numbering.Heading{Rank: 2, IsClause: true, Label: "1.1"}) {
		t.Errorf("the second paragraph's heading is %+v", h)
	}
}

func TestAPlainTextHasNoStructureAndNothingToCheck(t *testing.T) {
	d := read.Open(sheet.Words("a\nb\n", "").Open())
	if encoded, _ := json.Marshal(d.ToCheck()); d.IsStructured() || string(encoded) != "[]" {
		t.Errorf("it is structured, or its list is %s", encoded)
	}
}

func TestABookmarkNamesItsParagraphWhateverBecomesOfItsWords(t *testing.T) {
	p := build("# First\n# «a:Second» clause\nSee {REF a \\r|2}.\n")
	from, to := vocabtest.Find(p.Sheet, "Second ")
	words := p.Slice(from, to)
	p.Replace(from, to, sheet.Slice{})
	want(t, p, "1. First\n2. clause\nSee {2}.\n")
	p.Replace(0, 0, words)
	want(t, p, "1. Second First\n2. clause\nSee {2}.\n")
}

func TestAReferenceThatItsFileHadWrongIsLeftAloneUntilItsClauseMoves(t *testing.T) {
	p := build("# «a:One»\nSee {REF a \\r|7}, {REF none \\r|8}.\n")
	want(t, p, "1. One\nSee {7}, {8}.\n")
	p.Replace(0, 0, sheet.Words("New\n", ""))
	p.SetMark(0, p.Copy(p.ParagraphAt(4).Mark))
	want(t, p, "1. New\n2. One\nSee {7→2}, {8}.\n")
}

func TestTheListDoesNotQuoteHiddenWords(t *testing.T) {
	p := build("a~secret~\nb\n")
	p.Replace(0, 2, sheet.Slice{})
	want(t, p, "b\n? hidden loose lost \"\"\n")
}

func TestASectionsEndOutlivesItsParagraphThoughAnotherHasMoved(t *testing.T) {
	p := build("a^[1]\nb^[2]\nend\nc^[3]\nd^[4]\n")
	restarts := numbering.NoteRule{Restarts: true}
	vocab.AddCatalog(p, "", vocab.Catalog{Sections: []vocab.Section{{End: 3, Footnotes: restarts}, {Footnotes: restarts}}})
	from, to := p.Len()-2, p.Len()
	last := p.Slice(from, to)
	p.Replace(from, to, sheet.Slice{})
	p.Replace(4, 8, sheet.Slice{})
	p.Replace(0, 0, last)
	want(t, p, "d^1[4]\na^2[1]\nb^3[2]\nc^1[3]\n")
}
