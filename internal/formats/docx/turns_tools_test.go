package docx

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
)

// byLibreOffice has it accept or reject all of a file's changes, or else reword it, and save it.
const byLibreOffice = `
import subprocess, sys, time, uno
from com.sun.star.beans import PropertyValue
folder, action = sys.argv[1:3]
pipe = "pipe,name=" + folder.replace("/", "_")[-60:] + ";urp;"
office = subprocess.Popen(["soffice", "-env:UserInstallation=file://" + folder + "/profile", "--headless", "--accept=" + pipe])
local = uno.getComponentContext()
resolver = local.ServiceManager.createInstanceWithContext("com.sun.star.bridge.UnoUrlResolver", local)
for _ in range(600):
    try:
        remote = resolver.resolve("uno:" + pipe + "StarOffice.ComponentContext")
        break
    except Exception:
        time.sleep(0.1)
desktop = remote.ServiceManager.createInstanceWithContext("com.sun.star.frame.Desktop", remote)
try:
    doc = desktop.loadComponentFromURL("file://" + folder + "/turn.docx", "_blank", 0, (PropertyValue("Hidden", 0, True, 0),))
    if action.startswith(".uno:"):
        remote.ServiceManager.createInstanceWithContext("com.sun.star.frame.DispatchHelper", remote).executeDispatch(doc.CurrentController.Frame, action, "", 0, ())
    for tracks, old, new in zip((True, False), sys.argv[3::2], sys.argv[4::2]):
        doc.RecordChanges = tracks
        search = doc.createSearchDescriptor()
        search.SearchString = old
        doc.findFirst(search).String = new
    doc.storeToURL("file://" + folder + "/saved.docx", (PropertyValue("FilterName", 0, "MS Word 2007 XML", 0),))
finally:
    desktop.terminate()
    office.wait()
`

// savedByLibreOffice skips the test if it cannot open the file. It tracks the first of the replacements, and not the second.
func savedByLibreOffice(t *testing.T, file []byte, action string, oldAndNew ...string) []byte {
	j := judge{t, t.TempDir()}
	j.save("turn", file)
	if j.libreOffice(j.dir+"/turn.docx") == nil { // That also makes its profile, without which it can fail as it starts.
		t.Skip("LibreOffice cannot open this file")
	}
	if out, err := exec.Command("/usr/bin/python3", append([]string{"-c", byLibreOffice, j.dir, action}, oldAndNew...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return []byte(readFile(t, j.dir+"/saved.docx"))
}

func TestTurnsByOutsideTools(t *testing.T) {
	if !*tools {
		t.Skip(`run "make word"`)
	}
	eachFile(t, func(t *testing.T, file []byte) {
		n, r, j := &talks{opened: open(t, file), theirs: file}, rand.New(rand.NewPCG(1, 44)), judge{t, t.TempDir()}
		if n.report.Comments > 0 {
			t.Skip("LibreOffice without a screen crashes when it shows a comment")
		}
		n.decideAll(review.Accepted)
		n.theirs = n.export(false)
		byPandoc := func(file []byte, changes string) string {
			words, _ := j.pandoc(j.withoutSimpleFields(j.save("read", file)), changes)
			return squeezed(words)
		}
		wordsOf := func(file []byte) string {
			body, _, _ := strings.Cut(resolved(t, file, everyone), "§")
			// One file has a reference that is wrong on purpose, and LibreOffice corrects it whenever it decides a change.
			return squeezed(strings.NewReplacer("|", "", "‖", "", "the stale 9.9", "the stale 1.1").Replace(body))
		}
		for round := range 2 {
			ours := []string{fmt.Sprint("Alpha", round), fmt.Sprint("Beta", round)}
			for _, word := range ours {
				paragraphs := slices.DeleteFunc(slices.Clone(n.Open(0).Paragraphs()), func(p sheet.Paragraph) bool {
					return p.From == p.To || len(n.Open(0).Fields(p.From, p.To)) > 0
				})
				n.Patch(0, pick(r, paragraphs...).To, 0, " "+word+" and so on")
			}
			sent := n.send()
			n.wantSame("accepted by pandoc", byPandoc(sent, "accept"), byPandoc(n.export(false), "accept"))
			n.wantSame("rejected by pandoc", byPandoc(sent, "reject"), byPandoc(n.theirs, "accept"))
			n.wantSame("accepted by LibreOffice", numeral.ReplaceAllString(wordsOf(savedByLibreOffice(t, sent, ".uno:AcceptAllTrackedChanges")), ""),
				numeral.ReplaceAllString(wordsOf(savedByLibreOffice(t, n.export(false), "save")), ""))
			n.wantSame("rejected by LibreOffice", wordsOf(savedByLibreOffice(t, sent, ".uno:RejectAllTrackedChanges")), wordsOf(savedByLibreOffice(t, n.theirs, "save")))

			counts := n.receive(savedByLibreOffice(t, sent, "edit", ours[0], "Gamma", ours[1], "Delta"))
			if strings.HasSuffix(t.Name(), "/nasty") {
				n.settleWhatLibreOfficeMends(round)
			}
			listed := slices.DeleteFunc(n.changes(), func(change string) bool { return strings.Contains(change, "Changes the formatting") })
			slices.Sort(listed)
			n.want("their changes of words", listed, []string{"Counterparty: " + ours[1] + "→Delta", "Unknown Author: " + ours[0] + "→Gamma"})
			n.want("new comments", counts.Comments, 0)
			t.Logf("round %d: %d changes of formatting", round, counts.Suggestions-len(listed))
			n.decideAll(review.Accepted)
		}
	})
}

// settleWhatLibreOfficeMends is for the file that is odd on purpose. LibreOffice really changes three things in each round, and each must be listed.
// It corrects the stale number in the first. In the second it splits a paragraph, since we have written behind its page break.
func (n *talks) settleWhatLibreOfficeMends(round int) {
	for _, change := range []string{"the indent of “Not numbered.”", "the width of “inner”", []string{"Counterparty: 9.9→1.1", "Counterparty: →\n"}[round]} {
		i := slices.IndexFunc(n.changes(), func(listed string) bool { return strings.Contains(listed, change) })
		if i < 0 {
			n.Fatalf("%q is not listed", change)
		}
		s := n.at(0).Suggestions[i]
		n.decide(s.ID, map[bool]review.Act{true: review.Rejected, false: review.Accepted}[s.Outdated])
	}
}

func TestTheirInsertionInAMovedClauseByOutsideTools(t *testing.T) {
	if !*tools {
		t.Skip(`run "make word"`)
	}
	for _, theirs := range []string{"Fees are not due.\n", "Fees were due.\n", "Fees\nare due.\n"} {
		n := exchange(t, bodyFile(paragraphsOfLines("Fees are due.\n")+laterClauses), bodyFile(paragraphsOfLines(theirs)+laterClauses))
		n.moveClause("Fees are due.\n")
		listed, sent := n.changes(), n.sendLawfully()
		n.wantSame("accepted by LibreOffice", resolved(t, savedByLibreOffice(t, sent, ".uno:AcceptAllTrackedChanges"), nobody), resolved(t, sent, everyone))
		once := savedByLibreOffice(t, sent, ".uno:RejectAllTrackedChanges") // Of a deletion within an insertion, that rejects only the deletion.
		n.wantSame("rejected by LibreOffice", resolved(t, savedByLibreOffice(t, once, ".uno:RejectAllTrackedChanges"), everyone), resolved(t, n.theirs, everyone))
		n.receive(savedByLibreOffice(t, sent, "save"))
		n.want("the list once LibreOffice has saved it", n.changes(), listed)
	}
}
