package docx

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
)

func sectionWith(rules string) string {
	return "<w:sectPr><w:footnotePr>" + rules + "</w:footnotePr></w:sectPr>"
}

// twoSections has one note in its first, and two in its second, the last of which a reference names.
func twoSections(section, words string) string {
	return para(plain("Top.")) + para("<w:pPr>"+section+"</w:pPr>", noted("Fees.", 1)) + para(noted("Dues.", 2)) +
		para(plain("Caps."), bookmarked(1, noted("", 3))) + para(plain("See "), field("NOTEREF _Ref1", plain(words))) + section
}

func TestAReferenceToANoteOfALaterSectionFollowsIt(t *testing.T) {
	eachSection := valued("numRestart", "eachSect")
	for _, c := range []struct{ rules, was, now string }{
		{eachSection, "2", "1"},
		{valued("numFmt", "lowerLetter") + eachSection, "b", "a"},
		{valued("numStart", "5") + eachSection, "6", "5"},
		{valued("numStart", "5"), "7", "6"},
		{valued("pos", "beneathText"), "3", "2"},
	} {
		o := open(t, bodyFile(twoSections(sectionWith(c.rules), c.was)))
		o.want(c.rules+", the label", o.paragraph("Caps.").Objects[0].Label, c.was)
		o.wantReference(c.rules+", untouched", c.was)
		o.replace("Dues.\n", "")
		o.wantReference(c.rules, c.now)
	}
}

func TestAReferenceToANoteIgnoresTheNotesOfOtherSections(t *testing.T) {
	o := open(t, bodyFile(twoSections(restarts, "2")))
	o.replace("Fees.\n", "") // The section's end goes to the paragraph before.
	o.wantReference("the reference", "2")
}

// restartingBySettings has no rules in its sections.
func restartingBySettings(t *testing.T, words string) []byte {
	parts := partsOf(t, bodyFile(twoSections("<w:sectPr/>", words)))
	const relationships = "word/_rels/document.xml.rels"
	parts["word/rules.xml"] = "<w:settings" + declareW + "><w:footnotePr>" + valued("numRestart", "eachSect") + "</w:footnotePr></w:settings>"
	parts[relationships] = strings.Replace(parts[relationships], "<Relationship ", `<Relationship Id="rules" Type="`+markup.OfficeRelationship+`settings" Target="rules.xml"/><Relationship `, 1)
	return zipOf(parts)
}

func TestAReferenceThatCountsStraightThroughInSpiteOfTheSettingsFollowsItsNote(t *testing.T) {
	o := open(t, restartingBySettings(t, "3"))
	o.replace("Dues.\n", "")
	o.wantReference("the reference", "2")
}

func TestAReferenceToANoteThatOnlyTheSettingsRestartIsLeftToWord(t *testing.T) {
	o := open(t, restartingBySettings(t, "2"))
	o.replace("Dues.\n", "")
	o.wantLeftToWord("2")
}

// The labels are compared with a count of the export's own marks and section ends.
func TestNotesAreNumberedByTheSectionsThatAnExportHas(t *testing.T) {
	body := ""
	for i := range 12 {
		section := ""
		if i%3 == 1 || i == 5 {
			section = "<w:pPr>" + restarts + "</w:pPr>"
		}
		body += para(section, noted(fmt.Sprint("Clause ", i, " has these words."), i+1))
	}
	file := bodyFile(body + restarts)
	markOrEnd := regexp.MustCompile(`<w:footnoteReference|<w:sectPr|</w:p>`)
	for seed := range uint64(40) {
		o := open(t, file)
		o.Storm(rand.New(rand.NewPCG(seed, 4)), 25)
		var shown, counted []string
		for _, p := range o.Open(0).View(0, o.Open(0).Sheet.Len(), 1000).Paragraphs {
			for _, note := range p.Objects {
				shown = append(shown, note.Label)
			}
		}
		count, endsSection := 0, false
		for _, tag := range markOrEnd.FindAllString(partsOf(t, o.export(true))["word/document.xml"], -1) {
			switch {
			case tag == "<w:footnoteReference":
				count++
				counted = append(counted, fmt.Sprint(count))
			case tag == "<w:sectPr":
				endsSection = true
			case endsSection:
				count, endsSection = 0, false
			}
		}
		o.want(fmt.Sprint("seed ", seed), strings.Join(shown, " "), strings.Join(counted, " "))
	}
}

// In this file each section has one page.
func TestAReferenceToANoteOfALaterPageIsLeftToWord(t *testing.T) {
	o := open(t, bodyFile(twoSections(sectionWith(valued("numRestart", "eachPage")), "2")))
	o.replace("Dues.\n", "")
	o.wantLeftToWord("2")
}

func TestASectionsEndGoesOutOnceWhereverItsParagraphIsMovedOrSplit(t *testing.T) {
	const one, two = "Goods are sold here.\n", "Fees fall due monthly.\n"
	o := open(t, bodyFile(para(wrapped("pPr", "<w:sectPr/>"), plain(one[:len(one)-1]))+para(plain(two[:len(two)-1]))+para(plain("End."))))
	o.replace(one+two, two+one)
	o.replace(" here.", "\nhere.")
	shape := regexp.MustCompile(`<w:sectPr|Fees|Goods|here|End`).FindAllString(partsOf(t, o.export(false))[mainPart], -1)
	o.want("the export", shape, []string{"Fees", "Goods", "<w:sectPr", "here", "End"})
}

// The law: a clause that is moved changes no other's section. Nor does a section's end stay behind when all its clauses go.
func TestAMoveLeavesEveryOtherClauseInItsSection(t *testing.T) {
	names := strings.Fields("Fees Term Law Schedule Prices Rebates Annex Forms")
	sectionsOf := func(file []byte) map[string]string {
		of, waiting := map[string]string{}, []string(nil)
		for p := range strings.SplitSeq(partsOf(t, file)[mainPart], "</w:p>") {
			waiting = append(waiting, regexp.MustCompile(strings.Join(names, "|")).FindAllString(p, -1)...)
			if width := regexp.MustCompile(`pgSz w:w="(\d+)"`).FindStringSubmatch(p); width != nil {
				for ; len(waiting) > 0; waiting = waiting[1:] {
					of[waiting[0]] = width[1]
				}
			}
		}
		return of
	}
	for _, endsAreEmpty := range []bool{false, true} {
		body := ""
		for i, name := range names {
			words, end := plain(name+" has its words."), wrapped("pPr", fmt.Sprintf(`<w:sectPr><w:pgSz w:w="%d"/></w:sectPr>`, 9000+i))
			switch {
			case i%3 != 2:
				body += para(words)
			case endsAreEmpty:
				body += para(words) + para(end)
			default:
				body += para(end, words)
			}
		}
		file := bodyFile(body + `<w:sectPr><w:pgSz w:w="9999"/></w:sectPr>`)
		was := sectionsOf(file)
		for _, moved := range [][2]int{{0, 1}, {1, 2}, {2, 3}, {1, 3}, {3, 4}, {5, 6}, {6, 7}, {3, 6}} {
			for place := range names {
				if isWholeSection := moved[1]-moved[0] == 3; moved[0] <= place && place <= moved[1] || isWholeSection && place != 0 {
					continue
				}
				o := open(t, file)
				from, _ := o.find(names[moved[0]])
				to, _ := o.find(names[moved[1]])
				at, _ := o.find(names[place])
				patches := []operation.Patch{{At: at, Copy: &operation.Copy{From: from, To: to}}, {At: from, Delete: to - from}}
				if at > from {
					slices.Reverse(patches)
				}
				o.paste(o.Sheet(0), patches...)
				is := sectionsOf(o.export(true))
				for i, name := range names {
					if (i < moved[0] || i >= moved[1] || moved[1]-moved[0] == 3) && is[name] != was[name] {
						t.Errorf("%v before %s, with empty ends %t: the sections %v became %v", names[moved[0]:moved[1]], names[place], endsAreEmpty, was, is)
						break
					}
				}
			}
		}
	}
}

func TestASectionsEndStaysWhenItsClauseIsRetypedFurtherUp(t *testing.T) {
	const others, last = "Fees fall due monthly.\nTerms run for a year.\n", "Law is English.\n"
	file := bodyFile(para(plain("Fees fall due monthly.")) + para(plain("Terms run for a year.")) +
		para(wrapped("pPr", "<w:sectPr/>"), plain("Law is English.")) + para(plain("Schedule 1")))
	n := &talks{opened: open(t, file), theirs: file}
	n.replace(others+last, last+others)
	shape := regexp.MustCompile(`<w:sectPr|Fees|Terms|Law|Schedule`).FindAllString(partsOf(t, n.export(false))[mainPart], -1)
	n.want("the export", shape, []string{"Law", "Fees", "<w:sectPr", "Terms", "Schedule"})
	n.want("what the turn brings when it comes back", n.receive(n.sendLawfully()), ReplyCounts{})
}
