package docx

import (
	"fmt"
	"io"
	"regexp"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/receiving"
)

func TestTheFilesEmbeddedInOurDraftStayBehind(t *testing.T) {
	f := &markedFile{parts: map[string]string{}}
	chart := f.relate("chart", "chart.xml", "<x:chartSpace"+markedNamespaces+"><x:v>"+f.word(&f.public)+`</x:v><x:externalData r:id="data"/></x:chartSpace>`)
	f.parts["word/_rels/chart.xml.rels"], f.parts["word/costs.xlsx"] = relationships(relationship("data", "package", "costs.xlsx")), f.word(&f.private)
	picture, object := f.relate("image", "view.emf", f.word(&f.public)), f.relate("oleObject", "sheet.bin", f.word(&f.private))
	body := para(plain("The fees:"), `<w:r><w:drawing><x:chart r:id="`+chart+`"/></w:drawing></w:r>`,
		`<w:r><w:object><v:imagedata r:id="`+picture+`"/><x:OLEObject r:id="`+object+`"/></w:object></w:r>`)
	n := &talks{opened: open(t, f.assembled(t, body)), importIsOurs: true}
	n.wantWords("the firm's copy", n.edition(Internal), f.private, nil)
	for _, file := range [][]byte{n.send(), n.edition(Outgoing)} {
		n.wantWords("what goes out", file, f.public, f.private)
		n.want("what names the missing files", regexp.MustCompile(`OLEObject|externalData|costs.xlsx|sheet.bin`).FindString(fmt.Sprint(partsOf(t, file))), "")
	}
	n.want("what is new if the turn comes back", n.receive(n.sent), ReplyCounts{})
	n.wantWords("the next turn", n.sendLawfully(), f.public, f.private)
	n.want("whether that tracks anything", strings.Contains(partsOf(t, n.sent)[mainPart], "author="), false)
}

func TestAFirstTurnSaysIfOurDraftEnclosesFilesThatNoPictureShows(t *testing.T) {
	object := func(aspect string) string {
		return para(`<w:r><w:object><x:OLEObject DrawAspect="` + aspect + `"/></w:object></w:r>`)
	}
	for xml, encloses := range map[string]bool{object("Content"): false, object("Icon"): true, `<w:altChunk r:id="a"/>`: true} {
		o := open(t, (&markedFile{parts: map[string]string{}}).assembled(t, para(plain("Fees"))+xml+para(plain("Signed"))))
		preview, err := Send(t.Context(), io.Discard, o.at(0), Turn{As: ourFirm, ImportIsOurs: true})
		o.want("the error", err, nil)
		o.want("whether it says so of "+xml, preview.Encloses(), encloses)
	}
}

func TestTheCommentsOfAWrongFileStayBehindOnceTheRightOneHasCome(t *testing.T) {
	n := theirDraft(t)
	n.send()
	n.want("the comments", n.receive(commentedFile(t, para(objectedTo(plain("Acme sells the mill.")))+para(plain("Signed.")), "", 1)).Comments, 1)
	d := n.Docs[0]
	reply := Reply{Step: 3, TurnStep: 1, OurNames: []string{ourFirm}, Mark: Mark{Document: "D", Turn: "T1"}, Unmarked: []int{2}, Files: func() (*Reading, *Reading, error) {
		sent, _ := n.read(n.sent)
		returned, err := n.read(n.sent)
		return sent, returned, err
	}}
	received, err := Receive(t.Context(), n.at(0), review.TextOf(d, d.Version()), n.version(0, d.Version()).Plan("reply", n.nextKey()), reply)
	n.want("the error", err, nil)
	n.Apply(0, text.Edit{Pins: received.Pins, Unpins: received.Unpins})
	n.want("the comments here", len(n.at(0).Comments), 1)
	n.want("those that go out", len(open(t, n.send()).at(0).Comments), 0)
}

// Release 0.3 wrote the file, as the firm's copy of a document in which "zq1qz" had been hidden.
func TestTheHiddenWordsOfAFirmsCopyFromAnEarlierReleaseStayBehind(t *testing.T) {
	own, floor := []byte(readFile(t, "testdata/firms-copy-0.3.zip")), []string{"zq1qz"}
	for range 3 {
		o := open(t, own)
		o.wantWords("the default export", o.editionAt(0, Outgoing), nil, floor)
		own = o.editionAt(0, Internal)
		o.wantWords("the firm's next copy", own, floor, nil)
	}
}

func TestTheirHiddenWordsOutlastAnyNumberOfExportsAndImports(t *testing.T) {
	file := bodyFile(para(plain("The price is 100."), vanished("zq2qz")))
	for _, edition := range []Edition{Outgoing, Internal, Outgoing, Outgoing} {
		o := open(t, file)
		file = o.editionAt(0, edition)
		o.wantWords("the export", file, []string{"zq2qz"}, nil)
	}
}

func TestUnfixableTheHiddenWordsOfAnUnmarkedFirmsCopyGoOutOnceItIsImported(t *testing.T) {
	known.Limit(t, "firm-copy-1", `the default export of the imported copy has \["zq1qz"\]`)
	const floor = "zq1qz"
	n := &talks{opened: open(t, bodyFile(para(plain("The price is 100."))))}
	n.replace("price", "price"+floor)
	from, to := n.find(floor)
	n.operate(operation.Operation{Op: "hide", From: from, To: to})
	again := open(t, withoutMark(t, n.edition(Internal))) // Release 0.3 gave it no mark, and another program has saved it since.
	again.wantWords("the firm's next copy", again.editionAt(0, Internal), []string{floor}, nil)
	again.wantWords("the default export of the imported copy", again.editionAt(0, Outgoing), nil, []string{floor})
}

// withChangesRenumbered counts the tracked changes from 1, as Word does when it saves a file.
func withChangesRenumbered(t *testing.T, file []byte) []byte {
	parts, count := partsOf(t, file), 0
	change := regexp.MustCompile(`(<w:(?:ins|del) [^>]*w:id=)"\d+"`)
	parts[mainPart] = change.ReplaceAllStringFunc(parts[mainPart], func(tag string) string {
		count++
		return change.ReplaceAllString(tag, fmt.Sprintf(`${1}"%d"`, count))
	})
	if count == 0 {
		t.Fatal("the file has no tracked change")
	}
	return zipOf(parts)
}

func TestOurExportIsNoReplyOnceWordHasSavedItAndAllIsDecided(t *testing.T) {
	for _, author := range []string{"editor", ourFirm} {
		n := theirDraft(t)
		n.suggest(author, text.Patch{Insert: "At our floor of 80, "})
		saved := withChangesRenumbered(t, n.edition(Outgoing))
		n.decideAll(review.Rejected)
		n.replace("Signed", "Sealed")
		n.send()
		n.want("its refusal", n.refusalOf(saved), error(receiving.ErrOwnCopy))
		if *tools {
			n.want("its refusal once LibreOffice has saved it", n.refusalOf(savedByLibreOffice(t, saved, "save")), error(receiving.ErrOwnCopy))
		}
	}
}

func TestOnlyTheCommentsOfAFileThatHasWhatWasSentGoOut(t *testing.T) {
	law := para(objectedTo(plain("English law governs.")))
	ourChange := func(words, minute string) string {
		return `<w:ins w:id="9" w:author="` + ourFirm + `" w:date="2027-01-15T08:` + minute + `:00Z">` + plain(words) + "</w:ins>"
	}
	for first, goOut := range map[string]int{
		plain("Acme owes 40. Net."):                       1,
		plain("Acme owes 30.") + ourChange(" Net.", "01"): 1,
		plain("Zed owes 30.") + ourChange(" Net.", "20"):  0,
		plain("Zed owes 30.") + ourChange(" Soon.", "01"): 0,
		plain("Zed owes 30."):                             0,
	} {
		draft := bodyFile(paragraphsOfLines("Acme owes 40.\nEnglish law governs.\n"))
		n := &talks{opened: open(t, draft), theirs: draft}
		n.Patch(0, len("Acme owes 40."), 0, " Net.")
		n.send()
		n.want("the comments", n.receive(commentedFile(t, para(first)+law, "", 1)).Comments, 1)
		n.want("those that go out with "+first, len(open(t, n.edition(Outgoing)).at(0).Comments), goOut)
		n.want("those of the right file that are new", n.receive(commentedFile(t, para(plain("Acme owes 40. Net."))+law, "", 1)).Comments, 0)
		n.want("those that then go out", len(open(t, n.send()).at(0).Comments), 1)
	}
}

func TestTheCommentsOfAnUnmarkedReplyWithAnUntrackedChangeGoOut(t *testing.T) {
	n := exchange(t, bodyFile(paragraphsOfLines("Acme owes 40.\nEnglish law governs.\nSigned.\n")),
		commentedFile(t, para(objectedTo(plain("Acme owes 30.")))+paragraphsOfLines("English law governs.\nSigned.\n"), "", 1))
	n.want("those that go out", len(open(t, n.send()).at(0).Comments), 1)
}
