package docx

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
)

// A firm works on a document, and puts a word of its own into everything that it writes.
type firm struct {
	opened
	*rand.Rand
	markedFile // The public words must go out. The private ones must not, but are in the firm's copy.

	erased []string // words that are in no export
}

func (f *firm) reviewed() review.Text { return review.TextOf(f.Docs[0], f.Docs[0].Version()) }

func (f *firm) anyRange() review.Range {
	length := f.Open(0).Sheet.Len()
	from := f.IntN(length)
	return review.Range{From: from, To: min(from+1+f.IntN(12), length)}
}

func (f *firm) pin(pins ...text.Pin) { f.Apply(0, text.Edit{Pins: pins}) }

// remark writes one, and may then change its mind. It reports where the remark ends up.
func (f *firm) remark(mayGoOut bool, pins func(review.Remark) []text.Pin) (id string, goesOut, isDeleted bool) {
	words := []string{f.word(), f.word()}
	m := review.Remark{ID: "by/" + words[0], Author: text.Author{Name: words[0]}, Text: words[1], External: f.IntN(2) == 0}
	f.pin(pins(m)...)
	for i := range f.IntN(3) {
		a := review.Amendment{Key: fmt.Sprint(i), Delete: f.IntN(6) == 0}
		if f.IntN(2) == 0 {
			m.External = !m.External
			a.External = &m.External
		} else {
			f.erased, words[1] = append(f.erased, words[1]), f.word()
			a.Text = words[1]
		}
		amendable, _ := f.reviewed().Amendable(m.ID)
		f.pin(amendable.Pin(a))
		isDeleted = isDeleted || a.Delete
	}
	switch goesOut = mayGoOut && m.External; {
	case isDeleted:
		f.erased = append(f.erased, words...)
	case goesOut:
		f.public = append(f.public, words...)
	default:
		f.private = append(f.private, words...)
	}
	return m.ID, goesOut, isDeleted
}

func (f *firm) reply(comment string, mayGoOut bool) {
	f.remark(mayGoOut, func(m review.Remark) []text.Pin { return []text.Pin{review.ReplyPin(comment, m)} })
}

func (f *firm) comment() {
	id, goesOut, isDeleted := f.remark(true, func(m review.Remark) []text.Pin { return (&review.Comment{Remark: m, Range: f.anyRange()}).Pins() })
	if !isDeleted && f.IntN(2) == 0 {
		f.reply(id, goesOut)
	}
	if f.IntN(3) == 0 {
		f.pin(review.ResolvedPin(id))
	}
}

func (f *firm) propose(r review.Range, author, words string) {
	s := &review.Suggestion{ID: f.word(), Author: text.Author{Name: author}, UnixMS: int64(f.count), Reason: f.word(&f.private), Mode: review.Suggest}
	s.Guards = f.reviewed().Guards([]text.Patch{{At: r.From, Delete: r.To - r.From, Insert: words}})
	f.pin(s.Pins()...)
}

func (f *firm) work() {
	for range 12 {
		switch r, comments := f.anyRange(), f.at(0).Comments; f.IntN(4) {
		case 0:
			f.comment()
		case 1:
			if len(comments) > 0 {
				c := comments[f.IntN(len(comments))]
				f.reply(c.ID, c.External)
			}
		case 2:
			f.propose(r, "bot", "one")
			f.propose(r, "rival", "another")
		case 3:
			f.propose(r, f.word(&f.private), f.word(&f.private))
			f.Patch(0, r.From, r.To-r.From, "outdating")
		}
	}
}

// wantWords searches every byte of a file's parts, and their names.
func (o opened) wantWords(what string, file []byte, wanted, unwanted []string) {
	o.Helper()
	parts := partsOf(o, file)
	found := markup.SetOf(strings.Join(markedWord.FindAllString(fmt.Sprint(parts), -1), " "))
	lacking := slices.DeleteFunc(slices.Clone(wanted), func(word string) bool { return found[word] })
	leaked := slices.DeleteFunc(slices.Clone(unwanted), func(word string) bool { return !found[word] })
	if len(lacking)+len(leaked) > 0 {
		o.Fatalf("%s has %q, and lacks %q", what, leaked, lacking)
	}
}

// wantOnly also checks the file.
func (o opened) wantOnly(what string, file []byte, wanted, unwanted []string) {
	o.Helper()
	o.wantWords(what, file, wanted, unwanted)
	parts := partsOf(o, file)
	if err := checkFile(parts, o.unordered); err != nil {
		o.Fatalf("%s: %v", what, err)
	}
	o.wantNothingDangling(what, parts)
}

var (
	anchorID = regexp.MustCompile(`<w:(comment)R\w+ [^>]*w:id="(\d+)"|<w:(footnote|endnote)Reference [^>]*w:id="(\d+)"`)
	namedID  = regexp.MustCompile(` r:(?:id|embed)="([^"]+)"`)
)

func (o opened) wantNothingDangling(what string, parts map[string]string) {
	o.Helper()
	for name, xml := range parts {
		for _, m := range anchorID.FindAllStringSubmatch(xml, -1) {
			kind, id := m[1]+m[3], m[2]+m[4]
			if !regexp.MustCompile(`<w:` + kind + ` [^>]*w:id="` + id + `"`).MatchString(parts["word/"+kind+"s.xml"]) {
				o.Fatalf("%s: %s refers to the missing %s %s", what, name, kind, id)
			}
		}
		for _, m := range namedID.FindAllStringSubmatch(xml, -1) {
			if !strings.Contains(parts[path.Dir(name)+"/_rels/"+path.Base(name)+".rels"], `"`+m[1]+`"`) {
				o.Fatalf("%s: %s names the missing relationship %s", what, name, m[1])
			}
		}
	}
}

func (f *firm) wantEditions(what string) (own []byte) {
	f.Helper()
	own = f.editionAt(0, Internal)
	f.wantOnly(what+": the outgoing file", f.editionAt(0, Outgoing), f.public, slices.Concat(f.private, f.erased))
	f.wantOnly(what+": the clean file", f.editionAt(0, Clean), nil, slices.Concat(f.public, f.private, f.erased))
	f.wantOnly(what+": the firm's copy", own, slices.Concat(f.public, f.private), f.erased)
	return own
}

func TestOnlyWhatWasMeantGoesOutHoweverOftenTheFirmsCopyIsImported(t *testing.T) {
	eachFile(t, func(t *testing.T, file []byte) {
		for seed := range uint64(*storms) {
			f, own := &firm{Rand: rand.New(rand.NewPCG(seed, 13))}, file
			for round := range 3 {
				f.opened = open(t, own)
				f.wantEditions(fmt.Sprint("seed ", seed, ", at import ", round))
				f.work()
				own = f.wantEditions(fmt.Sprint("seed ", seed, ", after round ", round))
			}
		}
	})
}

func TestInternalMatterStaysInternalWhenLibreOfficeHasSavedTheFirmsCopy(t *testing.T) {
	if !*tools {
		t.Skip(`run "make word"`)
	}
	eachFile(t, func(t *testing.T, file []byte) {
		j, f := judge{t, t.TempDir()}, &firm{opened: open(t, file), Rand: rand.New(rand.NewPCG(1, 13))}
		original := j.save("original", file)
		if j.libreOffice(original) == nil {
			t.Skip("LibreOffice cannot open the original")
		}
		f.work()
		own := j.save("own", f.editionAt(0, Internal))
		err := exec.Command("soffice", "-env:UserInstallation=file://"+j.dir+"/profile", "--headless", "--convert-to", "docx", "--outdir", j.dir+"/saved", own).Run()
		if err != nil {
			t.Fatal(err)
		}
		for name, from := range map[string]string{"direct": own, "saved": j.dir + "/saved/own.docx"} {
			o := open(t, []byte(readFile(t, from)))
			outgoing := o.editionAt(0, Outgoing)
			o.wantWords(name, outgoing, nil, f.private) // What LibreOffice itself writes does not always pass checkFile.
			out := j.save(name, outgoing)
			_, pandocErr := j.pandoc(out, "all")
			_, pandocErrBefore := j.pandoc(from, "all")
			if j.libreOffice(out) == nil || j.pythonDocx(out) != nil && j.pythonDocx(from) == nil || pandocErr != nil && pandocErrBefore == nil {
				t.Errorf("another program cannot read the outgoing file of the %s copy", name)
			}
		}
	})
}

func TestWhatWentWithDeletedTextDoesNotGoOut(t *testing.T) {
	f, file := newMarkedFile(t, 8)
	for seed := range uint64(20) {
		o := open(t, file)
		agreed, kept := f.negotiate(o, rand.New(rand.NewPCG(seed, 0)))
		unused := append(markedWord.FindAllString(f.parts["word/header2.xml"], -1), f.deadTips...)
		kept = slices.DeleteFunc(kept, func(word string) bool { return slices.Contains(unused, word) })
		gone := slices.DeleteFunc(markedWord.FindAllString(fmt.Sprint(f.parts), -1), func(word string) bool { return slices.Contains(kept, word) })
		o.wantOnly(fmt.Sprint("seed ", seed), o.editionAt(0, Outgoing), kept, gone)
		o.wantOnly(fmt.Sprint("the firm's copy of seed ", seed), open(t, o.editionAt(0, Internal)).editionAt(0, Outgoing), agreed, gone)
	}
}

// assembled has a body, and the parts that have been related to it.
func (f *markedFile) assembled(t *testing.T, body string) []byte {
	parts := partsOf(t, writing.BlankFile())
	maps.Copy(parts, f.parts)
	parts[mainPart] = "<w:document" + markedNamespaces + "><w:body>" + body + "</w:body></w:document>"
	parts["word/_rels/document.xml.rels"] = relationships(f.related)
	return zipOf(parts)
}

func relationships(xml string) string {
	return "<Relationships" + markup.DeclareRelations + ">" + xml + "</Relationships>"
}

// Word adds these parts when it saves the firm's copy, and a person may reply there, or move a comment into a note.
func TestAnInternalCommentLeavesNoTraceInAFileThatWordHasSaved(t *testing.T) {
	f := &markedFile{parts: map[string]string{}}
	public, private := &f.public, &f.private
	comment := func(id string, words *[]string, content string) string {
		return `<w:comment w:id="` + id + `" w:author="` + f.word(words) + `"><w:p x:paraId="` + id + `">` + content + plain(f.word(words)) + "</w:p></w:comment>"
	}
	anchors := func(id string) string { return strings.ReplaceAll(commentOpens+commentCloses, `"0"`, `"`+id+`"`) }
	f.relate("comments", "comments.xml", "<w:comments"+markedNamespaces+">"+comment("1", public, "")+
		comment("2", private, plain("See: [Internal: do")+plain(" not send]")+`<w:hyperlink r:id="memo"/>`)+comment("3", private, "")+"</w:comments>")
	f.parts["word/_rels/comments.xml.rels"] = relationships(relationship("memo", "hyperlink", "https://"+f.word(private)))
	f.relate("commentsExtended", "commentsExtended.xml", `<x:commentsEx xmlns:x="x:"><x:commentEx x:paraId="3" x:paraIdParent="2"/></x:commentsEx>`)
	f.relate("footnotes", "footnotes.xml", "<w:footnotes"+markedNamespaces+`><w:footnote w:id="1">`+para(plain(f.word(public)), anchors("2"))+"</w:footnote></w:footnotes>")
	for kind := range writing.CommentCompanions {
		f.relate(kind, kind+".xml", "<a>"+f.word(private)+"</a>")
	}
	f.parts["_rels/.rels"] = relationships(relationship("a", "officeDocument", mainPart) + relationship("b", "thumbnail", "docProps/thumbnail.emf"))
	f.parts["docProps/thumbnail.emf"] = f.word(private)
	o := open(t, f.assembled(t, para(plain("Pay."), anchors("1"), anchors("3"), `<w:r><w:footnoteReference w:id="1"/></w:r>`)))
	o.Apply(0, text.Edit{Pins: (&review.Comment{Remark: review.Remark{ID: "new", Text: f.word(public), External: true}}).Pins()})
	o.wantOnly("the outgoing file", o.editionAt(0, Outgoing), f.public, f.private)
	own := o.editionAt(0, Internal)
	o.wantOnly("the firm's copy", own, slices.Concat(f.public, f.private), nil)

	flattened := partsOf(t, own) // as by a program that knows no threads
	delete(flattened, "word/commentsExtended.xml")
	for _, lost := range []string{wordfile.InternalMark, wordfile.InternalInitials} {
		parts := maps.Clone(flattened)
		parts["word/comments.xml"] = strings.ReplaceAll(parts["word/comments.xml"], lost, "")
		o.wantOnly("the outgoing file of a copy without "+lost, open(t, zipOf(parts)).editionAt(0, Outgoing), f.public, f.private)
	}
}

func TestTheOldWordsOfABoundControlDoNotGoOut(t *testing.T) {
	f, body := &markedFile{parts: map[string]string{}}, ""
	for _, store := range []string{"a", "b"} {
		word := f.word(&f.public)
		f.relate("customXml", store+".xml", "<a>"+word+"</a>")
		f.parts["word/_rels/"+store+".xml.rels"] = relationships(relationship("p", "customXmlProps", store+"Props.xml"))
		f.parts["word/"+store+"Props.xml"] = `<x:datastoreItem xmlns:x="x:" x:itemID="{` + store + `}"/>`
		body += para(`<w:sdt><w:sdtPr><w:dataBinding w:storeItemID="{` + store + `}"/></w:sdtPr><w:sdtContent>` + plain(word) + "</w:sdtContent></w:sdt>")
	}
	o := open(t, f.assembled(t, body))
	o.replace(f.public[0], "250")
	outgoing := o.editionAt(0, Outgoing)
	o.wantOnly("the outgoing file", outgoing, nil, f.public[:1])
	o.want("the other store", partsOf(t, outgoing)["word/b.xml"], f.parts["word/b.xml"])
}

func TestATemplateOrAFileWithMacrosGoesOutAsAPlainDocument(t *testing.T) {
	for _, kind := range []string{markup.WordType + "template", "application/vnd.ms-word.document.macroEnabled", "application/vnd.ms-word.template.macroEnabledTemplate"} {
		f := &markedFile{parts: map[string]string{markup.ContentTypes: strings.Replace(partsOf(t, writing.BlankFile())[markup.ContentTypes], MediaType, kind, 1)}}
		f.relate("vbaProject", "vbaProject.bin", f.word(&f.private))
		f.parts["word/_rels/vbaProject.bin.rels"] = relationships(relationship("d", "wordVbaData", "vbaData.xml"))
		f.parts["word/vbaData.xml"] = "<a>" + f.word(&f.private) + "</a>"
		o := open(t, f.assembled(t, para(plain(f.word(&f.public)))))
		for _, edition := range []Edition{Outgoing, Internal, Clean} {
			file := o.editionAt(0, edition)
			o.wantOnly(kind, file, f.public, f.private)
			if all := fmt.Sprint(partsOf(t, file)); !strings.Contains(all, MediaType+".main+xml") || strings.Contains(all, "vba") {
				t.Errorf("edition %d of a %s has %s", edition, kind, all)
			}
		}
	}
}
