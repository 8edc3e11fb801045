package docx

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/receiving"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

func plainRun(words string) string { return runOf(nil, "w:t", words) }

const (
	byOlga   = ` w:id="7" w:author="Olga" w:date="2027-02-01T10:00:00Z"`
	declareR = ` xmlns:r="http://schemas.openxmlformats.org/officeDocument/2006/relationships"`
	numbered = `<w:pPr><w:numPr><w:ilvl w:val="0"/><w:numId w:val="1"/></w:numPr></w:pPr>`
)

// swap replaces some XML of a part.
func (c *counterparty) swap(t testing.TB, part, old, new string) {
	t.Helper()
	if !strings.Contains(c.parts[part], old) {
		t.Fatalf("%s lacks %s: %s", part, old, c.parts[part])
	}
	c.parts[part] = strings.Replace(c.parts[part], old, new, 1)
}

func (c *counterparty) relate(t testing.TB, id, kind, target, content string) {
	mode := ` TargetMode="External"`
	if content != "" {
		mode, c.parts["word/"+target] = "", content
		c.swap(t, markup.ContentTypes, "</Types>", `<Override PartName="/word/`+target+`" ContentType="`+markup.WordType+kind+`+xml"/></Types>`)
	}
	c.swap(t, "word/_rels/document.xml.rels", "</Relationships>", `<Relationship Id="`+id+`" Type="`+markup.OfficeRelationship+kind+`" Target="`+target+`"`+mode+`/></Relationships>`)
}

// theirDraft has one of each place in which a change can be planted.
func theirDraft(t *testing.T) *talks {
	c := counterpartyWith(t, bodyFile(
		"<w:p>"+numbered+plainRun("Work is ")+plainRun("professional and workmanlike")+`<w:r><w:footnoteReference w:id="1"/></w:r>`+plainRun(".")+"</w:p>"+
			"<w:p>"+numbered+plainRun("Fees are ")+plainRun("not ")+plainRun("due in ")+plainRun("thirty (30)")+plainRun(" days, under the ")+
			`<w:hyperlink`+declareR+` r:id="link">`+plainRun("terms")+"</w:hyperlink></w:p>"+
			`<w:tbl><w:tblPr/><w:tblGrid><w:gridCol w:w="900"/></w:tblGrid><w:tr><w:tc><w:p>`+plainRun("1,000")+"</w:p></w:tc></w:tr></w:tbl><w:p>"+plainRun("Signed.")+"</w:p>"+
			`<w:sectPr><w:headerReference`+declareR+` w:type="default" r:id="top"/></w:sectPr>`), rand.New(rand.NewPCG(1, 1)))
	c.relate(t, "link", "hyperlink", "https://example.com/terms", "")
	c.relate(t, "top", "header", "header9.xml", "<w:hdr"+declareW+"><w:p>"+plainRun("Subject to contract")+"</w:p></w:hdr>")
	return &talks{opened: open(t, c.file()), theirs: c.file()}
}

func (n *talks) other() *counterparty {
	return counterpartyWith(n, n.sendLawfully(), rand.New(rand.NewPCG(1, 1)))
}

func TestNoPlantedChangeGoesUnflagged(t *testing.T) {
	type planting struct{ part, old, new, listed string }
	picture := `<w:r><w:pict><v:imagedata xmlns:v="urn:schemas-microsoft-com:vml"` + declareR + ` r:id="added"/></w:pict></w:r>`
	for name, p := range map[string]planting{
		"body":        {mainPart, "professional and workmanlike", "commercially reasonable", "professional and workmanlike→commercially reasonable"},
		"table":       {mainPart, "1,000", "7,000", "1,000→7,000"},
		"note":        {notesPart, "Net of", "With", "footnote Net of→With"},
		"new note":    {mainPart, plainRun("Signed."), plainRun("Signed.") + `<w:r><w:footnoteReference w:id="9"/></w:r>`, "Adds this footnote: Interest compounds daily."},
		"lost note":   {mainPart, `<w:footnoteReference w:id="1"/>`, "", "Removes this footnote: Net of tax."},
		"header":      {"word/header9.xml", "Subject to", "Binding", "header Subject to→Binding"},
		"new footer":  {mainPart, "</w:sectPr>", `<w:footerReference` + declareR + ` w:type="default" r:id="bottom"/></w:sectPr>`, "footer →Our terms prevail."},
		"number":      {mainPart, `<w:ilvl w:val="0"/>`, `<w:ilvl w:val="1"/>`, "Changes the formatting: level 1."},
		"numbering":   {"word/numbering.xml", `<w:start w:val="1"/>`, `<w:start w:val="5"/>`, "Changes the formatting: other numbers."},
		"hiding":      {mainPart, plainRun("not "), `<w:r><w:rPr><w:vanish/></w:rPr><w:t xml:space="preserve">not </w:t></w:r>`, "not →"},
		"whitening":   {mainPart, plainRun("not "), `<w:r><w:rPr><w:color w:val="FFFFFF"/></w:rPr><w:t xml:space="preserve">not </w:t></w:r>`, "Changes the formatting: color FFFFFF."},
		"hidden":      {mainPart, plainRun("."), plainRun(".") + `<w:r><w:rPr><w:vanish/></w:rPr><w:t>Or not.</w:t></w:r>`, "Adds hidden words."},
		"link":        {"word/_rels/document.xml.rels", "/terms", "/other", "terms→terms"},
		"picture":     {mainPart, plainRun("."), plainRun(".") + picture, "Adds this picture: (no words)"},
		"in our name": {mainPart, plainRun("."), `<w:ins w:id="8" w:author="` + ourFirm + `">` + plainRun(" at best") + "</w:ins>" + plainRun("."), "→ at best"},
	} {
		for _, verdict := range []review.Act{review.Accepted, review.Rejected, ""} {
			t.Run(name+" "+string(verdict), func(t *testing.T) {
				n := theirDraft(t)
				other := n.other()
				other.swap(t, p.part, p.old, p.new)
				other.swap(t, notesPart, "</w:footnotes>", `<w:footnote w:id="9"><w:p>`+plainRun("Interest compounds daily.")+"</w:p></w:footnote></w:footnotes>")
				other.relate(t, "added", "image", "media/added.png", "some pixels")
				if name == "new footer" {
					other.relate(t, "bottom", "footer", "footer9.xml", "<w:ftr"+declareW+"><w:p>"+plainRun("Our terms prevail.")+"</w:p></w:ftr>")
				}
				n.want("the counts", n.receive(other.file()), ReplyCounts{Suggestions: 1, Untracked: 1})
				n.want("the list", n.changes(), []string{"Counterparty: " + p.listed})
				if verdict != "" {
					n.decideAll(verdict)
				}
				n.want("to check", n.listed(), []string(nil))
				sent, _ := n.read(n.sendLawfully())
				tracker := map[review.Act]string{review.Rejected: ourFirm, "": Counterparty}[verdict]
				if name == "hidden" && verdict == review.Rejected { // Those are no part of their wording.
					tracker = ""
				}
				n.want("who has changes in the next turn", strings.Join(sent.Authors(), ","), tracker)
				n.want("what is new if that comes back", n.receive(n.sent), ReplyCounts{})
				n.want("what is left", len(n.changes()), oneIf(verdict == ""))
			})
		}
	}
}

func TestOneReplacementStaysOneThroughARoundTrip(t *testing.T) {
	n := theirDraft(t)
	n.replace("professional and workmanlike", "good and prompt")
	other := n.other()
	other.decideAll(ourFirm, story.Rejected)
	other.swap(t, mainPart, plainRun("due in ")+plainRun("thirty (30)"),
		"<w:del"+byOlga+">"+runOf(nil, "w:delText", "due in thirty (30)")+"</w:del><w:ins"+byOlga+">"+plainRun("payable in sixty (60)")+"</w:ins>")
	n.want("the counts", n.receive(other.file()), ReplyCounts{Suggestions: 3, Untracked: 2})
	theirs := n.at(0).Suggestions[2].ID
	n.want("theirs", n.changes()[2], "Olga: due in thirty (30)→payable in sixty (60)")

	n.replace("Fees are", "Sixty fees are payable and")
	other = n.other()
	other.decideAll("Olga", story.Accepted)
	n.want("what is new once they have accepted their own", n.receive(other.file()), ReplyCounts{})
	n.want("its ID", n.at(0).Suggestions[2].ID, theirs)

	other = n.other()
	other.decideAll("Olga", story.Rejected)
	n.want("what is new once they have withdrawn it", n.receive(other.file()), ReplyCounts{})
	n.want("whether it is closed", n.suggestion(theirs) == nil, true)
}

func TestWhatWeChangedSinceStaysAndOutdatesTheirChange(t *testing.T) {
	n := theirDraft(t)
	other := n.other()
	n.replace("thirty (30)", "ten (10)")
	n.replace("Work", "All work")
	n.want("the error", n.Request(0, nil, operation.Operation{Op: "edit_note", ID: "1", Text: "Net of duty."}), nil)
	other.swap(t, mainPart, "thirty (30)", "sixty (60)")
	other.swap(t, mainPart, "workmanlike", "cheap")
	other.swap(t, notesPart, "Net of tax", "Free of VAT")
	n.want("the counts", n.receive(other.file()), ReplyCounts{Suggestions: 4, Untracked: 4})
	n.want("the list", strings.Join(slices.Sorted(slices.Values(n.changes())), "\n"), "Counterparty (outdated): footnote tax→VAT\nCounterparty (outdated): thirty (30)→sixty (60)\n"+
		"Counterparty: footnote Net→Free\nCounterparty: workmanlike→cheap")
	n.sendLawfully()
}

func TestThreadsGoOnAndNoneIsDoubled(t *testing.T) {
	n := theirDraft(t)
	from, to := n.find("Fees")
	ours := review.Comment{Remark: review.Remark{ID: "ann:1", Author: text.Author{Name: "ann"}, Text: "Agreed?", External: true}, Range: review.Range{From: from, To: to}}
	n.Apply(0, text.Edit{Pins: ours.Pins()})
	other := n.other()
	comment := func(id, words string) string {
		return `<w:comment` + markup.DeclareW14 + ` w:id="` + id + `" w:author="Olga"><w:p w14:paraId="000000` + id + `">` + plainRun(words) + "</w:p></w:comment>"
	}
	other.swap(t, "word/comments.xml", "</w:comments>", comment("50", "No.")+comment("51", "No.")+"</w:comments>")
	other.swap(t, "word/commentsExtended.xml", "</w15:commentsEx>", `<w15:commentEx w15:paraId="00000050" w15:paraIdParent="7A000001"/></w15:commentsEx>`)
	other.swap(t, mainPart, plainRun("Signed."), `<w:commentRangeStart w:id="51"/>`+plainRun("Signed.")+`<w:commentRangeEnd w:id="51"/><w:r><w:commentReference w:id="51"/></w:r>`)
	n.want("the counts", n.receive(other.file()), ReplyCounts{Comments: 2})
	n.want("the counts of the same file", n.receive(other.file()), ReplyCounts{})
	other = n.other()
	other.parts["word/commentsExtended.xml"] = regexp.MustCompile(` w15:paraIdParent="\w+"`).ReplaceAllString(other.parts["word/commentsExtended.xml"], "")
	n.want("the counts once an editor has taken the threads apart", n.receive(other.file()), ReplyCounts{})
	threads := n.at(0).Comments
	n.want("the threads", []any{len(threads), threads[0].Replies[0].Text, threads[1].Quote, threads[1].External}, []any{2, "No.", "Signed.", true})
}

func TestAFirstDraftOfOurOwnHasNothingOfOurPast(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		n := &talks{opened: open(t, file), importIsOurs: true}
		n.suggest("bot", text.Patch{Insert: "UNDECIDED"})
		past := regexp.MustCompile(`author="|UNDECIDED|<w:vanish/></w:rPr><w:t[ >]|creator>|lastModifiedBy>|<w:comment `)
		for name, part := range partsOf(t, n.send()) {
			if found := past.FindString(part); found != "" {
				t.Errorf("%s has %s", name, found)
			}
		}
		pending := len(n.changes())
		n.want("what is new if it comes back", n.receive(n.sent), ReplyCounts{})
		n.want("our own suggestions", len(n.changes()), pending)
	})
}

func TestWordsThatTheyMakeUnreadableAreListed(t *testing.T) {
	for _, c := range []struct{ part, words, rPr, listed string }{
		{mainPart, "not ", `<w:color w:val="000000" w:themeColor="background1"/>`, "the theme colour of “not” in the body"},
		{mainPart, "not ", `<w:shd w:val="clear" w:fill="000000"/>`, "the shading of “not” in the body"},
		{mainPart, "not ", `<w:w w:val="1"/>`, "the width of “not” in the body"},
		{mainPart, "not ", `<w:spacing w:val="-200"/>`, "the spacing of “not” in the body"},
		{mainPart, "not ", `<w:dstrike/>`, "the double striking of “not” in the body"},
		{mainPart, "not ", `<w14:textFill` + markup.DeclareW14 + `><w14:noFill/></w14:textFill>`, "the fill of “not” in the body"},
		{"word/header9.xml", "Subject to contract", `<w:color w:val="FFFFFF"/>`, "the colour of “Subject to contract” in the header"},
		{"word/header9.xml", "Subject to contract", `<w:sz w:val="2"/>`, "the size of “Subject to contract” in the header"},
	} {
		n := theirDraft(t)
		other := n.other()
		other.swap(t, c.part, plainRun(c.words), runOf(ooxml.Parse(c.rPr), "w:t", c.words))
		n.receive(other.file())
		n.want("what is new if it comes again", n.receive(other.file()), ReplyCounts{})
		n.want("the list", n.changes(), []string{"Counterparty (outdated): " + receiving.CannotTake(c.listed)})
	}
}

func TestAPlantedEmbeddedDocumentIsListed(t *testing.T) {
	n := theirDraft(t)
	other := n.other()
	other.swap(t, mainPart, "<w:tbl>", `<w:altChunk`+declareR+` r:id="chunk"/><w:tbl>`)
	n.receive(other.file())
	n.want("the list", n.changes(), []string{"Counterparty (outdated): " + receiving.CannotTake("the content in the body, to “[an embedded document]”")})
}

func TestRestoringANoteOutdatesTheChangesThatAReplyMadeInIt(t *testing.T) {
	n := theirDraft(t)
	other, before := n.other(), n.Open(0).Sheet.Content("1")
	other.swap(t, notesPart, "Net of", "With")
	n.receive(other.file())
	_ = n.Plan(0, text.Edit{}, func(p *sheet.Plan) error {
		p.SetContent("1", before)
		return nil
	})
	n.want("whether it is outdated", n.at(0).Suggestions[0].Outdated, true)
}

func TestTheirWordsBehindATableThatEndsACellCanBeAccepted(t *testing.T) {
	n := theirDraft(t)
	from, to := n.find("1,000")
	n.want("the error", n.Request(0, nil, operation.Operation{Op: "make_table", From: from, To: to, Columns: 1}), nil)
	other := counterpartyWith(t, n.send(), rand.New(rand.NewPCG(1, 1)))
	other.swap(t, mainPart, "</w:tbl><w:p/>", "</w:tbl><w:p>"+plainRun("Plus tax.")+"</w:p>")
	n.want("what is new if it comes back as it went", n.receive(n.sent), ReplyCounts{})
	sent, _ := n.read(n.sendLawfully())
	n.want("who has changes in the next turn", len(sent.Authors()), 0)
	n.want("the counts", n.receive(other.file()), ReplyCounts{Suggestions: 1, Untracked: 1})
	n.want("the list", n.changes(), []string{"Counterparty: →Plus tax.\n"})
	n.want("what is new after another round", n.receive(n.sendLawfully()), ReplyCounts{})
	n.acceptLawfully(other.Rand)
}

func TestTheirChangeToWordsThatWeJoinedToACellCanBeAccepted(t *testing.T) {
	above, below := "<w:p>"+plainRun("Fees due")+"</w:p>", "<w:p>"+plainRun("Signed today")+"</w:p>"
	first := bodyFile(above + `<w:tbl><w:tblPr/><w:tblGrid><w:gridCol w:w="900"/></w:tblGrid><w:tr><w:tc><w:p>` + plainRun("1,000") + "</w:p></w:tc></w:tr></w:tbl>" + below)
	n := &talks{opened: open(t, first), theirs: first}
	n.sendLawfully()
	n.receive(bodyFile(above + below))
	cell, _ := n.find("1,000")
	n.Patch(0, cell-1, 1, "")
	other := n.other()
	other.swap(t, mainPart, `<w:t xml:space="preserve">Fees`, "<w:t xml:space=\"preserve\">Charges")
	n.receive(other.file())
	n.want("their change", n.changes()[0], "Counterparty: Fees due1,000\n→Charges due") // Their deletion of the cell is still undecided.
	n.acceptLawfully(other.Rand)
}

func TestAnOutdatedChangeMayBeLongerThanTheTextThatIsLeft(t *testing.T) {
	n := theirDraft(t)
	other := n.other()
	n.replace("Signed.", "")
	other.swap(t, mainPart, "Signed.", "Sealed")
	n.receive(other.file())
	n.want("the list", n.changes(), []string{"Counterparty (outdated): Signed.→Sealed"})
	n.decideAll(review.Rejected)
}

func TestAParagraphForATablesFirstRowLeavesOneTable(t *testing.T) {
	row := func(words string) string { return "<w:tr><w:tc><w:p>" + plainRun(words) + "</w:p></w:tc></w:tr>" }
	file := func(before, rows string) []byte {
		return bodyFile("<w:p>" + plainRun("Fees") + "</w:p>" + before + `<w:tbl><w:tblPr/><w:tblGrid><w:gridCol w:w="900"/></w:tblGrid>` + rows + "</w:tbl><w:p/>")
	}
	rest := row("Hosting for one year") + row("Support on working days")
	first := file("", row("Item")+rest)
	n := &talks{opened: open(t, first), theirs: first}
	n.sendLawfully()
	n.receive(file("<w:p>"+plainRun("Plus tax:")+"</w:p>", rest))
	n.want("the tables that go out", strings.Count(partsOf(t, n.sendLawfully())[mainPart], "<w:tbl>"), 1)
	n.acceptLawfully(rand.New(rand.NewPCG(1, 1)))
}

func TestATableThatComesOrGoesWithItsHeadingKeepsItsCells(t *testing.T) {
	p := func(words string) string { return "<w:p>" + plainRun(words) + "</w:p>" }
	table := `<w:tbl><w:tblPr/><w:tblGrid><w:gridCol w:w="900"/><w:gridCol w:w="900"/></w:tblGrid><w:tr><w:tc>` + p("Hosting") + "</w:tc><w:tc>" + p("1,000") + "</w:tc></w:tr></w:tbl>"
	with, without := bodyFile(p("Terms")+p("Fees")+table+p("Signed.")), bodyFile(p("Terms")+p("Signed."))
	for _, files := range [][2][]byte{{without, with}, {with, without}} {
		n := &talks{opened: open(t, files[0]), theirs: files[0]}
		n.sendLawfully()
		n.receive(files[1])
		n.sendLawfully()
		n.acceptLawfully(rand.New(rand.NewPCG(1, 1)))
	}
}

func TestTouchingChangesBesideAnEditOfOursAreAcceptedInAnyOrder(t *testing.T) {
	for _, deleted := range []int{0, 1} {
		n := theirDraft(t)
		other := n.other()
		other.swap(t, mainPart, plainRun("not "), plainRun("always ")+"<w:del"+byOlga+">"+runOf(nil, "w:delText", "not ")+"</w:del>")
		n.receive(other.file())
		behind, _ := n.find("due in")
		n.Patch(0, behind, deleted*len("due "), strings.Repeat("yet ", 1-deleted))
		n.want("what is new", n.receive(n.sendLawfully()), ReplyCounts{})
		n.decide(n.at(0).Suggestions[1].ID, review.Accepted)
		n.want("what is left", n.changes(), []string{"Counterparty: →always "})
	}
}

func TestTheirUndecidedWordsStayTheirsInANoteThatGoesOutAsOurs(t *testing.T) {
	n := theirDraft(t)
	other := n.other()
	other.swap(t, notesPart, "Net of", "With")
	n.receive(other.file())
	_, mark := n.find("workmanlike")
	cell, _ := n.find("1,000")
	n.Patch(0, mark+1, cell-mark-1, "")
	n.wantUndecidedThroughARound()
	n.want("whether accepting only ours gives their word", strings.Contains(resolved(t, n.sent, us), "With"), false)
}

func TestAWhiteDefaultIsFlaggedWithOrWithoutADefaultStyle(t *testing.T) {
	const normal = ` w:type="paragraph" w:styleId="Normal"><w:name w:val="Normal"/></w:style>`
	colored := func(color string) string { return `<w:rPr><w:color w:val="` + color + `"/><w:sz w:val="24"/></w:rPr>` }
	for _, style := range []string{"", "<w:style" + normal, `<w:style w:default="1"` + normal} {
		file := func(color string) []byte {
			c := counterpartyWith(t, bodyFile("<w:p>"+plainRun("Not ")+"<w:r>"+colored("000000")+"<w:t>due</w:t></w:r></w:p>"), rand.New(rand.NewPCG(1, 1)))
			c.parts["word/styles.xml"] = "<w:styles" + declareW + "><w:docDefaults><w:rPrDefault>" + colored(color) + "</w:rPrDefault></w:docDefaults>" + style + "</w:styles>"
			return c.file()
		}
		n := &talks{opened: open(t, file("000000")), theirs: file("000000")}
		n.want("whether any formatting is tracked", strings.Contains(partsOf(t, n.sendLawfully())[mainPart], "PrChange"), false)
		n.receive(file("FFFFFF"))
		n.want("the list", n.changes(), []string{"Counterparty: Changes the formatting: color FFFFFF."})
	}
}
