package docx

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
)

// A testList is a concrete list: its abstract one, and its overrides.
type testList struct {
	abstract  int
	overrides string
}

func levelXML(index int, format, text string) string {
	return fmt.Sprintf(`<w:lvl w:ilvl="%d"><w:start w:val="1"/><w:numFmt w:val="%s"/><w:lvlText w:val="%s"/></w:lvl>`, index, format, text)
}

var testLists = []testList{
	{0, ""}, {0, ""}, {0, `<w:lvlOverride w:ilvl="1"><w:startOverride w:val="1"/></w:lvlOverride>`}, {0, `<w:lvlOverride w:ilvl="0">` + levelXML(0, "upperLetter", "%1)") + "</w:lvlOverride>"},
	{1, ""}, {1, `<w:lvlOverride w:ilvl="0"><w:startOverride w:val="4"/></w:lvlOverride>`},
}

// fileWithLists numbers the testLists from 1.
func fileWithLists(t *testing.T, top string, clauses ...string) []byte {
	f, xml := &markedFile{parts: map[string]string{}}, ""
	for i, level := range []string{levelXML(0, "decimal", top), levelXML(0, "upperRoman", "Part %1")} {
		xml += fmt.Sprintf(`<w:abstractNum w:abstractNumId="%d">%s</w:abstractNum>`, i, level+levelXML(1, "decimal", "%1.%2"))
	}
	for i, list := range testLists {
		if strings.Contains(strings.Join(clauses, ""), fmt.Sprintf(`numId w:val="%d"`, i+1)) {
			xml += fmt.Sprintf(`<w:num w:numId="%d"><w:abstractNumId w:val="%d"/>%s</w:num>`, i+1, list.abstract, list.overrides)
		}
	}
	f.relate("numbering", "numbering.xml", "<w:numbering"+declareW+">"+xml+"</w:numbering>")
	return f.assembled(t, strings.Join(clauses, "")+para(plain("Signed.")))
}

func inTestList(list, level int, words string) string {
	return para(fmt.Sprintf(`<w:pPr><w:numPr><w:ilvl w:val="%d"/><w:numId w:val="%d"/></w:numPr></w:pPr>`, level, list), plain(words))
}

func (o opened) allLabels() (labels []string) {
	d := o.Open(0)
	for _, p := range d.Paragraphs() {
		labels = append(labels, d.Label(p.From))
	}
	return labels
}

func (n *talks) wantTheirLabels(when string) {
	n.Helper()
	for _, s := range n.at(0).Suggestions {
		n.decide(s.ID, review.Accepted)
	}
	theirs := open(n.TB, n.theirs)
	theirs.decideAll(review.Accepted)
	wanted := theirs.allLabels()
	n.want(when+": the labels", n.allLabels(), wanted)
	n.want(when+": those for signing", open(n.TB, n.export(true)).allLabels(), wanted)
}

var threeClauses = []string{inTestList(1, 0, "Fees."), inTestList(1, 1, "Tax."), inTestList(1, 0, "Law.")}

func TestAcceptingTheirClausesGivesTheirNumbers(t *testing.T) {
	for seed := range uint64(20 * *turnSeeds) {
		r, clauses := rand.New(rand.NewPCG(seed, 1)), slices.Clone(threeClauses)
		for i := range 1 + r.IntN(5) {
			clauses = slices.Insert(clauses, r.IntN(len(clauses)+1), inTestList(1+r.IntN(len(testLists)), r.IntN(2), fmt.Sprint("New", i)))
		}
		exchange(t, fileWithLists(t, "%1.", threeClauses...), fileWithLists(t, []string{"%1.", "%1.", "Article %1"}[r.IntN(3)], clauses...)).wantTheirLabels(fmt.Sprint("seed ", seed))
	}
}

func TestTheirUndecidedListGoesOnInTheNextRound(t *testing.T) {
	n := exchange(t, fileWithLists(t, "%1.", threeClauses...), fileWithLists(t, "%1.", inTestList(5, 0, "General"), strings.Join(threeClauses, "")))
	other := n.other()
	list, _ := strconv.Atoi(regexp.MustCompile(`numId w:val="(\d+)"`).FindStringSubmatch(other.parts[mainPart])[1])
	other.swap(t, mainPart, threeClauses[2], inTestList(list, 0, "Risk")+threeClauses[2])
	n.receive(other.file())
	n.wantTheirLabels("after two rounds")
}

func TestOurNewClauseIsCountedWithThoseThatTheyGaveAnotherLook(t *testing.T) {
	n := exchange(t, fileWithLists(t, "%1.", threeClauses...), fileWithLists(t, "Article %1", threeClauses...))
	from, _ := n.find("Law.")
	n.Patch(0, from, 0, "Ours.\n")
	n.decideAll(review.Accepted)
	n.want("the labels", open(t, n.export(true)).allLabels()[:4], []string{"Article 1", "1.1", "2.", "Article 3"})
}
