package docx

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
)

// A markedFile has a word of its own in every place that can hold one.
type markedFile struct {
	parts   map[string]string
	related string
	count   int
	clauses []markedClause
	// Of the words outside the clauses, some go to the other side and some never do.
	public, private []string
	deadTips        []string // those of the links whose words the latest negotiation deleted
}

// A markedClause is a paragraph that begins with its name.
type markedClause struct {
	name            string
	public, private []string // its words, in the text or not
	link            string   // the words of its link
	linked          []string // what goes with those
	tip             string   // that of its link, which is private
	inserted        string   // the words of its tracked insertion
	brought         []string // what comes with those
}

const markedNamespaces = declareW + ` xmlns:r="http://schemas.openxmlformats.org/officeDocument/2006/relationships" xmlns:v="urn:schemas-microsoft-com:vml" xmlns:x="x:"`

var markedWord = regexp.MustCompile(`zq\d+qz`)

func (f *markedFile) word(lists ...*[]string) string {
	f.count++
	word := fmt.Sprintf("zq%dqz", f.count)
	for _, list := range lists {
		*list = append(*list, word)
	}
	return word
}

func relationship(id, kind, target string) string {
	mode := ""
	if strings.Contains(target, ":") {
		mode = ` TargetMode="External"`
	}
	return `<Relationship Id="` + id + `" Type="` + markup.OfficeRelationship + kind + `" Target="` + target + `"` + mode + "/>"
}

// relate adds a part, unless the target is an address.
func (f *markedFile) relate(kind, target, content string) (id string) {
	id = fmt.Sprint("rel", len(f.related))
	if f.related += relationship(id, kind, target); content != "" {
		f.parts["word/"+target] = content
	}
	return id
}

func field(code, result string) string {
	part := func(kind string) string { return `<w:r><w:fldChar w:fldCharType="` + kind + `"/></w:r>` }
	return part("begin") + "<w:r><w:instrText>" + code + "</w:instrText></w:r>" + part("separate") + result + part("end")
}

// unseen makes runs in which Word shows one word, and keeps others out of sight.
func (f *markedFile) unseen(public, private *[]string) string {
	return field(" DOCPROPERTY "+f.word(private), plain(f.word(public))) +
		`<w:r><w:rPr><w:vanish/></w:rPr><w:t>` + f.word(private) + `</w:t></w:r><w:r><w:rPr><w:rStyle w:val="Aside"/></w:rPr><w:t>` + f.word(private) + "</w:t></w:r>" +
		`<w:sdt><w:sdtPr><w:tag w:val="` + f.word(private) + `"/><w:dropDownList><w:listItem w:value="` + f.word(private) + `"/></w:dropDownList></w:sdtPr>` +
		"<w:sdtContent>" + plain(f.word(public)) + "</w:sdtContent></w:sdt>" +
		`<w:smartTag w:element="` + f.word(private) + `">` + plain(f.word(public)) + "</w:smartTag><x:note>" + f.word(private) + "</x:note>"
}

func (f *markedFile) note(content string) (reference string) {
	f.count++
	f.parts["notes"] += fmt.Sprintf(`<w:footnote w:id="%d">%s</w:footnote>`, f.count, para(content))
	return fmt.Sprintf(`<w:r><w:footnoteReference w:id="%d"/></w:r>`, f.count)
}

func (f *markedFile) clause() string {
	var c markedClause
	public, private, id := &c.public, &c.private, fmt.Sprint(len(f.clauses))
	c.name, c.link, c.inserted = f.word(public), f.word(&c.linked), f.word(&c.brought)
	address := "https://" + f.word(&c.linked)
	link := field(" HYPERLINK "+address, plain(c.link))
	if len(f.clauses)%2 == 0 {
		c.tip = f.word(private)
		link = `<w:hyperlink r:id="` + f.relate("hyperlink", address, "") + `" w:tooltip="` + c.tip + `">` + plain(c.link) + "</w:hyperlink>"
	}
	change := f.count
	brought := plain(c.inserted) + f.note(ins(change+1000, plain(f.word(&c.brought))))
	xml := para(plain(c.name+" "), link, plain(" and "), ins(change, brought), plain(" or "), f.unseen(public, private),
		f.note(plain(f.word(public))+f.unseen(public, private)+strings.Replace(ins(change+2000, plain(f.word(private))), "Ann", f.word(private), 1)),
		`<w:r><w:pict><v:shape alt="`+f.word(private)+`"><v:imagedata r:id="`+f.relate("image", id+".bin", f.word(public))+`"/>`+
			"<v:textbox><w:txbxContent>"+para(f.unseen(public, private))+"</w:txbxContent></v:textbox></v:shape></w:pict></w:r>",
		`<w:r><w:commentReference w:id="`+id+`"/></w:r>`, plain("."))
	f.parts["comments"] += `<w:comment w:id="` + id + `" w:author="` + f.word(&f.private) + `">` + para(plain(f.word(&f.private))) + "</w:comment>"
	f.clauses = append(f.clauses, c)
	return xml
}

func newMarkedFile(t testing.TB, clauses int) (*markedFile, []byte) {
	f := &markedFile{parts: map[string]string{}}
	public, private := &f.public, &f.private
	root := func(name, content string) string {
		return "<!--" + f.word(private) + "--><w:" + name + markedNamespaces + ">" + content + "</w:" + name + ">"
	}
	body := ""
	for range clauses {
		body += f.clause()
	}
	header := f.relate("header", "header1.xml", root("hdr", para(f.unseen(public, private))))
	body += "<?aside " + f.word(private) + "?>" + para(plain("End.")) + `<w:sectPr><w:headerReference w:type="default" r:id="` + header + `"/></w:sectPr>`
	f.relate("header", "header2.xml", root("hdr", para(plain(f.word(private)))))
	f.relate("footnotes", "footnotes.xml", root("footnotes", f.parts["notes"]))
	f.relate("comments", "comments.xml", root("comments", f.parts["comments"]))
	f.relate("styles", "styles.xml", root("styles", `<w:style w:type="character" w:styleId="Aside"><w:name w:val="Aside"/><w:rPr><w:vanish/></w:rPr></w:style>`))
	f.relate("settings", "settings.xml", root("settings", `<w:attachedTemplate r:id="t"/><w:docVars><w:docVar w:name="a" w:val="`+f.word(private)+`"/></w:docVars>`))
	for _, kind := range []string{"customXml", "glossaryDocument", "documenttasks", "people", "notYetInvented"} {
		f.relate(kind, kind+".xml", "<a>"+f.word(private)+"</a>")
	}
	delete(f.parts, "notes")
	delete(f.parts, "comments")
	maps.Copy(f.parts, map[string]string{
		markup.ContentTypes:            partsOf(t, writing.BlankFile())[markup.ContentTypes],
		mainPart:                       root("document", "<w:body>"+body+"</w:body>"),
		"word/_rels/document.xml.rels": relationships(f.related),
		"word/_rels/settings.xml.rels": relationships(relationship("t", "attachedTemplate", "file:///"+f.word(private))),
		"_rels/.rels":                  relationships(relationship("a", "officeDocument", mainPart) + relationship("b", "custom-properties", "docProps/custom.xml")),
		"docProps/custom.xml":          "<a>" + f.word(private) + "</a>",
		"unrelated.bin":                f.word(private),
	})
	return f, zipOf(f.parts)
}

func (f *markedFile) isHidden(word string) bool {
	return slices.ContainsFunc(f.clauses, func(c markedClause) bool { return slices.Contains(c.private, word) })
}

// negotiate deletes, rewrites and decides at random. It returns the words that must go to the other side, and those that nobody has deleted.
func (f *markedFile) negotiate(o opened, r *rand.Rand) (agreed, kept []string) {
	agreed, kept, f.deadTips = slices.Clone(f.public), slices.Concat(f.public, f.private), nil
	for _, i := range r.Perm(len(f.clauses)) {
		c, id := f.clauses[i], fmt.Sprint("word-change:", i+1)
		stays, pending := slices.Concat(c.public, c.linked), c.brought
		switch r.IntN(3) {
		case 0:
			o.decide(id, review.Accepted)
			stays, pending = append(stays, c.brought...), nil
		case 1:
			o.decide(id, review.Rejected)
			pending = nil
		}
		if r.IntN(2) == 0 {
			o.Patch(0, o.paragraph(c.name).From, 0, "Unrelated.\n")
		}
		switch p := o.paragraph(c.name); r.IntN(3) {
		case 0:
			o.Patch(0, p.From, p.To+1-p.From, "")
			continue
		case 1:
			o.replace(c.link, "")
			f.deadTips = append(f.deadTips, c.tip)
			stays = slices.DeleteFunc(stays, func(word string) bool { return slices.Contains(c.linked, word) })
		}
		agreed, kept = append(agreed, stays...), slices.Concat(kept, stays, pending, c.private)
	}
	return agreed, kept
}

func TestACleanExportHasTheAgreedWordsAndNoOthers(t *testing.T) {
	f, file := newMarkedFile(t, 8)
	wordsIn := func(file []byte) []string { return markedWord.FindAllString(fmt.Sprint(partsOf(t, file)), -1) }
	lacking := func(all, others []string) []string {
		return slices.DeleteFunc(slices.Clone(all), func(word string) bool { return slices.Contains(others, word) })
	}
	for seed := range uint64(40) {
		o := open(t, file)
		agreed, kept := f.negotiate(o, rand.New(rand.NewPCG(seed, 0)))
		o.Age(0, 0)
		clean := wordsIn(o.export(true))
		if leaked, lost := lacking(clean, agreed), lacking(agreed, clean); len(leaked)+len(lost) > 0 {
			t.Fatalf("seed %d: the clean export has %q, and lacks %q", seed, leaked, lost)
		}
		if lost := lacking(kept, append(wordsIn(o.export(false)), f.deadTips...)); len(lost) > 0 {
			t.Fatalf("seed %d: the full export lacks %q", seed, lost)
		}
	}
}

func (o opened) wantInExport(clean bool, wanted map[string]bool) {
	o.Helper()
	all := fmt.Sprint(partsOf(o, o.export(clean)))
	for xml, isWanted := range wanted {
		o.want(fmt.Sprintf("whether the export of %q has %s", o.Text(0), xml), strings.Contains(all, xml), isWanted)
	}
}

func TestANoteGoesWithADeletedClauseAndStaysWithARewrittenOne(t *testing.T) {
	note := `<w:r><w:footnoteReference w:id="1"/></w:r>`
	suggestedEnd := "<w:pPr><w:rPr><w:ins" + by(1) + "/></w:rPr></w:pPr>"
	for _, clause := range []string{para(plain("Old clause."), note), para(suggestedEnd, plain("Old"), note) + para(plain(" clause."))} {
		o := open(t, bodyFile(para(plain("One."))+clause+para(plain("Three."))))
		o.Patch(0, len("One.\n"), 0, "Unrelated.\n")
		o.replace("Old clause.\n", "New clause.\n")
		o.wantInExport(true, map[string]bool{"Net of tax": true})
		from, to := o.find("New clause.\n")
		o.Apply(0, text.Edit{Patches: []text.Patch{{At: from, Insert: "Newer clause.\n"}, {At: from, Delete: to - from}}})
		o.wantInExport(true, map[string]bool{"Net of tax": true})
		o.replace("Newer clause.\n", "")
		o.wantInExport(true, map[string]bool{"Net of tax": false})
	}
}

func TestWhatLayBesideAParagraphOutlivesIt(t *testing.T) {
	section := `<w:pPr><w:sectPr><w:pgSz w:orient="landscape"/></w:sectPr></w:pPr>`
	file := bodyFile(para(plain("One.")) + "<w:altChunk/>" + para(section, plain("Two.")) + para(plain("Three.")))
	for _, replacement := range []string{"", "Second.\n"} {
		o := open(t, file)
		o.replace("Two.\n", replacement)
		o.wantInExport(false, map[string]bool{"altChunk": true, "landscape": true})
	}
	for verdict, mark := range map[review.Act]string{review.Accepted: "del", review.Rejected: "ins"} {
		tracked := strings.Replace(section, "<w:sectPr>", "<w:rPr><w:"+mark+by(1)+"/></w:rPr><w:sectPr>", 1)
		o := open(t, bodyFile(para(plain("One."))+para(tracked, plain("Two."))+para(plain("Three."))))
		o.decideAll(verdict)
		o.wantInExport(false, map[string]bool{"landscape": false})
	}
}

func TestNothingInAnExportBringsBackWordsThatWereChanged(t *testing.T) {
	bound := func(content string) string {
		return `<w:sdt><w:sdtPr><w:dataBinding w:xpath="/price"/></w:sdtPr><w:sdtContent>` + content + "</w:sdtContent></w:sdt>"
	}
	for binding, body := range map[string]string{
		"dataBinding": para(plain("Pay "), bound(plain("100")), plain(" now.")),
		"xpath":       para(plain("Pay now.")) + bound(para(plain("100"))),
		"DOCPROPERTY": para(plain("Pay "), field(" DOCPROPERTY price", plain("100")), plain(" now.")),
		"MERGEFIELD":  para(plain("Pay "), `<w:fldSimple w:instr="MERGEFIELD price">`, plain("100"), "</w:fldSimple>", plain(" now.")),
	} {
		o := open(t, bodyFile(body))
		o.replace("now", "later")
		o.wantInExport(false, map[string]bool{binding: true})
		o.wantInExport(true, map[string]bool{binding: false, "100": true})
		o.replace("100", "250")
		o.wantInExport(false, map[string]bool{binding: false, "250": true})
	}
}

func TestALinkThatWasInsertedComesWithItsWords(t *testing.T) {
	o := open(t, bodyFile(para(plain("See "), `<w:hyperlink w:anchor="memo">`, ins(1, plain("this")), "</w:hyperlink>", plain("."))))
	o.decideAll(review.Accepted)
	link := open(t, o.export(true)).paragraph("See").Fields
	if len(link) != 1 || link[0].From != 4 || link[0].To != 8 {
		t.Errorf("its links are %+v", link)
	}
}

func TestMarkedNamesGoOutAsTheyCame(t *testing.T) {
	imported, err := Import(context.Background(), bodyFile(para(plain("It is "), ins(1, plain("not ")), plain("due."))), true, unlimited)
	if err != nil {
		t.Fatal(err)
	}
	o := opened{TB: t, sites: start(importEdit(imported))}
	o.want("author", o.at(0).Suggestions[0].Author, text.Author{Name: "Ann [Word]"})
	o.replace("It", "Rent")
	o.wantInExport(false, map[string]bool{`w:author="Ann"`: true})
	o.replace("is due", "was paid") // The suggestion is outdated, and goes out as a comment.
	o.wantInExport(false, map[string]bool{`w:author="Ann"`: true, reading.FromFile: false})
}

// A program that compares two texts may cut the same deletion in any of these ways.
func TestANoteGoesWithItsClauseHoweverTheDeletionIsCut(t *testing.T) {
	body := para(plain("The first.")) + para(plain("The old one."), `<w:r><w:footnoteReference w:id="1"/></w:r>`) + para(plain("The last."))
	for deleted, isKept := range map[string]bool{
		"The old one.\n": false, "\nThe old one.": false, ".\nThe old one.\nThe last": false, "old one.\nThe ": false,
		"old one.": true, "\nThe old": true,
	} {
		o := open(t, bodyFile(body))
		o.replace(deleted, "")
		goesOut := strings.Contains(fmt.Sprint(partsOf(t, o.export(true))), "Net of tax")
		o.want("whether the note is lost in silence", !goesOut && !o.isListed(vocab.Footnote), false)
		o.wantRightOrListed("whether the note goes out without "+deleted, vocab.Footnote, goesOut, isKept)
	}
	o := open(t, bodyFile(body))
	o.Patch(0, len("The first.\nThe old one."), 1, " ")
	o.wantInExport(true, map[string]bool{"Net of tax": true})
}

func TestWhoeverCanSeeANoteMayDeleteTheWordsBeforeItAlone(t *testing.T) {
	note := `<w:r><w:footnoteReference w:id="1"/></w:r>`
	o := open(t, bodyFile(para(plain("One."))+para(plain("Two."), note)))
	if err := o.Request(0, []text.Patch{{At: len("One."), Delete: len("\nTwo.")}}); err != nil {
		t.Fatal(err)
	}
	o.wantInExport(true, map[string]bool{"Net of tax": true, "Two": false})

	deleted := "<w:del" + by(1) + "><w:r><w:delText>Two.</w:delText></w:r></w:del>"
	o = open(t, bodyFile(para("<w:pPr><w:rPr><w:del"+by(1)+"/></w:rPr></w:pPr>", plain("One."))+para(deleted, note)))
	o.decideAll(review.Accepted)
	o.wantInExport(true, map[string]bool{"Net of tax": true, "Two": false})
}

func TestAnEmbeddedDocumentInACellOrAControlOutlivesItsNeighbours(t *testing.T) {
	content := para(plain("One.")) + "<w:altChunk/>" + para(plain("Two.")) + para(plain("Three."))
	for _, body := range []string{
		"<w:tbl><w:tr><w:tc>" + content + "</w:tc></w:tr></w:tbl>",
		"<w:sdt><w:sdtContent>" + content + "</w:sdtContent></w:sdt>",
		"<w:sdt><w:sdtContent>" + para(plain("One.")) + para(plain("Two.")) + "<w:altChunk/></w:sdtContent></w:sdt>",
	} {
		for _, replacement := range []string{"", "Second.\n"} {
			o := open(t, bodyFile(body+para(plain("End."))))
			o.replace("Two.\n", replacement)
			o.wantInExport(false, map[string]bool{"altChunk": true})
		}
	}
}

func TestACleanExportHasNothingThatNoReviewerCouldRead(t *testing.T) {
	f := &markedFile{parts: map[string]string{}}
	public, private := &f.public, &f.private
	alternatives := func() string {
		return `<x:AlternateContent><x:Choice>` + para(plain(f.word(public))) + "</x:Choice><x:Fallback>" + para(plain(f.word(private))) + "</x:Fallback></x:AlternateContent>"
	}
	unseen := func() string {
		return `<w:altChunk r:id="` + f.relate("aFChunk", fmt.Sprint(f.count, ".txt"), f.word(private)) + `"/>` + alternatives() + "<x:other>" + para(plain(f.word(private))) + "</x:other>"
	}
	chart := f.relate("chart", "chart.xml", "<x:chartSpace"+markedNamespaces+"><x:v>"+f.word(public)+`</x:v><x:externalData r:id="data"/></x:chartSpace>`)
	f.parts["word/_rels/chart.xml.rels"] = relationships(relationship("data", "package", "costs.xlsx") + relationship("look", "chartStyle", "look.xml"))
	f.parts["word/costs.xlsx"], f.parts["word/look.xml"] = f.word(private), "<a>"+f.word(public)+"</a>"
	objects := `<w:r><w:drawing><x:chart r:id="` + chart + `"/></w:drawing></w:r>` +
		`<w:r><w:object><v:imagedata r:id="` + f.relate("image", "view.emf", f.word(public)) + `"/>` +
		`<x:OLEObject r:id="` + f.relate("oleObject", "sheet.bin", f.word(private)) + `"/></w:object></w:r>`
	body := unseen() + para(plain(f.word(public)), objects) +
		"<w:tbl><w:tr><w:tc>" + unseen() + para(plain(f.word(public))) + "</w:tc></w:tr></w:tbl>" +
		"<w:sdt><w:sdtContent>" + unseen() + "</w:sdtContent></w:sdt>" + para(plain("End.")) + unseen()
	parts := partsOf(t, writing.BlankFile())
	maps.Copy(parts, f.parts)
	parts[mainPart], parts["word/_rels/document.xml.rels"] = "<w:document"+markedNamespaces+"><w:body>"+body+"</w:body></w:document>", relationships(f.related)
	o := open(t, zipOf(parts))
	for _, word := range slices.Concat(f.public, f.private) {
		o.wantInExport(false, map[string]bool{word: true})
		o.wantInExport(true, map[string]bool{word: slices.Contains(f.public, word)})
	}
	o.wantInExport(true, map[string]bool{"externalData": false, "costs.xlsx": false, "OLEObject": false})
}

func TestLaterEditsNeitherBringBackNorTakeAwayANote(t *testing.T) {
	note := `<w:r><w:footnoteReference w:id="1"/></w:r>`
	for _, clause := range []string{para(plain("Two."), note), para(note, plain("Two."))} {
		for _, story := range []struct {
			edits  [][2]string
			isKept bool
		}{
			{[][2]string{{"Two.\n", ""}, {"\n", " "}}, false},
			{[][2]string{{"Two.\n", "Second.\n"}, {"Second.\n", ""}, {"\n", " "}}, false},
			{[][2]string{{"Two.\n", "Second.\n"}, {"\nThree.", ""}}, true},
			{[][2]string{{"Two.\n", "Second.\n"}, {"Three.\n", ""}}, true},
			{[][2]string{{"Two.\n", "Second.\n"}, {"One.\n", ""}, {"\n", " "}}, true},
			{[][2]string{{"Two", "Second"}, {"One.\n", ""}}, true},
		} {
			o := open(t, bodyFile(para(plain("One."))+clause+para(plain("Three."))+para(plain("Four."))))
			for _, edit := range story.edits {
				o.replace(edit[0], edit[1])
			}
			o.wantInExport(true, map[string]bool{"Net of tax": story.isKept})
		}
	}
}

// Word shows the first of two alternatives, and we read the second as a character only if the first has no words.
func TestATextBoxCannotPassForACharacter(t *testing.T) {
	box := "<w:drawing><w:txbxContent>" + para(plain("The Buyer waives all claims.")) + "</w:txbxContent></w:drawing>"
	o := open(t, bodyFile(para(plain("One"), `<w:r><mc:AlternateContent xmlns:mc="mc:"><mc:Choice>`+box+"</mc:Choice><mc:Fallback><w:t>.</w:t></mc:Fallback></mc:AlternateContent></w:r>")))
	if objects := o.paragraph("One").Objects; len(objects) != 1 || !strings.Contains(objects[0].Text, "waives") {
		t.Errorf("a reviewer is shown %+v", objects)
	}
}

// A reviewer is shown the words of an object's first alternative. The others, which older programs show, stay behind.
func TestAnObjectsFallbackBringsNothingIntoACleanExport(t *testing.T) {
	box := func(runs ...string) string {
		return "<w:pict><w:txbxContent>" + para(runs...) + "</w:txbxContent></w:pict>"
	}
	either := func(choice, fallback string) string {
		return `<mc:AlternateContent xmlns:mc="mc:"><mc:Choice>` + choice + "</mc:Choice><mc:Fallback>" + fallback + "</mc:Fallback></mc:AlternateContent>"
	}
	emoji := "<w:r>" + either("<w:symEx/>", "<w:t>☺</w:t>") + "</w:r>"
	for name, c := range map[string]struct {
		object string
		times  map[string]int
	}{
		"the same words":   {either(box(plain("Sign here")), box(plain("Sign"), plain(" here"))), map[string]int{"Sign": 1, "here": 1}},
		"more words":       {either(box(plain("Sign")), box(plain("Sign"), plain("secret"))), map[string]int{"Sign": 1}},
		"a picture's":      {either("<w:drawing/>", box(plain("secret"))), nil},
		"a drawing's":      {"<w:drawing>" + either(`<a:t xmlns:a="a:">Sign</a:t>`, `<a:t xmlns:a="a:">secret</a:t>`) + "</w:drawing>", map[string]int{"Sign": 1}},
		"after an emoji":   {either("<w:symEx/>", "<w:t>☺</w:t><w:t>secret</w:t>"), map[string]int{"☺": 1}},
		"a second choice":  {either("<w:symEx/></mc:Choice><mc:Choice><w:t>secret</w:t>", "<w:t>☺</w:t>"), map[string]int{"☺": 1}},
		"an emoji in both": {either(box(emoji, plain("Sign")), box(emoji, plain("Sign"))), map[string]int{"☺": 1, "Sign": 1}},
		"shaped words":     {either("<w:drawing/>", `<w:pict><v:textpath xmlns:v="v:" string="secret"/></w:pict>`), nil},
		"a field's code":   {either(box(plain("Sign")), box(field(`EQ secret`, ""))), map[string]int{"Sign": 1}},
		"a formula's":      {either("<w:drawing/>", `<w:pict><v:f xmlns:v="v:">secret</v:f></w:pict>`), nil},
		"no character":     {either(`<w:pict><v:textpath xmlns:v="v:" string="secret"/></w:pict>`, "<w:t>here</w:t>"), map[string]int{"here": 1}},
	} {
		t.Run(name, func(t *testing.T) {
			o := open(t, bodyFile(para(plain("One"), "<w:r>"+c.object+"</w:r>")))
			body := partsOf(t, o.export(true))[mainPart]
			for _, word := range []string{"Sign", "here", "☺", "secret"} {
				if got := strings.Count(body, word); got != c.times[word] {
					t.Errorf("%q goes out %d times, not %d: %s", word, got, c.times[word], body)
				}
			}
		})
	}
}

func TestACleanExportHasOnlyThePictureThatWordShows(t *testing.T) {
	f := &markedFile{parts: map[string]string{}}
	picture := func(name string, words *[]string) string {
		return `<w:pict><v:imagedata r:id="` + f.relate("image", name, f.word(words)) + `"/></w:pict>`
	}
	object := `<mc:AlternateContent xmlns:mc="mc:"><mc:Choice>` + picture("new.png", &f.public) +
		"</mc:Choice><mc:Fallback>" + picture("old.png", &f.private) + "</mc:Fallback></mc:AlternateContent>"
	parts := partsOf(t, writing.BlankFile())
	maps.Copy(parts, f.parts)
	parts[mainPart] = "<w:document" + markedNamespaces + "><w:body>" + para(plain("One"), "<w:r>"+object+"</w:r>") + "</w:body></w:document>"
	parts["word/_rels/document.xml.rels"] = "<Relationships" + markup.DeclareRelations + ">" + f.related + "</Relationships>"
	o := open(t, zipOf(parts))
	o.wantInExport(false, map[string]bool{f.public[0]: true, f.private[0]: true})
	o.wantInExport(true, map[string]bool{f.public[0]: true, f.private[0]: false, "old.png": false})
}

func TestAPictureGoesOutForSigningWithoutItsOwnNotes(t *testing.T) {
	f := &markedFile{parts: map[string]string{}}
	id := f.relate("image", "photo.jpg", "\xff\xd8\xff\xfe\x00\x08SECRET\xff\xda\x00\x02PIXELS\xff\xd9")
	o := open(t, f.assembled(t, para(plain("See"), `<w:r><w:pict><v:imagedata r:id="`+id+`"/></w:pict></w:r>`)))
	o.wantInExport(true, map[string]bool{"PIXELS": true, "SECRET": false})
	o.wantInExport(false, map[string]bool{"SECRET": true})
}
