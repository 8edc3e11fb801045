package docx

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/receiving"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/sending"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

const (
	declareMC   = ` xmlns:mc="http://schemas.openxmlformats.org/markup-compatibility/2006"`
	declareMath = ` xmlns:m="http://schemas.openxmlformats.org/officeDocument/2006/math"`
)

func alternatives(requires, choice, fallback string) string {
	return `<mc:AlternateContent` + declareMC + markup.DeclareW14 + ` xmlns:new="urn:new"><mc:Choice Requires="` + requires + `">` + choice + "</mc:Choice><mc:Fallback>" + fallback + "</mc:Fallback></mc:AlternateContent>"
}

// outOfSight has more places than unseen, each with a word that Word does not show.
func (f *markedFile) outOfSight() string {
	shown, secret := func() string { return plain(f.word(&f.public)) }, func() string { return f.word(&f.private) }
	const hidden = "<w:rPr><w:vanish/></w:rPr>"
	both := shown() + vanished(secret())
	return `<w:r><w:rPr><w:rStyle w:val="Aside"/></w:rPr><w:t>` + secret() + "</w:t></w:r>" + shown() + vanished(secret()) + alternatives("w14", both, both) +
		"<m:oMath" + declareMath + "><m:r><m:t>" + f.word(&f.public) + "</m:t></m:r><m:r><m:rPr/>" + hidden + "<m:t>" + secret() + "</m:t></m:r></m:oMath>" +
		"<w:r><w:ruby><w:rt>" + vanished(secret()) + "</w:rt><w:rubyBase>" + shown() + "</w:rubyBase></w:ruby></w:r>" +
		f.control(vanished(secret())) + `<w:smartTag w:element="a"><w:smartTagPr><w:attr w:name="a" w:val="` + secret() + `"/></w:smartTagPr>` + shown() + "</w:smartTag>" +
		field(` SET floor "`+secret()+`"`, "") + `<w:fldSimple w:instr="SET cap ` + secret() + `"/>` + field(` IF 1 = 2 "`+secret()+`" "x"`, shown()) +
		field(` HYPERLINK "https://example.com" \o "`+secret()+`"`, shown()) + `<w:hyperlink w:anchor="a" w:tooltip="` + secret() + `">` + shown() + "</w:hyperlink>" +
		"<w:r>" + hidden + `<w:pict><v:imagedata r:title="x"/><v:textpath string="` + secret() + `"/></w:pict></w:r><!--` + secret() + "-->" +
		fmt.Sprintf(`<w:ins w:id="%d" w:author="%s">%s</w:ins>`, f.count, secret(), plain(secret())) +
		fmt.Sprintf(`<w:r><w:rPr><w:b/><w:rPrChange w:id="%d" w:author="%s"><w:rPr/></w:rPrChange></w:rPr><w:t>.</w:t></w:r>`, f.count+5000, secret())
}

// control is for content that is hidden.
func (f *markedFile) control(content string) string {
	return `<w:sdt><w:sdtPr><w:comboBox><w:listItem w:value="` + f.word(&f.private) + `"/></w:comboBox></w:sdtPr><w:sdtContent>` + content + "</w:sdtContent></w:sdt>"
}

// newOurDraft has those places in its body, a cell, a text box, a note, a header and between its paragraphs.
func newOurDraft(t *testing.T) (*markedFile, []byte) {
	f := &markedFile{parts: map[string]string{}}
	secret := func() string { return f.word(&f.private) }
	root := func(name, content string) string {
		return "<!--" + secret() + "--><w:" + name + markedNamespaces + ">" + content + "</w:" + name + ">"
	}
	body := para(plain("The price is 100. "), f.outOfSight(), f.note(f.outOfSight()), `<w:r><w:commentReference w:id="0"/></w:r>`) +
		`<w:tbl><w:tblPr><w:tblCaption w:val="` + secret() + `"/></w:tblPr><w:tblGrid/><w:tr><w:tc>` + para(f.outOfSight()) + "</w:tc></w:tr></w:tbl>" +
		alternatives("w14", para(f.outOfSight()), para(vanished(secret()))) + f.control(para(vanished(secret()))) +
		para(`<w:r><w:pict><v:shape alt="`+secret()+`"><v:textbox><w:txbxContent>`+para(f.outOfSight())+"</w:txbxContent></v:textbox></v:shape></w:pict></w:r>", plain("End.")) +
		`<w:sectPr><w:headerReference w:type="default" r:id="` + f.relate("header", "header1.xml", root("hdr", para(f.outOfSight()))) + `"/></w:sectPr>`
	f.relate("footnotes", "footnotes.xml", root("footnotes", f.parts["notes"]))
	delete(f.parts, "notes")
	f.relate("comments", "comments.xml", "<w:comments"+markedNamespaces+`><w:comment w:id="0" w:author="`+secret()+`">`+para(plain(secret()))+"</w:comment></w:comments>")
	f.relate("styles", "styles.xml", root("styles", `<w:style w:type="character" w:styleId="Aside"><w:name w:val="Aside"/><w:rPr><w:vanish/></w:rPr></w:style>`))
	f.relate("settings", "settings.xml", root("settings", `<w:attachedTemplate r:id="t"/><w:docVars><w:docVar w:name="a" w:val="`+secret()+`"/></w:docVars>`))
	f.parts["word/_rels/settings.xml.rels"], f.parts["unrelated.bin"] = relationships(relationship("t", "attachedTemplate", "file:///"+secret())), secret()
	for _, kind := range []string{"customXml", "glossaryDocument", "people", "notYetInvented"} {
		f.relate(kind, kind+".xml", "<a>"+secret()+"</a>")
	}
	return f, f.assembled(t, body)
}

func (n *talks) edition(edition Edition) []byte {
	var file bytes.Buffer
	doc := n.at(0)
	doc.ImportIsOurs = n.importIsOurs
	n.want("the error", Export(context.Background(), &file, doc, edition), nil)
	return file.Bytes()
}

// refusalOf is what the API would say of a reply.
func (n *talks) refusalOf(file []byte) error {
	doc := n.at(0)
	doc.ImportIsOurs = n.importIsOurs
	sent, _ := n.read(n.sent)
	returned, _ := n.read(file)
	return CheckAnswers(returned, sent, Mark{Document: "D"}, doc)
}

func withoutMark(t testing.TB, file []byte) []byte {
	parts := partsOf(t, file)
	parts["docProps/custom.xml"] = "<Properties" + wordfile.DeclareProperties + "/>"
	return zipOf(parts)
}

func TestWhatOurDraftDoesNotShowLeavesByNoWay(t *testing.T) {
	f, file := newOurDraft(t)
	n := &talks{opened: open(t, file), importIsOurs: true}
	for round := range 3 {
		n.wantOnly(fmt.Sprint("the first turn of import ", round), n.send(), f.public, f.private)
		n.wantOnly("the default export", n.edition(Outgoing), f.public, f.private)
		n.wantOnly("the clean export", n.edition(Clean), nil, f.private)
		own := n.edition(Internal)
		n.wantWords("the firm's copy", own, slices.Concat(f.public, f.private), nil)
		for _, mistaken := range [][]byte{file, own, withoutMark(t, own)} {
			n.want("the refusal of a file of ours", n.refusalOf(mistaken), error(receiving.ErrOwnCopy))
		}
		n.want("what is new if the turn comes back", n.receive(n.sent), ReplyCounts{})
		n.replace("End", "Finish")
		n.wantOnly("the next turn", n.send(), f.public, f.private)

		n = &talks{opened: open(t, own)}
		n.wantOnly("the default export of the imported copy", n.edition(Outgoing), f.public, f.private)
		_, err := Send(context.Background(), &bytes.Buffer{}, n.at(0), Turn{As: ourFirm})
		n.want("the refusal to call that theirs", err, error(sending.ErrImportIsOwnCopy))
		n.importIsOurs = true
	}
}

func TestWhatWasHiddenOrSuggestedHereStaysOursThroughEveryWayIn(t *testing.T) {
	const floor = "zq1qz"
	hide := func(n *talks) {
		from, to := n.find(floor)
		n.operate(operation.Operation{Op: "hide", From: from, To: to})
	}
	hideInText := func(n *talks) { // as release 0.2 did
		from, to := n.find(floor)
		_ = n.Plan(0, text.Edit{}, func(p *sheet.Plan) error {
			p.Paint(from, to, "hidden", "true")
			return nil
		})
	}
	for _, hide := range []func(*talks){hide, hideInText} {
		theirs := bodyFile(para(plain("The price is 100."), vanished("zq2qz"), plain(" Net.")) + para(plain("The term is a year.")))
		n := &talks{opened: open(t, theirs), theirs: theirs}
		n.replace("price", "price"+floor)
		hide(n)
		n.wantOnly("the default export", n.edition(Outgoing), []string{"zq2qz"}, []string{floor})
		n.wantOnly("the turn", n.send(), []string{"zq2qz"}, []string{floor})
		own := n.edition(Internal)
		n.want("the refusal of the firm's copy", n.refusalOf(own), error(receiving.ErrOwnCopy))
		n.want("and of one without its mark", n.refusalOf(withoutMark(t, own)), error(receiving.ErrOwnCopy))
		n.suggest("editor", text.Patch{Insert: "Perhaps "})
		n.want("and of the default export", n.refusalOf(n.edition(Outgoing)), error(receiving.ErrOwnCopy))
		n.want("and of their file without its mark", n.refusalOf(withoutMark(t, n.sent)), nil)
		for range 3 {
			again := open(t, own)
			again.wantOnly("the default export of the imported copy", again.editionAt(0, Outgoing), nil, []string{floor})
			again.want("whether that has the mark", strings.Contains(fmt.Sprint(partsOf(t, again.editionAt(0, Outgoing))), wordfile.MarkPrefix), false)
			own = again.editionAt(0, Internal)
			again.wantOnly("its own copy", own, []string{floor}, nil)
		}
	}
}

func TestTheHiddenWordsOfAnUnmarkedCopyWithInternalCommentsStayBehind(t *testing.T) {
	o := open(t, bodyFile(para(plain("The price is 100."), vanished("zq1qz"))))
	o.Apply(0, text.Edit{Pins: (&review.Comment{Remark: review.Remark{ID: "ann:1", Text: "Advice"}}).Pins()})
	marked := o.editionAt(0, Internal)
	o.wantOnly("the export of a copy that says whose they are", open(t, marked).editionAt(0, Outgoing), []string{"zq1qz"}, nil)
	o.wantOnly("that of one that does not", open(t, withoutMark(t, marked)).editionAt(0, Outgoing), nil, []string{"zq1qz"})
}

func TestAFileOfAnotherDealIsNoReply(t *testing.T) {
	n := theirDraft(t)
	n.send()
	anew := func(kind, content string) []byte {
		f := &markedFile{parts: map[string]string{}}
		f.relate(kind, kind+".xml", "<w:"+kind+declareW+markup.DeclareW15+">"+content+"</w:"+kind+">")
		return f.assembled(t, para(plain("Utterly other words")))
	}
	marked := partsOf(t, n.sent)
	marked["docProps/custom.xml"] = strings.Replace(marked["docProps/custom.xml"], wordfile.MarkPrefix+"D", wordfile.MarkPrefix+"E", 1)
	n.want("the refusal of a draft that was written anew", n.refusalOf(anew("settings", "")), nil)
	scrubbed := counterpartyWith(t, withoutMark(t, n.sent), rand.New(rand.NewPCG(1, 1)))
	scrubbed.parts["core.xml"] = "<core><created>2027</created></core>"
	scrubbed.swap(t, "_rels/.rels", "<Relationship ", relationship("core", "core-properties", "core.xml")+"<Relationship ")
	n.want("of what was sent, with other properties", n.refusalOf(zipOf(scrubbed.parts)), nil)
	n.want("of another document's turn", n.refusalOf(zipOf(marked)), error(receiving.ErrNoReply))
	n.want("of a file that Word knows as another", n.refusalOf(anew("settings", `<w15:docId w15:val="{1}"/>`)), error(receiving.ErrNoReply))
	n.want("of comments on other words", n.refusalOf(anew("comments", `<w:comment w:id="1">`+para(plain("Too low."))+"</w:comment>")), error(receiving.ErrNoReply))
}

func TestAReplyWithNoMarkMayCountOnFromTheIDsOfOurChanges(t *testing.T) {
	n := theirDraft(t)
	n.replace("Signed", "Sealed")
	n.send()
	c, last := counterpartyWith(t, withoutMark(t, n.sent), rand.New(rand.NewPCG(1, 1))), 0
	for _, rest := range strings.Split(c.parts["word/document.xml"], ` w:id="`) {
		id, _ := strconv.Atoi(strings.Split(rest, `"`)[0])
		last = max(last, id)
	}
	c.swap(t, "word/document.xml", "</w:p>", `<w:ins w:id="`+strconv.Itoa(last+1)+`" w:author="Their Counsel">`+plainRun(" Always.")+"</w:ins></w:p>")
	n.want("its refusal", n.refusalOf(zipOf(c.parts)), nil)
}

func TestOurExportIsNoReplyEvenOnceItsSuggestionsAreRejected(t *testing.T) {
	n := theirDraft(t)
	n.suggest("editor", text.Patch{Insert: "At our floor of 80, "})
	export := n.edition(Outgoing)
	n.decideAll(review.Rejected)
	n.send()
	n.want("its refusal", n.refusalOf(export), error(receiving.ErrOwnCopy))
}
