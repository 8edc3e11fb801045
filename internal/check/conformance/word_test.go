package conformance

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/lab"
)

const mainPart = "word/document.xml"

// Word starts a new tracked change whenever the minute changes, so changes that touch are common.
func TestImportedChangesThatTouchKeepTheirOrder(t *testing.T) {
	n := nearCluster(t).Nodes[0]
	for wanted, body := range map[string]string{
		"Pay within 15 days.\n":                      wordParagraph(wordRun("Pay within "), wordDeletion(1, "30"), wordInsertion(2, "1"), wordInsertion(3, "5"), wordRun(" days.")),
		"The Buyer shall not unreasonably refuse.\n": wordParagraph(wordRun("The Buyer "), wordInsertion(1, "shall "), wordInsertion(2, "not "), wordInsertion(3, "unreasonably "), wordRun("refuse.")),
	} {
		for _, order := range []string{"123", "132", "213", "231", "312", "321"} {
			d := importedDoc(t, n, wordFileOf(body, ""))
			for _, number := range order {
				if a := d.decide("word-change:"+string(number), "accept"); a.status != 200 {
					t.Fatalf("accepting: %s", a.body)
				}
			}
			if got := d.text(); got != wanted {
				t.Errorf("accepted in the order %s, the text is %q, and Word gives %q", order, got, wanted)
			}
		}
		// The editor's "Accept all" sends several requests at once.
		wrong := 0
		for range 20 {
			d := importedDoc(t, n, wordFileOf(body, ""))
			var all sync.WaitGroup
			for _, s := range d.list("suggestions") {
				all.Go(func() { d.decide(s.ID, "accept") })
			}
			all.Wait()
			if d.text() != wanted {
				wrong++
			}
		}
		if wrong > 0 {
			t.Errorf("accepted all at once, %d of 20 documents do not read %q", wrong, wanted)
		}
	}
}

func TestAnImportedInsertionIsOutdatedWithItsSentence(t *testing.T) {
	body := wordParagraph(wordRun("The Seller shall "), wordInsertion(1, "not "), wordRun("be liable.")) + wordParagraph(wordRun("The Buyer shall pay."))
	d := importedDoc(t, nearCluster(t).Nodes[0], wordFileOf(body, ""))
	d.replace("bob", "The Seller shall be liable.\nThe Buyer shall ", "The Buyer shall ")
	if state := d.list("suggestions")[0].State; state != "outdated" {
		t.Errorf("both neighbours of the insertion have been deleted, and it is listed as %s", state)
	}
	if a := d.decide("word-change:1", "accept"); a.outcome() != "409 outdated" {
		t.Errorf("accepting it gives %s, and the text is now %q", a.outcome(), d.text())
	}

	d = importedDoc(t, d.node, wordFileOf(wordParagraph(wordRun("One."))+wordParagraph(wordInsertion(1, "Subject to clause 5: "), wordRun("The Buyer shall pay.")), ""))
	d.post("bob", "/edits", object{"patches": []object{{"at": 5, "insert": "The Seller shall deliver.\n"}}}, "200")
	if a := d.decide("word-change:1", "accept"); a.status == 200 && !strings.Contains(d.text(), "Subject to clause 5: The Buyer") {
		t.Errorf("after a new clause was put before its own, accepting it gives %q", d.text())
	}
}

// Word and LibreOffice show a bound content control's value from the custom XML, and not the text that the control holds.
func TestAnEditOfABoundContentControlSurvivesTheExport(t *testing.T) {
	const store = "{11111111-2222-3333-4444-555555555555}"
	body := wordParagraph(wordRun("The price is "),
		`<w:sdt><w:sdtPr><w:id w:val="5"/><w:dataBinding w:xpath="/deal[1]/price[1]" w:storeItemID="`+store+`"/><w:text/></w:sdtPr><w:sdtContent>`,
		wordRun("USD 1,000,000"), "</w:sdtContent></w:sdt>", wordRun("."))
	d := importedDoc(t, nearCluster(t).Nodes[0], wordFileOf(body, wordRelation("rC", "customXml", "../customXml/item1.xml"),
		"customXml/item1.xml", "<deal><price>USD 1,000,000</price></deal>",
		"customXml/itemProps1.xml", `<ds:datastoreItem ds:itemID="`+store+`" xmlns:ds="http://schemas.openxmlformats.org/officeDocument/2006/customXml"/>`,
		"customXml/_rels/item1.xml.rels", relationsTag+wordRelation("rId1", "customXmlProps", "itemProps1.xml")+"</Relationships>"))
	d.replace("ann", "1,000,000", "2,500,000")
	for _, clean := range []bool{false, true} {
		parts := d.export(clean)
		if strings.Contains(parts[mainPart], "dataBinding") && !strings.Contains(parts["customXml/item1.xml"], "2,500,000") {
			t.Errorf("clean=%v: the text is %q, but the control is still bound to %s", clean, d.text(), parts["customXml/item1.xml"])
		}
	}
}

func TestAnExportKeepsACrossReferenceThatSomeoneCorrected(t *testing.T) {
	file, err := os.ReadFile("../../formats/docx/testdata/docxodus-contract-xrefs.docx")
	must(t, err)
	n := nearCluster(t).Nodes[0]
	offsetAfter := func(d *remoteDoc, words string) int {
		before, _, _ := strings.Cut(d.text(), words)
		return utf8.RuneCountInString(before + words)
	}
	for name, earlier := range map[string]func(d *remoteDoc){
		"references were once updated, and nothing has been renumbered": func(d *remoteDoc) {
			d.post("bob", "/structure", object{"operations": []object{{"op": "update_references"}}}, "200")
		},
		"a clause was added before the old target": func(d *remoteDoc) {
			d.post("bob", "/edits", object{"patches": []object{{"at": 2389, "insert": "Expenses\n"}}}, "200")
		},
	} {
		d := importedDoc(t, n, string(file))
		earlier(d)
		d.post("ann", "/edits", object{"patches": []object{{"at": offsetAfter(d, "provided in Section "), "delete": 3, "insert": "6.1"}}}, "200")
		_, agreed, _ := strings.Cut(d.text(), "provided in Section ")
		_, exported, _ := strings.Cut(wordsOfPart(d.export(true)[mainPart]), "provided in Section ")
		if agreed[:3] != exported[:3] {
			t.Errorf("%s: the agreed text says Section %s, and the clean export Section %s", name, agreed[:3], exported[:3])
		}
	}
}

func TestACleanExportDropsTheAddressesOfLinksThatAreGone(t *testing.T) {
	const address = "https://intranet.example/we-would-settle-at-7"
	n, link := nearCluster(t).Nodes[0], wordRelation("rL", "hyperlink", address)
	check := func(what string, d *remoteDoc) {
		if parts := partsWith(d.export(true), address); len(parts) > 0 {
			t.Errorf("%s: the text is %q, and the address is still in %v", what, d.text(), parts)
		}
	}
	d := importedDoc(t, n, wordFileOf(wordParagraph(wordRun("See "), `<w:hyperlink r:id="rL">`, wordRun("our memo"), "</w:hyperlink>", wordRun(". The price is 10.")), link))
	d.replace("ann", "See our memo. ", "")
	check("deleted", d)

	d = importedDoc(t, n, wordFileOf(wordParagraph(wordRun("The price is 10. "), `<w:hyperlink r:id="rL">`, wordInsertion(1, "our memo"), "</w:hyperlink>"), link))
	check("only suggested", d)
	d.decide("word-change:1", "reject")
	check("rejected", d)
}

func TestAFootnoteGoesWithItsDeletedClause(t *testing.T) {
	const note = "Note to draft: we would settle at 7"
	body := wordParagraph(wordRun("One.")) + wordParagraph(wordRun("Old clause."), `<w:r><w:footnoteReference w:id="2"/></w:r>`) + wordParagraph(wordRun("Three."))
	d := importedDoc(t, nearCluster(t).Nodes[0], wordFileOf(body, wordRelation("rF", "footnotes", "footnotes.xml"),
		"word/footnotes.xml", "<w:footnotes"+wordNamespaces+`><w:footnote w:id="2">`+wordParagraph(wordRun(note))+"</w:footnote></w:footnotes>"))
	d.post("bob", "/edits", object{"patches": []object{{"at": 5, "insert": "An unrelated clause.\n"}}}, "200")
	d.replace("ann", "Old clause.\n", "")
	if parts := d.export(true); len(partsWith(parts, note)) > 0 {
		_, body, _ := strings.Cut(parts[mainPart], "<w:body>")
		t.Errorf("the whole paragraph was deleted, and the clean export still has its note: %s", body)
	}
}

func TestAFootnoteGoesWithAClauseThatALargeEditDeletes(t *testing.T) {
	const note = "Note to draft: we would settle at 7"
	body := wordParagraph(wordRun("One.")) + wordParagraph(wordRun("Old clause."), `<w:r><w:footnoteReference w:id="2"/></w:r>`) + wordParagraph(wordRun("Three."))
	file := wordFileOf(body, wordRelation("rF", "footnotes", "footnotes.xml"),
		"word/footnotes.xml", "<w:footnotes"+wordNamespaces+`><w:footnote w:id="2">`+wordParagraph(wordRun(note))+"</w:footnote></w:footnotes>")
	c, annex := nearCluster(t), strings.Repeat("A long annex. ", 30_000)
	for mode, outcome := range map[string]string{"merge": "200", "suggest": "202"} {
		d := importedDoc(t, c.Nodes[0], file)
		d.post("bob", "/edits", object{"patches": []object{{"at": 5, "insert": "An unrelated clause.\n"}}}, "200")
		d.post("ann", "/edits", object{"mode": mode, "patches": []object{{"at": 0, "insert": annex}, {"at": 26, "delete": 12}}}, outcome)
		for _, s := range d.list("suggestions") {
			d.decide(s.ID, "accept")
		}
		for _, d.node = range c.Nodes {
			if d.text() != annex+"One.\nAn unrelated clause.\nThree.\n" || len(partsWith(d.export(true), note)) > 0 {
				t.Errorf("%s, at %s: the clean export has the note of a deleted clause, or the text is wrong", mode, d.node)
			}
		}
	}
}

func TestRewritingAParagraphKeepsWhatLayBesideIt(t *testing.T) {
	n := nearCluster(t).Nodes[0]

	d := importedDoc(t, n, wordFileOf(wordParagraph(wordRun("One."))+`<w:altChunk r:id="rA"/>`+wordParagraph(wordRun("Two."))+wordParagraph(wordRun("Three.")),
		wordRelation("rA", "aFChunk", "schedule.txt"), "word/schedule.txt", "Schedule 1: prices"))
	d.replace("ann", "Two.\n", "Second.\n")
	if !strings.Contains(d.export(false)[mainPart], "altChunk") {
		t.Error("the embedded document before a paragraph is gone from the export, after that paragraph was rewritten")
	}

	section := `<w:pPr><w:sectPr><w:headerReference w:type="default" r:id="rH"/><w:pgSz w:w="15840" w:h="12240" w:orient="landscape"/></w:sectPr></w:pPr>`
	d = importedDoc(t, n, wordFileOf(wordParagraph(section, wordRun("One."))+wordParagraph(wordRun("Two.")),
		wordRelation("rH", "header", "header1.xml"), "word/header1.xml", "<w:hdr"+wordNamespaces+">"+wordParagraph(wordRun("SUBJECT TO CONTRACT"))+"</w:hdr>"))
	d.replace("ann", "One.\n", "First.\n")
	if !strings.Contains(d.export(false)[mainPart], "headerReference") {
		t.Error("a section, with its header and page layout, is gone from the export, after its last paragraph was rewritten")
	}
}

// The tracked change only joins two paragraphs. Word keeps the text box.
func TestAcceptingATrackedJoinKeepsATextBox(t *testing.T) {
	const words = "Signed for the Seller"
	box := "<w:r><w:pict><v:shape><v:textbox><w:txbxContent>" + wordParagraph(wordRun(words)) + "</w:txbxContent></v:textbox></v:shape></w:pict></w:r>"
	body := wordParagraph(wordRun("One.")) + wordParagraph("<w:pPr><w:rPr><w:del"+trackedAt(1)+"/></w:rPr></w:pPr>", box) + wordParagraph(wordRun("Two."))
	d := importedDoc(t, nearCluster(t).Nodes[0], wordFileOf(body, ""))
	if a := d.decide("word-change:1", "accept"); a.status != 200 {
		t.Fatal(a.body)
	}
	if !strings.Contains(d.export(false)[mainPart], words) {
		t.Error("the text box, which nobody proposed to delete, is gone from the export")
	}
}

func TestAnImportReportsParagraphsInAlternateContent(t *testing.T) {
	clause := wordParagraph(wordRun("The Buyer waives all claims."))
	body := wordParagraph(wordRun("One.")) + `<mc:AlternateContent><mc:Choice Requires="w14">` + clause + "</mc:Choice><mc:Fallback>" + clause + "</mc:Fallback></mc:AlternateContent>" + wordParagraph(wordRun("Two."))
	d := importedDoc(t, nearCluster(t).Nodes[0], wordFileOf(body, ""))
	var styles struct{ Kept []any }
	must(t, json.Unmarshal([]byte(d.get("/styles").body), &styles))
	if text := d.text(); !strings.Contains(text, "waives") && len(styles.Kept) == 0 {
		t.Errorf("the text is %q and nothing is reported as kept, but the clean export reads %q", text, wordsOfPart(d.export(true)[mainPart]))
	}
}

func TestSuggestionsAreListedDespiteAnOddDate(t *testing.T) {
	odd := `<w:ins w:id="1" w:author="Ann" w:date="9999-12-31T23:59:59-01:00">` + wordRun("x") + "</w:ins>"
	d := importedDoc(t, nearCluster(t).Nodes[0], wordFileOf(wordParagraph(wordRun("One "), odd, wordRun(" two"), wordInsertion(1, "y")), ""))
	if a := d.get("/suggestions"); !json.Valid([]byte(a.body)) {
		t.Errorf("the list of suggestions is %d %q", a.status, a.body)
	}
}

func TestACleanExportHasAVeryLongParagraph(t *testing.T) {
	d := plainDoc(t, nearCluster(t).Nodes[0], "Head\n"+strings.Repeat("author\tfee\v", 45_000)+"\nTail\n")
	if words := wordsOfPart(d.export(true)[mainPart]); !strings.Contains(words, "fee") {
		t.Errorf("the clean export is a 200, and reads %q; the other export has %d characters", words, len(wordsOfPart(d.export(false)[mainPart])))
	}
}

// When a comment is assigned to someone, Word also keeps it as a task, in a part of its own.
func TestACleanExportDropsCommentsThatAreTasks(t *testing.T) {
	const remark = "can we go down to 7?"
	body := wordParagraph(`<w:commentRangeStart w:id="1"/>`, wordRun("The price is 10."), `<w:commentRangeEnd w:id="1"/><w:r><w:commentReference w:id="1"/></w:r>`)
	relations := wordRelation("rC", "comments", "comments.xml") +
		`<Relationship Id="rT" Type="http://schemas.microsoft.com/office/2019/05/relationships/documenttasks" Target="documenttasks/documenttasks1.xml"/>`
	d := importedDoc(t, nearCluster(t).Nodes[0], wordFileOf(body, relations,
		"word/comments.xml", "<w:comments"+wordNamespaces+`><w:comment w:id="1" w:author="Ann">`+wordParagraph(wordRun("@Bob "+remark))+"</w:comment></w:comments>",
		"word/documenttasks/documenttasks1.xml", `<t:Tasks xmlns:t="http://schemas.microsoft.com/office/tasks/2019/documenttasks"><t:Task><t:Anchor><t:Comment id="1"/></t:Anchor>`+
			`<t:History><t:Event><t:Attribution userName="Ann"/><t:SetTitle title="@Bob `+remark+`"/></t:Event></t:History></t:Task></t:Tasks>`))
	if parts := partsWith(d.export(true), remark); len(parts) > 0 {
		t.Errorf("the comment is still in %v", parts)
	}
}

// A footnote that is added with changes tracked has its reference in a w:ins, and also its words.
func TestAnAcceptedFootnoteHasItsWords(t *testing.T) {
	const note = "Net of tax."
	body := wordParagraph(wordRun("The price is 10."), "<w:ins"+trackedAt(1)+`><w:r><w:footnoteReference w:id="2"/></w:r></w:ins>`)
	d := importedDoc(t, nearCluster(t).Nodes[0], wordFileOf(body, wordRelation("rF", "footnotes", "footnotes.xml"),
		"word/footnotes.xml", "<w:footnotes"+wordNamespaces+`><w:footnote w:id="2">`+wordParagraph(wordInsertion(1, note))+"</w:footnote></w:footnotes>"))
	if a := d.decide("word-change:1", "accept"); a.status != 200 {
		t.Fatal(a.body)
	}
	if notes := d.export(true)["word/footnotes.xml"]; !strings.Contains(notes, note) {
		t.Errorf("the footnote was accepted, and the clean export has %s", notes[strings.Index(notes, "<w:footnote "):])
	}
	if !strings.Contains(d.get("/structure").body, note) {
		t.Error("the structure does not show its words either")
	}
}

// A DATE field shows today's date whenever the file is opened.
func TestWordsWrittenOverADateFieldLeaveIt(t *testing.T) {
	part := func(kind string) string { return `<w:r><w:fldChar w:fldCharType="` + kind + `"/></w:r>` }
	body := wordParagraph(wordRun("Dated "), part("begin"), `<w:r><w:instrText xml:space="preserve"> DATE \@ "d MMMM yyyy" </w:instrText></w:r>`,
		part("separate"), wordRun("2 January 2026"), part("end"), wordRun("."))
	d := importedDoc(t, nearCluster(t).Nodes[0], wordFileOf(body, ""))
	d.replace("ann", "2 January 2026", "the Closing Date")
	_, result, _ := strings.Cut(d.export(true)[mainPart], `"separate"`)
	if result, _, _ = strings.Cut(result, `"end"`); strings.Contains(result, "the Closing Date") {
		t.Error("the agreed words are exported as the cached result of the DATE field")
	}
}

func TestARevertBringsBackDeletedCellsAsCells(t *testing.T) {
	table := `<w:tbl><w:tblGrid><w:gridCol w:w="100"/><w:gridCol w:w="100"/></w:tblGrid>`
	for _, row := range [][2]string{{"Item", "Price"}, {"Licence", "100"}, {"Support", "20"}} {
		table += "<w:tr><w:tc>" + wordParagraph(wordRun(row[0])) + "</w:tc><w:tc>" + wordParagraph(wordRun(row[1])) + "</w:tc></w:tr>"
	}
	operation := func(op string, at int) object {
		return object{"operations": []object{{"op": op, "at": at}}}
	}
	n := nearCluster(t).Nodes[0]
	for _, requests := range [][]object{
		{operation("delete_row", 12)},
		{operation("delete_row", 12), operation("delete_row", 12)},
		{operation("delete_row", 24), operation("delete_row", 12)},
		{operation("delete_column", 6)},
		{operation("delete_table", 0)},
		{{"patches": []object{{"at": 11, "delete": 12}}}},
	} {
		d := importedDoc(t, n, wordFileOf(table+"</w:tbl>"+wordParagraph(wordRun("End")), ""))
		rows := func() (all []string) {
			for _, row := range strings.Split(d.export(true)[mainPart], "</w:tr>") {
				all = append(all, wordsOfPart(strings.ReplaceAll(row, "</w:tc>", "<w:t>|</w:t>")))
			}
			return all
		}
		before := fmt.Sprint(rows())
		for _, request := range requests {
			route := "/structure"
			if request["patches"] != nil {
				route = "/edits"
			}
			d.post("rogue", route, request, "200")
		}
		d.post("ann", "/revert", object{"author": "rogue", "since": "2020-01-01T00:00:00Z"}, "200")
		for _, s := range d.list("suggestions") {
			d.decide(s.ID, "accept")
		}
		if after := fmt.Sprint(rows()); after != before {
			t.Errorf("the table was %s, and after %v and the revert it is %s", before, requests, after)
		}
	}
}

func TestARestoreBringsBackDeletedCellsAsCells(t *testing.T) {
	table := `<w:tbl><w:tblGrid><w:gridCol w:w="100"/><w:gridCol w:w="100"/></w:tblGrid>`
	for _, row := range [][2]string{{"Rent", "100"}, {"Fee", "200"}, {"Deposit", "300"}} {
		table += "<w:tr><w:tc>" + wordParagraph(wordRun(row[0])) + "</w:tc><w:tc>" + wordParagraph(wordRun(row[1])) + "</w:tc></w:tr>"
	}
	n := nearCluster(t).Nodes[0]
	for _, op := range []string{"delete_row", "delete_column"} {
		d := importedDoc(t, n, wordFileOf(table+"</w:tbl>"+wordParagraph(wordRun("End")), ""))
		cells := func() string {
			return wordsOfPart(strings.NewReplacer("</w:tc>", "<w:t>|</w:t>", "</w:tr>", "<w:t>/</w:t>").Replace(d.export(true)[mainPart]))
		}
		earlier, before := d.version(), cells()
		d.post("rogue", "/structure", object{"operations": []object{{"op": op, "at": len("Rent\n100\n")}}}, "200")
		d.post("ann", "/restore", object{"version": earlier}, "200")
		if after := cells(); after != before {
			t.Errorf("the table was %s, and after %s and the restore it is %s", before, op, after)
		}
	}
}

// The request is small, but the marks of its paragraphs are too many for a log's entry.
func TestARewriteOfThousandsOfParagraphsKeepsTheirPropertiesAtEverySite(t *testing.T) {
	const count = 12_000
	var body strings.Builder
	for i := range count {
		body.WriteString(wordParagraph(fmt.Sprintf(`<w:pPr><w:ind w:left="%d"/></w:pPr>`, i+1), wordRun("An old clause.")))
	}
	c, file := nearCluster(t), wordFileOf(body.String(), "")
	rewrite := []object{{"at": 0, "delete": count * len("An old clause.\n"), "insert": strings.Repeat("New.\n", count)}}
	for mode, outcome := range map[string]string{"merge": "200", "suggest": "202"} {
		d := importedDoc(t, c.Nodes[0], file)
		d.post("ann", "/edits", object{"mode": mode, "patches": rewrite}, outcome)
		for _, s := range d.list("suggestions") {
			want(t, d.node, "POST "+d.path+"/suggestions/"+s.ID+"/accept", "", "200")
		}
		for _, d.node = range c.Nodes {
			if main := d.export(true)[mainPart]; !strings.Contains(main, `w:left="11999"`) || strings.Count(main, "New.") != count {
				t.Errorf("%s, at %s: the export lacks a paragraph, or its indent", mode, d.node)
			}
		}
	}
}

// restoreAWordAmong has a node with little memory undo one change in so many paragraphs.
func restoreAWordAmong(t *testing.T, paragraphs int) {
	_, n, _ := start(t, lab.Config{Delays: &lab.Delays{}, Memory: 256_000_000})
	d := importedDoc(t, n, wordFileOf(wordParagraph(wordRun("Title")), ""))
	d.post("ann", "/edits", object{"patches": []object{{"at": 0, "insert": strings.Repeat("The buyer shall pay for all of the goods.\n", paragraphs)}}}, "200")
	earlier := d.version()
	d.post("ann", "/edits", object{"patches": []object{{"at": 0, "delete": 3, "insert": "A"}}}, "200")
	restore := toJSON(object{"id": "ann:restore", "author": "ann", "base": d.version(), "version": earlier})
	var restored answer
	eventually(t, "an answer to the restore other than 503", func() bool {
		restored = ask(t, n, "POST "+d.path+"/restore", restore)
		return restored.status != 503
	})
	if restored.status != 200 {
		t.Errorf("the restore got %d %s", restored.status, restored.Detail)
	}
}

// The earlier version's structure stays in memory while the edit is planned, and that takes over half of the memory for answers.
func TestARestoreOfManyParagraphsDoesNotWaitForItsOwnMemory(t *testing.T) {
	restoreAWordAmong(t, 55_000)
}

func TestOneWordIsRestoredAmongVeryManyParagraphs(t *testing.T) {
	restoreAWordAmong(t, 90_000)
}
