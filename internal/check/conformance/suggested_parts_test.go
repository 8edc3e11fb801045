package conformance

import (
	"regexp"
	"strings"
	"sync"
	"testing"
)

func TestChangesInANoteAndAHeaderAreDecidedAtOnceAtThreeSites(t *testing.T) {
	c := nearCluster(t)
	inserted := func(minute int, words string) string {
		return "<w:ins" + trackedAt(minute) + ">" + wordRun(words) + "</w:ins>"
	}
	words := wordParagraph(wordRun("Is "), wordDeletion(1, "not "), inserted(2, "now "), inserted(3, "never "), wordRun("due"))
	body := wordParagraph(`<w:pPr><w:sectPr><w:headerReference r:id="h"/></w:sectPr></w:pPr>`, wordRun("Pay"), `<w:r><w:footnoteReference w:id="1"/></w:r>`)
	d := importedDoc(t, c.Nodes[0], wordFileOf(body, wordRelation("f", "footnotes", "footnotes.xml")+wordRelation("h", "header", "header1.xml"),
		"word/footnotes.xml", "<w:footnotes"+wordNamespaces+`><w:footnote w:id="1">`+words+"</w:footnote></w:footnotes>",
		"word/header1.xml", "<w:hdr"+wordNamespaces+">"+words+"</w:hdr>"))
	wantWords := func(when, wanted string) {
		t.Helper()
		for _, clean := range []bool{false, true} {
			parts := d.export(clean)
			if got := regexp.MustCompile(`<[^>]*>|\n`).ReplaceAllString(parts["word/footnotes.xml"]+parts["word/header1.xml"], ""); got != wanted+wanted {
				t.Errorf("%s, the export with clean=%v has %q", when, clean, got)
			}
		}
		if view := d.get("/structure?fresh=true").body; !strings.Contains(view, `"text":"`+wanted+`"`) || d.text() != "Pay\n" {
			t.Errorf("%s, the structure is %s", when, view)
		}
	}

	imported, listed := d.version(), d.suggestions()
	if len(listed) != 6 {
		t.Fatalf("they are listed as %s", toJSON(listed))
	}
	var all sync.WaitGroup
	for i, s := range listed {
		if at, isPart := map[string]int{"header": 0, "footnote": 3}[s.Part]; !isPart || s.Patches[0].At != at || s.In.Text != "Is not due" {
			t.Fatalf("one is listed as %s", toJSON(s))
		}
		verb := map[string]string{"not ": "accept", "now ": "accept", "never ": "reject"}[s.Patches[0].Old+s.Patches[0].New]
		all.Go(func() {
			if answer := d.at(c.Nodes[i%3]).decide(s.ID, verb); answer.status != 200 {
				t.Errorf("to %s %s gives %s", verb, s.ID, answer.body)
			}
		})
	}
	all.Wait()
	wantWords("once they are decided", "Is now due")
	decided := d.version()
	d.post("lee", "/revert", object{"author": "Ann", "since": "2020-01-01T00:00:00Z"}, "200")
	for _, s := range d.suggestions() {
		d.decide(s.ID, "accept")
	}
	wantWords("after a revert", "Is not due")
	d.post("lee", "/restore", object{"version": decided}, "200")
	wantWords("after a restore", "Is now due")
	d.post("lee", "/restore", object{"version": imported}, "200")
	wantWords("after a restore of the import", "Is not due")
}
