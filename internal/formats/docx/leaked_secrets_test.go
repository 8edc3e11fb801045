package docx

import (
	"fmt"
	"regexp"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestBugTheFilesEmbeddedInOurDraftGoOutInATurn(t *testing.T) {
	known.Bug(t, "embedded-1", `the first turn has \[".*"\], and lacks \[\]`)
	f := &markedFile{parts: map[string]string{}}
	chart := f.relate("chart", "chart.xml", "<x:chartSpace"+markedNamespaces+"><x:v>"+f.word(&f.public)+`</x:v><x:externalData r:id="data"/></x:chartSpace>`)
	f.parts["word/_rels/chart.xml.rels"], f.parts["word/costs.xlsx"] = relationships(relationship("data", "package", "costs.xlsx")), f.word(&f.private)
	picture, object := f.relate("image", "view.emf", f.word(&f.public)), f.relate("oleObject", "sheet.bin", f.word(&f.private))
	body := para(plain("The fees:"), `<w:r><w:drawing><x:chart r:id="`+chart+`"/></w:drawing></w:r>`,
		`<w:r><w:object><v:imagedata r:id="`+picture+`"/><x:OLEObject r:id="`+object+`"/></w:object></w:r>`)
	n := &talks{opened: open(t, f.assembled(t, body)), importIsOurs: true}
	n.wantWords("the firm's copy", n.edition(Internal), f.private, nil)
	n.wantWords("the first turn", n.send(), f.public, f.private)
}

func TestBugTheHiddenWordsOfAnUnmarkedFirmsCopyGoOutOnceItIsImported(t *testing.T) {
	known.Bug(t, "firm-copy-1", `the default export of the imported copy has \["zq1qz"\]`)
	const floor = "zq1qz"
	n := &talks{opened: open(t, bodyFile(para(plain("The price is 100."))))}
	n.replace("price", "price"+floor)
	from, to := n.find(floor)
	n.operate(operation.Operation{Op: "hide", From: from, To: to})
	again := open(t, withoutMark(t, n.edition(Internal))) // Release 0.3 gave it no mark.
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

func TestBugOurExportPassesForAReplyOnceWordHasSavedItAndAllIsDecided(t *testing.T) {
	known.Bug(t, "own-export-1", "our own export is taken as a reply")
	n := theirDraft(t)
	n.suggest("editor", text.Patch{Insert: "At our floor of 80, "})
	saved := withChangesRenumbered(t, n.edition(Outgoing))
	n.decideAll(review.Rejected)
	n.send()
	refusal := n.refusalOf(saved)
	if refusal == nil {
		t.Fatal("our own export is taken as a reply")
	}
	n.want("its refusal", refusal, error(errOwnCopy))
}
