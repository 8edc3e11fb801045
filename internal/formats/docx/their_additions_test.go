package docx

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func (n *talks) notices() string {
	return strings.Join(slices.DeleteFunc(n.changes(), func(c string) bool { return !strings.Contains(c, "(outdated)") }), "\n")
}

func TestWhatTheirNewWordsHaveIsTakenOverOrListed(t *testing.T) {
	for element, added := range map[string]string{
		"<w:dstrike": styledRun("<w:dstrike/>", "not"), "<w:position": styledRun(`<w:position w:val="8"/>`, "6"), "<w:rtl": styledRun("<w:rtl/>", "שלום"),
		"<w:shd": styledRun(`<w:b/><w:shd w:val="clear" w:fill="000000"/>`, "void"), "<w:i ": styledRun(`<w:i w:val="1"/>`, "net"), "LISTNUM": `<w:fldSimple w:instr="LISTNUM"/>` + plain("Tax"),
	} {
		for _, place := range referencePlaces {
			n := exchange(t, citingFile(t, place, plain("Due ")+plain(" here.")), citingFile(t, place, plain("Due ")+added+plain(" here.")))
			for _, s := range n.at(0).Suggestions {
				if !s.Outdated {
					n.decide(s.ID, review.Accepted)
				}
			}
			isTaken := strings.Contains(fmt.Sprint(partsOf(t, n.export(true))), element)
			n.want(fmt.Sprint("whether ", element, " in the ", place, " is either taken over or listed: ", n.notices()), isTaken != (n.notices() != ""), true)
		}
	}
	n := exchange(t, bodyFile(para(plain("Due."))), bodyFile(para("<w:pPr><w:bidi/></w:pPr>", plain("Tax is added."))+para(plain("Due."))))
	n.want("whether their new paragraph's direction is listed", strings.Contains(n.notices(), "direction"), true)
}

// fileOfSections gives each a paragraph and a footer that are named after it.
func fileOfSections(t *testing.T, names ...string) []byte {
	f, body := &markedFile{parts: map[string]string{}}, ""
	for i, name := range names {
		footer := f.relate("footer", fmt.Sprint("footer", i, ".xml"), "<w:ftr"+declareW+">"+para(plain("Under "+name))+"</w:ftr>")
		section := `<w:sectPr><w:footerReference w:type="default" r:id="` + footer + `"/></w:sectPr>`
		if i < len(names)-1 {
			section = para("<w:pPr>"+section+"</w:pPr>", plain("End of "+name))
		}
		body += para(plain("The "+name)) + section
	}
	return f.assembled(t, body)
}

func TestASectionKeepsItsFooterWhenTheyAddOrRemoveAnother(t *testing.T) {
	for _, theirs := range []string{"terms forecast", "cover forecast", "index cover terms forecast", "cover terms annex forecast"} {
		n := exchange(t, fileOfSections(t, "cover", "terms", "forecast"), fileOfSections(t, strings.Fields(theirs)...))
		n.want("whether a footer is to change, with "+theirs, slices.ContainsFunc(n.at(0).Suggestions, func(s *review.Suggestion) bool { return s.Part() != nil }), false)
		n.want("whether a new footer is listed", strings.Contains(n.notices(), "footer of their own"), len(strings.Fields(theirs)) > 3)
		for name, xml := range partsOf(t, n.send()) {
			n.want("whether the next turn changes "+name, strings.Contains(name, "footer") && strings.Contains(xml, "author="), false)
		}
	}
}

func TestAThreadThatTheyReopenIsOpen(t *testing.T) {
	file := commentedFile(t, para(objectedTo(plain("Fees."))), "", 1)
	n := &talks{opened: open(t, file), theirs: file}
	n.Apply(0, text.Edit{Pins: []text.Pin{review.ResolvedPin(n.at(0).Comments[0].ID)}})
	other := n.other()
	other.swap(t, "word/commentsExtended.xml", `done="1`, `done="0`)
	n.receive(n.sent)
	n.want("whether it is resolved while they leave it", n.at(0).Comments[0].Resolved, true)
	n.receive(other.file())
	n.want("and once they have reopened it", n.at(0).Comments[0].Resolved, false)
}
