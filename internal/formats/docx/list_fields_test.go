package docx

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
)

// fileWithList has one of three levels, which is named Clauses.
func fileWithList(t *testing.T, paragraphs ...string) []byte {
	levels := ""
	for i, level := range [][2]string{{"decimal", "%1."}, {"lowerLetter", "(%2)"}, {"lowerRoman", "(%3)"}} {
		levels += fmt.Sprintf(`<w:lvl w:ilvl="%d"><w:start w:val="1"/>%s%s</w:lvl>`, i, valued("numFmt", level[0]), valued("lvlText", level[1]))
	}
	f := &markedFile{parts: map[string]string{}}
	f.relate("numbering", "numbering.xml", "<w:numbering"+declareW+`><w:abstractNum w:abstractNumId="0"><w:name w:val="Clauses"/>`+levels+
		`</w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num></w:numbering>`)
	return f.assembled(t, strings.Join(paragraphs, ""))
}

func clauseAt(level int, runs ...string) string {
	return para(strings.Replace(numbered, `ilvl w:val="0"`, fmt.Sprintf(`ilvl w:val="%d"`, level), 1), strings.Join(runs, ""))
}

func listNumber(switches string) string { return bareField("LISTNUM "+switches, "") }

func TestAFieldThatCountsWithTheParagraphsListIsCounted(t *testing.T) {
	words, top, sub := plain("Words"), clauseAt(0, plain("Fees")), clauseAt(1, plain("Tax"))
	for wanted, paragraphs := range map[string][]string{
		"1. 2. 3.":       {top, para(`<w:fldSimple w:instr="LISTNUM \l 1"/>`, words), top},
		"1. (a) (b) 2.":  {top, para(listNumber(`\l 2`), words), sub, top},
		"1. (b) 2.":      {clauseAt(0, listNumber(""), words), sub, top},
		"1. (c) 2. (a)":  {clauseAt(0, words, listNumber(""), words, listNumber("")), sub, top, sub},
		"1. (a) (iii)":   {top, clauseAt(1, listNumber(""), words, listNumber("")), clauseAt(2, words)},
		"1. 7. 8.":       {top, para(listNumber(`\l 1 \s 7`), words), top},
		"1. 2. (a)":      {para(listNumber(`"clauses" \l 1`), words), top, sub},
		"1. 1) 2.":       {top, para(listNumber("NumberDefault"), words), top},
		"1. (a) (b) (c)": {top, sub, para(ins(1, listNumber(`\l 1`))+listNumber(`\l 2`), words), sub},
	} {
		o := open(t, fileWithList(t, paragraphs...))
		o.want("the labels", strings.Join(o.allLabels()[:len(paragraphs)], " "), wanted)
		o.want("the list beside "+wanted, len(o.doubts()), 0)
		o.want("the labels for signing", strings.Join(open(t, o.export(true)).allLabels()[:len(paragraphs)], " "), wanted)
	}
}

// behindAField has a reference to the third clause, and a field that numbers the second.
func behindAField(t *testing.T, switches, number string, before ...string) []byte {
	law := `<w:bookmarkStart w:id="1" w:name="_Ref1"/>` + plain("Law") + `<w:bookmarkEnd w:id="1"/>`
	return fileWithList(t, strings.Join(before, ""), clauseAt(0, plain("Fees")), para(listNumber(switches), plain("Tax")), clauseAt(0, law),
		para(plain("As in "), field(`REF _Ref1 \r \h`, plain(number))))
}

func TestAReferenceFollowsAClauseBehindSuchAField(t *testing.T) {
	o := open(t, behindAField(t, `\l 1`, "3"))
	o.replace("Fees\n", "Fees\nMore fees\n")
	o.want("the clean export", o.cleanText(), "Fees\nMore fees\nTax\nLaw\nAs in 4\n")
	o.want("the list", len(o.doubts()), 0)

	first := behindAField(t, `\l 1`, "3")
	n := &talks{opened: open(t, first), theirs: first}
	n.send()
	n.receive(behindAField(t, `\l 1`, "4", clauseAt(0, plain("Term"))))
	n.decideAll(review.Accepted)
	n.replace("Term\n", "")
	n.want("the clean export once Word has updated it", n.cleanText(), "Fees\nTax\nLaw\nAs in 3\n")
	n.want("the list then", len(n.doubts()), 0)
}

func TestAFieldWhoseNumberIsAGuessIsListedAndNoReferenceIsRenumberedBehindIt(t *testing.T) {
	o := open(t, behindAField(t, "", "3"))
	o.want("the list", o.doubts(), []string{"uncounted field: LISTNUM →"})
	o.settleFirst("confirm")
	o.replace("Fees\n", "Fees\nMore fees\n")
	o.want("the list after a renumbering", o.doubts(), []string{"uncomputed reference: 3→"})
	o.want("the clean export", o.cleanText(), "Fees\nMore fees\nTax\nLaw\nAs in 3\n")
}

func TestAFieldThatIsNotCountedIsListed(t *testing.T) {
	for _, number := range []string{ins(1, listNumber(`\l 1`)), field(`LISTNUM \l 1`, plain("2.")), listNumber(`Other \l 1`)} {
		o := open(t, fileWithList(t, clauseAt(0, plain("Fees")), para(number, plain("Tax"))))
		o.decideAll(review.Accepted)
		o.want("the list", o.listed(), []string{"field unsure"})
		o.settleFirst("confirm")
		o.want("the list once it is confirmed", len(o.doubts()), 0)
	}
}
