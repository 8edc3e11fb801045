package docx

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestRewrittenParagraphsKeepTheirOwnProperties(t *testing.T) {
	aligned := func(side, words string) string { return para(`<w:pPr><w:jc w:val="`+side+`"/></w:pPr>`, plain(words)) }
	o := open(t, bodyFile(aligned("center", "Fees")+aligned("right", "Pay 100.")+para(plain("End."))))
	o.replace("Fees\nPay 100.\n", "Charges\nPay 200.\n")
	o.wantInExport(true, map[string]bool{`w:val="center"`: true, `w:val="right"`: true})
}

// The text then has one line, which is one paragraph, and an export must read as the text does.
func TestDeletingTheEndOfACellJoinsItToTheNextUntilThatIsPutBack(t *testing.T) {
	cell := func(words string) string { return "<w:tc>" + para(words) + "</w:tc>" }
	o := open(t, bodyFile("<w:tbl><w:tr>"+cell("<w:r><w:rPr><w:b/></w:rPr><w:t>Licence</w:t></w:r>")+cell(plain("100"))+"</w:tr></w:tbl>"+para(plain("End."))))
	before := o.summary()
	end := o.cut(7, 8)
	exported := open(t, o.export(true))
	o.want("the export's text", exported.Text(0), "Licence100\nEnd.\n")
	joined := exported.paragraph("Licence100")
	o.want("the cells that hold it", len(joined.Cells), 1)
	o.want("the bold words", [2]int{joined.Runs[0].From, joined.Runs[0].To}, [2]int{0, 7})
	o.putBack(7, end)
	o.want("the paragraphs", o.summary(), before)
}

func TestANoteStaysWithItsClauseWhenSeveralAreRewritten(t *testing.T) {
	right := `<w:pPr><w:jc w:val="right"/></w:pPr>`
	file := bodyFile(para(plain("One.")) + para(right, plain("Two."), `<w:r><w:footnoteReference w:id="1"/></w:r>`) + para(plain("Three.")) + para(plain("End.")))
	for _, edits := range [][][2]string{
		{{"One.\nTwo.\n", "First.\nSecond.\n"}},
		{{"One.\n", "First.\n"}, {"Two.\n", "Second.\n"}},
		{{"Two.\nThree.\n", "Second.\nThird.\n"}},
		{{"Two.\n", "Second.\n"}, {"Three.\n", "Third.\n"}},
		{{"Two.\n", "Second.\n"}, {"Three", "Third"}},
		{{"Two.\n", "Second.\n"}, {"Three", "Third"}, {"Third.\n", ""}},
		{{"Two.\n", "2nd.\n"}, {"Three.\n", "Third.\n"}, {"2nd.\nThird.\n", "Second.\n3rd.\n"}},
		{{"Two", "Second"}, {"One.\nSecond.\nThree.\n", "One.\nAdded.\nSecond.\nAdded too.\nThree.\n"}},
	} {
		o := open(t, file)
		for _, edit := range edits {
			o.replace(edit[0], edit[1])
		}
		if p := o.paragraph("Second"); len(p.Objects) != 1 || p.Format["align"] != "right" {
			t.Errorf("after %q the clause is %+v", edits, p)
		}
		o.Age(0, 0)
		o.wantInExport(true, map[string]bool{"Net of tax": true})
		o.replace("Second.\n", "")
		o.wantInExport(true, map[string]bool{"Net of tax": false})
	}
	o := open(t, file)
	o.replace("One.\nTwo.\nThree.\n", "One.\nThree.\n")
	o.wantInExport(true, map[string]bool{"Net of tax": false})
}

func TestRivalRewritesOfAClauseLeaveOneNote(t *testing.T) {
	o := open(t, bodyFile(para(plain("Two."), `<w:r><w:footnoteReference w:id="1"/></w:r>`)+para(plain("End."))))
	o.Patch(0, 0, len("Two.\n"), "Ours.\n")
	o.Patch(1, 0, len("Two.\n"), "Theirs.\n")
	o.Sync()
	o.want("its notes", len(o.paragraph("Ours").Objects)+len(o.paragraph("Theirs").Objects), 1)
	o.Patch(0, 0, len("Ours.\nTheirs.\n"), "Agreed.\n")
	o.wantRightOrListed("its notes", vocab.Footnote, len(o.paragraph("Agreed").Objects), 1)
}

// Sites have the same structure, and a paragraph that is read alone has what it has among the others.
func TestRandomRewritesLeaveEachParagraphOneStructure(t *testing.T) {
	_, file := newMarkedFile(t, 8)
	for seed := range uint64(20) {
		o, r := open(t, file), rand.New(rand.NewPCG(seed, 4))
		for step := range 30 {
			site := mesh.Site(r.IntN(mesh.Sites))
			all := o.Open(site).Paragraphs()
			first := r.IntN(len(all) - 1)
			from, last := all[first].From, all[min(len(all)-2, first+r.IntN(2))]
			o.Patch(site, from, last.To+1-from, strings.Repeat(fmt.Sprint("Clause ", step, ".\n"), 1+r.IntN(2)))
			if r.IntN(4) == 0 {
				o.Storm(r, 2)
			}
		}
		o.Age(0, 1)
		for _, p := range o.Open(0).View(0, 1<<30, 5000).Paragraphs {
			if alone := o.Open(1).View(p.From, p.To, 1).Paragraphs[0]; !reflect.DeepEqual(alone.Objects, p.Objects) || !reflect.DeepEqual(alone.Runs, p.Runs) {
				t.Fatalf("seed %d: read alone a paragraph is\n%+v\nand with the rest\n%+v", seed, alone, p)
			}
		}
		o.export(false)
	}
}

// Two sites may each admit a copy of one edit. One has purged its text, one works on a frozen text, and only one has heard of later edits.
func TestEverySiteGivesAnEditTheSameValues(t *testing.T) {
	_, file := newMarkedFile(t, 8)
	for seed := range uint64(10) {
		o, r := open(t, file), rand.New(rand.NewPCG(seed, 5))
		for range 10 {
			o.Storm(r, 10)
			o.Age(0, 1)
			base, length := o.Docs[0].Version(), o.Open(0).Sheet.Len()
			var patches []text.Patch
			for at := r.IntN(length/2 + 1); at+40 < length && len(patches) < 20; at += 1 + r.IntN(20) {
				p := text.Patch{At: at, Delete: r.IntN(40), Insert: []string{"", "words", "one\ntwo\n"}[r.IntN(3)]}
				patches, at = append(patches, p), at+p.Delete
			}
			o.Patch(2, 0, length/2, "Later.\n")
			var copies []sheet.Difference
			for _, at := range []*sheet.Sheet{sheet.Live(o.Docs[0], base), sheet.At(o.Docs[1].FreezeFor(base), base), sheet.Live(o.Docs[2], base)} {
				p := sheet.NewPlan(at, "copy", 7)
				rewrite.Apply(p, patches)
				if copies = append(copies, p.Emit(text.Editing)); !reflect.DeepEqual(copies[len(copies)-1], copies[0]) {
					t.Fatalf("seed %d: one copy is\n%+v\nand another\n%+v", seed, copies[0], copies[len(copies)-1])
				}
			}
			o.Patch(2, 0, 0, strings.Repeat("Another clause.\n", 20))
			o.Sync()
		}
	}
}

func TestAnImportedCommentKnowsItsOwnCharacters(t *testing.T) {
	parts := partsOf(t, bodyFile(para(plain("Pay in "), `<w:commentRangeStart w:id="1"/>`, plain("thirty days"), `<w:commentRangeEnd w:id="1"/><w:r><w:commentReference w:id="1"/></w:r>`)))
	parts["word/comments.xml"] = "<w:comments" + declareW + `><w:comment w:id="1" w:author="Ann">` + para(plain("Too long.")) + "</w:comment></w:comments>"
	const related = "word/_rels/document.xml.rels"
	if !strings.Contains(parts[related], "comments.xml") {
		parts[related] = strings.Replace(parts[related], "</Relationships>",
			`<Relationship Id="c" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/comments" Target="comments.xml"/></Relationships>`, 1)
	}
	o := open(t, zipOf(parts))
	o.Patch(0, 14, 0, "days ")
	o.Apply(0, text.Edit{Patches: []text.Patch{{At: 7, Delete: 7}, {At: 19, Delete: 4}}})
	o.want("the comment's range", o.at(0).Comments[0].Range, review.Range{From: 7, To: 7})
}

// Readers do not show what a cell holds if the one above spans it.
func TestACellThatIsGivenWordsIsNoLongerCovered(t *testing.T) {
	const continued = "<w:vMerge/>"
	row := func(merge, words, price string) string {
		return "<w:tr><w:tc><w:tcPr>" + merge + "</w:tcPr>" + para(words) + "</w:tc><w:tc>" + para(plain(price)) + "</w:tc></w:tr>"
	}
	file := func(lower string) []byte {
		return bodyFile("<w:tbl>" + row(`<w:vMerge w:val="restart"/>`, plain("Rent"), "100") + row(continued, lower, "200") + "</w:tbl>" + para(plain("End.")))
	}
	wantCovered := func(o opened, inFull, inClean bool) {
		t.Helper()
		o.wantInExport(false, map[string]bool{continued: inFull})
		o.wantInExport(true, map[string]bool{continued: inClean})
	}
	o := open(t, file(""))
	wantCovered(o, true, true)
	o.suggest("ann", text.Patch{At: len("Rent\n100\n"), Insert: "excluding VAT"})
	wantCovered(o, false, true)
	o.decideAll(review.Accepted)
	wantCovered(o, false, false)
	o.want("whether a read has it covered", o.paragraph("VAT").Cells[0].Covered, false)
	o.replace("excluding VAT", "")
	wantCovered(o, true, true)
	wantCovered(open(t, file(plain("as it came"))), true, false)
	wantCovered(open(t, file(ins(1, plain("excluding VAT")))), false, true)
}
