package conformance

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
)

// at is the same document, as a client of another node sees it.
func (d *remoteDoc) at(n *lab.Node) *remoteDoc { return &remoteDoc{d.t, n, d.path} }

// labelled gives each paragraph with its number.
func (d *remoteDoc) labelled() (lines []string) {
	var view struct {
		Paragraphs []struct {
			From, To int
			Label    string
		}
	}
	must(d.t, json.Unmarshal([]byte(d.get("/structure").body), &view))
	words := []rune(d.text())
	for _, p := range view.Paragraphs {
		if p.From < p.To {
			lines = append(lines, strings.TrimSpace(p.Label+" "+string(words[p.From:p.To])))
		}
	}
	return lines
}

func (d *remoteDoc) suggestions() []client.Suggestion {
	var page struct{ Suggestions []client.Suggestion }
	must(d.t, json.Unmarshal([]byte(d.get("/suggestions").body), &page))
	return page.Suggestions
}

// commented gives the words that each comment is on.
func (d *remoteDoc) commented() string {
	words, all := []rune(d.text()), ""
	for _, c := range d.list("comments") {
		all += "[" + string(words[c.From:c.To]) + "]"
	}
	return all
}

func (d *remoteDoc) slice(from, to int) json.RawMessage {
	var answer struct{ Slice json.RawMessage }
	must(d.t, json.Unmarshal([]byte(d.get(fmt.Sprintf("/slice?from=%d&to=%d", from, to)).body), &answer))
	return answer.Slice
}

func (d *remoteDoc) acceptAll() {
	d.t.Helper()
	for _, s := range d.list("suggestions") {
		if a := d.decide(s.ID, "accept"); a.status != 200 {
			d.t.Fatalf("accepting %s: %s", s.ID, a.body)
		}
	}
}

func numberedClauses() string {
	const numbering = `<w:abstractNum w:abstractNumId="0"><w:lvl w:ilvl="0"><w:start w:val="1"/><w:numFmt w:val="decimal"/><w:lvlText w:val="%1."/></w:lvl></w:abstractNum>` +
		`<w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>`
	heading := func(words string) string {
		return wordParagraph(`<w:pPr><w:numPr><w:ilvl w:val="0"/><w:numId w:val="1"/></w:numPr></w:pPr><w:r><w:rPr><w:b/></w:rPr><w:t>`, words, "</w:t></w:r>")
	}
	body := heading("Fees") + wordParagraph(wordRun("Fees are due.")) + heading("Liability") + wordParagraph(wordRun("It is capped."))
	return wordFileOf(body, wordRelation("rId2", "numbering", "numbering.xml"), "word/numbering.xml", "<w:numbering"+wordNamespaces+">"+numbering+"</w:numbering>")
}

func TestAnAgentProposesANumberedClauseWithAHeadingAndABody(t *testing.T) {
	c, a, b := start(t, lab.Config{Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}})
	agent, err := client.New(client.Config{URLs: []string{a.URL}})
	must(t, err)
	for _, mode := range []client.Mode{client.Suggest, client.IfUnchanged} {
		d := importedDoc(t, a, numberedClauses())
		before, addition := d.text(), client.Addition{
			ID: "agent:1", Base: d.version(), At: len("Fees\nFees are due.\n"), Mode: mode,
			Paragraphs: []client.NewParagraph{{Text: "Audit", Like: 0}, {Text: "Books are open.", Like: len("Fees\n")}},
		}
		add := func() client.State {
			ack, err := agent.AddParagraphs(t.Context(), strings.TrimPrefix(d.path, "/v1/docs/"), addition)
			must(t, err)
			return ack.State
		}
		if state := add(); mode == client.Suggest {
			for _, n := range c.Nodes { // One of them passes the list on from its neighbour.
				listed := d.at(n).suggestions()
				if slice := listed[0].Patches[0].Slice; state != client.StatePending || d.text() != before || slice == nil || slice.Runs[0].Look["bold"] != "true" || len(slice.Paragraphs) != 2 {
					t.Fatalf("it is %s, and listed as %s", state, toJSON(listed))
				}
			}
			if part := d.export(false)[mainPart]; !strings.Contains(part, "<w:ins ") || strings.Count(part, "<w:numPr>") != 3 {
				t.Errorf("it is exported as %s", part)
			}
			d.replace("ann", "Fees are", "All fees are")
			d.at(b).acceptAll()
			d.replace("ann", "All fees are", "Fees are")
		}
		wanted := []string{"1. Fees", "Fees are due.", "2. Audit", "Books are open.", "3. Liability", "It is capped."}
		if got := d.at(b).labelled(); !slices.Equal(got, wanted) || add() != client.StateApplied {
			t.Errorf("in the mode %s, the paragraphs are %q, and a retry is %s", mode, got, add())
		}
	}
}

func TestFormattingCanBeSuggestedInPlainText(t *testing.T) {
	_, a, b := start(t, lab.Config{Delays: &lab.Delays{}})
	d := plainDoc(t, a, "Fees\nPay in 30 days.\n")
	suggest := func(outcome string, operations ...object) {
		d.post("bot", "/structure", object{"mode": "suggest", "operations": operations}, outcome)
	}
	suggest("202", object{"op": "format", "from": 12, "to": 14, "set": object{"bold": true}}, object{"op": "paragraph", "from": 0, "to": 0, "set": object{"align": "center"}})
	suggest("202", object{"op": "format", "from": 15, "to": 19, "set": object{"italic": true}})
	suggest("400 bad_request", object{"op": "format", "from": 0, "to": 4, "clear": true})
	d.replace("ann", "days", "weeks")
	d.post("ann", "/edits", object{"patches": []object{{"at": 0, "insert": "1. "}}}, "200")

	listed := d.at(b).suggestions()
	const formats = `[{"from":15,"to":17,"look":{"bold":"true"}},{"from":7,"to":8,"paragraph":{"align":"center"}}]`
	if len(listed) != 2 || toJSON(listed[0].Formats) != formats || listed[1].State != client.StateOutdated || strings.Contains(d.get("/structure").body, "bold") {
		t.Fatalf("they are listed as %s", toJSON(listed))
	}
	if first, second := d.at(b).decide(listed[0].ID, "accept"), d.decide(listed[1].ID, "accept"); first.status != 200 || second.outcome() != "409 outdated" {
		t.Fatalf("accepting them gives %s and %s", first.body, second.body)
	}
	if bold, heading := string(d.slice(15, 17)), string(d.slice(0, 8)); !strings.Contains(bold, `"length":2,"look":{"bold":"true"}`) || !strings.Contains(heading, `"align":"center"`) {
		t.Errorf("the slices are %s and %s", bold, heading)
	}
}

func TestADeletionWithinAnInsertionIsDecidedOnceWhateverRaces(t *testing.T) {
	c := nearCluster(t)
	deletion := strings.Replace(wordDeletion(2, "not "), "Ann", "Bob", 1)
	body := wordParagraph(wordRun("It is "), "<w:ins"+trackedAt(1)+">"+wordRun("surely ")+deletion+wordRun("yet ")+"</w:ins>", wordRun("due."))
	for verbs, wanted := range map[[2]string]string{
		{"accept", "accept"}: "It is surely yet due.\n",
		{"accept", "reject"}: "It is surely not yet due.\n",
		{"reject", "accept"}: "It is due.\n",
		{"reject", "reject"}: "It is due.\n",
	} {
		for round := range 6 {
			d := importedDoc(t, c.Nodes[0], wordFileOf(body, ""))
			listed := d.suggestions()
			if len(listed) != 2 || toJSON(listed[1].On) != toJSON(client.Beneath{ID: listed[0].ID, At: 7, Old: "not "}) {
				t.Fatalf("they are listed as %s", toJSON(listed))
			}
			var all sync.WaitGroup
			var outcomes [2]string
			for _, i := range []int{round % 2, 1 - round%2} {
				if all.Go(func() { outcomes[i] = d.at(c.Nodes[(round+i)%3]).decide(listed[i].ID, verbs[i]).outcome() }); round < 2 {
					all.Wait()
				}
			}
			all.Wait()
			mayBeTooLate := verbs == [2]string{"reject", "accept"} && outcomes[1] == "409 already_decided"
			if d.text() != wanted || outcomes[0] != "200" || outcomes[1] != "200" && !mayBeTooLate || len(d.suggestions()) > 0 {
				t.Errorf("%v in round %d gives %q, and the text %q", verbs, round, outcomes, d.text())
			}
		}
	}
}

func TestACommentComesBackWithItsWords(t *testing.T) {
	_, a, b := start(t, lab.Config{Delays: &lab.Delays{}})
	const words, clause = "Top\nFees are due.\nEnd\n", 4
	deletion := []object{{"at": clause, "delete": 14}}
	word := wordFileOf(wordParagraph(wordRun("Top"))+wordParagraph(wordRun("Fees are due."))+wordParagraph(wordRun("End")), "")
	for way, bringBack := range map[string]func(d *remoteDoc, slice json.RawMessage, before string){
		"an undo": func(d *remoteDoc, slice json.RawMessage, _ string) {
			d.post("rogue", "/structure", object{"undo": true, "patches": []object{{"at": clause, "slice": slice}}}, "200")
		},
		"a paste": func(d *remoteDoc, slice json.RawMessage, _ string) {
			d.post("rogue", "/structure", object{"patches": []object{{"at": 0, "slice": slice}}}, "200")
		},
		"a restore": func(d *remoteDoc, _ json.RawMessage, before string) {
			d.post("ann", "/restore", object{"version": before}, "200")
		},
		"a revert": func(d *remoteDoc, _ json.RawMessage, _ string) {
			d.post("ann", "/revert", object{"author": "rogue", "since": "2020-01-01T00:00:00Z"}, "200")
			d.acceptAll()
		},
	} {
		for _, d := range []*remoteDoc{plainDoc(t, a, words), importedDoc(t, a, word)} {
			uncommented := d.version()
			d.post("ann", "/comments", object{"from": 9, "to": 16, "text": "When?"}, "200")
			d.replace("ann", "Top", "Tip")
			d.post("ann", "/restore", object{"version": uncommented}, "200")
			if got := d.commented(); got != "[are due]" {
				t.Fatalf("after restoring a version from before it, the comment is on %s", got)
			}
			slice, before := d.slice(clause, clause+14), d.version()
			if d.post("rogue", "/edits", object{"patches": deletion}, "200"); d.at(b).commented() != "[]" {
				t.Errorf("its words are gone, and the comment is on %s", d.commented())
			}
			if bringBack(d.at(b), slice, before); d.commented() != "[are due]" {
				t.Errorf("after %s, the comment is on %s of %q", way, d.commented(), d.text())
			}
		}
	}
}

func TestACommentLeavesPlainTextPlainAndIsNoChangeInItsHistory(t *testing.T) {
	d := plainDoc(t, nearCluster(t).Nodes[0], "Fees are due.\n")
	for range 40 { // More than can be keys of one look.
		d.post("ann", "/comments", object{"from": 0, "to": 4, "text": "Which?"}, "200")
	}
	var history struct{ Entries []item }
	must(t, json.Unmarshal([]byte(d.get("/history").body), &history))
	if view := d.get("/structure").body; len(history.Entries) != 1 || !strings.Contains(view, `"structured":false`) || d.commented() != strings.Repeat("[Fees]", 40) {
		t.Errorf("the history is %+v, the comments are on %s, and the structure is %s", history, d.commented(), view)
	}
	d.post("ann", "/structure", object{"operations": []object{{"op": "format", "from": 5, "to": 13, "set": object{"bold": true}}}}, "200")
	if d.post("ann", "/edits", object{"patches": []object{{"at": 8, "insert": " now"}}}, "200"); !strings.Contains(string(d.slice(9, 12)), "bold") {
		t.Errorf("words typed among bold ones are %s", d.slice(9, 12))
	}
}

func TestTheListOfSuggestionsQuotesNoHiddenWords(t *testing.T) {
	hidden := `<w:r><w:rPr><w:vanish/></w:rPr><w:t>Secret</w:t></w:r>`
	body := wordParagraph(wordRun("It is "), "<w:ins"+trackedAt(1)+">"+wordRun("not")+hidden+wordRun(" yet ")+"</w:ins>", wordRun("due."))
	if list := importedDoc(t, nearCluster(t).Nodes[0], wordFileOf(body, "")).get("/suggestions").body; strings.Contains(list, "Secret") || !strings.Contains(list, `"kind":"hidden"`) {
		t.Errorf("the list is %s", list)
	}
}
