package docx

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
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

func TestANoteThatIsAddedOrMovedKeepsAllItShows(t *testing.T) {
	note := styledRun(`<w:rFonts w:ascii="Garamond"/><w:color w:val="C00000"/>`, "See ") + vanished("zq1qz") + field("PAGEREF _Ref1", plain("4")) +
		inRun(`<w:pict xmlns:v="urn:schemas-microsoft-com:vml"><v:imagedata`+declareR+` r:id="seal"/></w:pict>`) + `<w:hyperlink` + declareR + ` r:id="site">` + plain("terms") + "</w:hyperlink>"
	file := func(runs string) []byte {
		parts := partsOf(t, notedFile(t, runs, note))
		parts["word/_rels/footnotes.xml.rels"] = relationships(relationship("seal", "image", "seal.png") + relationship("site", "hyperlink", "https://example.com/terms"))
		parts["word/seal.png"] = "a seal"
		return zipOf(parts)
	}
	wantNotes := func(n *talks, file []byte, copies int) {
		n.Helper()
		parts := partsOf(t, file)
		for _, kept := range []string{"Garamond", "C00000", "PAGEREF _Ref1", "<w:pict", "<w:hyperlink"} {
			isNewColour := kept == "C00000" && !n.Open(0).Catalog.IsImported()
			n.want("the notes that have "+kept, strings.Count(parts[footnotesPart], kept), copies*oneIf(!isNewColour))
		}
		for _, id := range regexp.MustCompile(`r:id=("\w+")`).FindAllStringSubmatch(parts[footnotesPart], -1) {
			target := regexp.MustCompile(`Id=` + id[1] + `[^>]*Target="([^"]*)"|$`).FindStringSubmatch(parts["word/_rels/footnotes.xml.rels"])[1]
			n.want("whether "+id[1]+" leads anywhere", parts["word/"+target] == "a seal" || target == "https://example.com/terms", true)
		}
	}
	first := file(noted("Fees", 1) + plain(" are due."))
	n := &talks{opened: open(t, first), theirs: first}
	n.moveClause("Fees are due.\n")
	wantNotes(n, n.sendLawfully(), 2)

	withoutNotes := &talks{opened: openText(t, open(t, first).Text(0))}
	for _, n := range []*talks{{opened: open(t, first), theirs: first}, withoutNotes} {
		n.send()
		n.receive(file(noted("Fees are due.", 1)))
		for _, s := range n.at(0).Suggestions {
			n.decide(s.ID, map[bool]review.Act{true: review.Rejected, false: review.Accepted}[s.Outdated])
		}
		for _, file := range [][]byte{n.export(true), n.sendLawfully()} {
			wantNotes(n, file, 1)
			n.wantWords("the file", file, nil, []string{"zq1qz"})
		}
	}
}

func TestOurChangesOfFontIndentAndSpacingGoOutTracked(t *testing.T) {
	for name, value := range (property.Look{"font": "Arial", "indent": 90.0, "first_line": 12.0, "before": 30.0, "after": 30.0}) {
		n, op := theirDraft(t), operation.Operation{Op: "format", To: len("Work"), Set: property.Look{name: value}}
		if name != "font" {
			op.Op = "paragraph"
		}
		n.operate(op)
		changes := regexp.MustCompile(`<w:[rp]PrChange.*?PrChange>`).FindAllString(partsOf(t, n.sendLawfully())[mainPart], -1)
		n.want("the tracked changes of "+name, len(changes), 1)
		n.want("whether rejecting it would leave the new value", regexp.MustCompile(`Arial|"(1800|240|600)"`).MatchString(fmt.Sprint(changes)), false)
		n.want("what is new if it comes back", n.receive(n.sent), ReplyCounts{})
		n.want("whether the next turn tracks it again", strings.Contains(partsOf(t, n.send())[mainPart], "PrChange"), false)
	}
}

// savedBy gives a file that names an editor.
func savedBy(t *testing.T, editor, body string) []byte {
	parts := partsOf(t, new(markedFile).assembled(t, body))
	parts["_rels/.rels"] = relationships(relationship("a", "officeDocument", mainPart) + relationship("b", "extended-properties", "app.xml"))
	parts["app.xml"] = "<Properties><Application>" + editor + "</Application></Properties>"
	return zipOf(parts)
}

func TestAnotherEditorsChangeToTheFillOfAShapeIsListed(t *testing.T) {
	rect := func(attributes string) string { return "<w:pict><v:rect " + attributes + "/></w:pict>" }
	shape := func(behind, fill string) string {
		return `<w:drawing><x:anchor behindDoc="` + behind + `"><x:wsp><x:spPr>` + fill + "</x:spPr></x:wsp></x:anchor></w:drawing>"
	}
	solid := func(colour string) string { return `<x:solidFill><x:srgbClr val="` + colour + `"/></x:solidFill>` }
	for _, c := range [][2]string{
		{rect(`filled="f"`), rect(`filled="t"`)}, {rect(`style="z-index:-5"`), rect(`style="z-index:5"`)}, {rect(`fillcolor="#eeeeee"`), rect(`fillcolor="#000000"`)},
		{shape("0", "<x:noFill/>"), shape("0", solid("FFFFFF"))}, {shape("1", solid("FFFFFF")), shape("0", solid("FFFFFF"))}, {shape("1", solid("FFFFFF")), shape("1", solid("000000"))},
		{rect(`filled="f"`), shape("0", solid("FFFFFF"))},
	} {
		for listed, returned := range c {
			n := answered(t, savedBy(t, "One", para(plain("Not due"), inRun(c[0]))), savedBy(t, "Another", para(plain("Not due"), inRun(returned))))
			n.want("what is listed for "+returned, len(n.changes()), listed)
		}
	}
}

func TestTheirNoteWithAMarkOfItsOwnIsNotCounted(t *testing.T) {
	starred := inRun(`<w:footnoteReference w:customMarkFollows="1" w:id="2"/><w:t>*</w:t>`)
	n := exchange(t, bodyFile(para(plain("Price."))+para(noted("Law.", 1))), bodyFile(para(plain("Price."), starred)+para(noted("Law.", 1))))
	n.decideAll(review.Accepted)
	n.want("whether the mark is in its reference's run", regexp.MustCompile(`customMarkFollows[^>]*><w:t[^>]*>\*<`).MatchString(partsOf(t, n.export(true))[mainPart]), true)
	for _, o := range []opened{n.opened, open(t, n.export(true))} {
		o.want("the other note's number", o.paragraph("Law.").Objects[0].Label, "1")
	}
}

func TestAWordThatTheyAddStruckToANoteStaysStruckAndIsListed(t *testing.T) {
	n := exchange(t, citingFile(t, "note", plain("Tax is due.")), citingFile(t, "note", plain("Tax is ")+styledRun("<w:strike/>", "not ")+plain("due.")))
	n.want("whether it is listed", strings.Contains(n.notices(), "striking"), true)
	for _, s := range n.at(0).Suggestions {
		n.decide(s.ID, map[bool]review.Act{true: review.Rejected, false: review.Accepted}[s.Outdated])
	}
	n.want("the struck runs", strings.Count(partsOf(t, n.export(true))[footnotesPart], "<w:strike"), 1)
}

func TestTheirNewNoteBringsNothingThatMakesItsWordsUnreadable(t *testing.T) {
	note := `<w:pPr><w:shd w:val="clear" w:fill="000000"/></w:pPr>` + plain("Pay ") + styledRun(`<w:b/><w:color w:val="FFFFFF"/><w:sz w:val="2"/>`, "not")
	n := exchange(t, bodyFile(para(plain("Fees."))), withNotes(partsOf(t, bodyFile(para(noted("Fees.", 1)))), note))
	n.want("whether the colour is listed", strings.Contains(n.notices(), "colour"), true)
	for _, s := range n.at(0).Suggestions {
		n.decide(s.ID, map[bool]review.Act{true: review.Rejected, false: review.Accepted}[s.Outdated])
	}
	n.want("what it has", regexp.MustCompile(`<w:(b|color|sz|shd)\b`).FindAllString(partsOf(t, n.export(true))[footnotesPart], -1), []string{"<w:b"})
}

func TestTheTermsKeepTheirFooterWhenTheLastSectionGoesOrMoves(t *testing.T) {
	for theirs, wanted := range map[string][][2]int{"cover terms": {{0, 0}, {1, 1}, {2, 1}}, "cover forecast terms": {{0, 0}, {1, 1}, {2, 2}}} {
		n := exchange(t, fileOfSections(t, "cover", "terms", "forecast"), fileOfSections(t, strings.Fields(theirs)...))
		sent, _ := n.read(n.sent)
		returned, _ := n.read(n.theirs)
		n.want("the pairs with "+theirs, wordfile.PairSections(sent.Headers, returned.Headers), wanted)
	}
}

func TestTheirFurtherFileDoesNotReopenAThreadAgain(t *testing.T) {
	file := commentedFile(t, para(objectedTo(plain("Fees."))), "", 1)
	n := &talks{opened: open(t, file), theirs: file}
	n.Apply(0, text.Edit{Pins: []text.Pin{review.ResolvedPin(n.at(0).Comments[0].ID)}})
	other := n.other()
	other.swap(t, "word/commentsExtended.xml", `done="1`, `done="0`)
	theirs := func() (*Reading, error) { return n.read(other.file()) }
	d := n.Docs[0]
	reply := Reply{Step: 3, TurnStep: 1, OurNames: []string{ourFirm}, Previous: theirs, Files: func() (*Reading, *Reading, error) {
		sent, _ := n.read(n.sent)
		returned, err := theirs()
		return sent, returned, err
	}}
	received, err := Receive(t.Context(), n.at(0), review.TextOf(d, d.Version()), n.version(0, d.Version()).Plan("reply", n.nextKey()), reply)
	n.want("the error", err, nil)
	n.want("the pins", len(received.Pins), 0)
}
