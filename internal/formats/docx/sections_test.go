package docx

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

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
