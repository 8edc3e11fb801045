package conformance

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// Promise 8: "Where two authors' edits meet in the same words, and neither had seen the other's, the place is listed as a conflict."
func TestEditsThatMeetAreListed(t *testing.T) {
	t.Run("an accepted suggestion", func(t *testing.T) {
		_, a, b := start(t, lab.Config{})
		base := createWithText(t, a, "The fee is 100 euros.")
		want(t, a, edits, proposalJSON("bot:1", base, "suggest", patchJSON(11, 3, "250")), "202")
		want(t, b, edits, edit("ann:1", base, 0, patchJSON(14, 0, "0")), "200") // She means 1000.
		want(t, b, "GET /v1/docs/d?fresh=true", "", "200")
		time.Sleep(time.Second)
		got := ask(t, a, "POST /v1/docs/d/suggestions/bot:1/accept", "")
		if text := textAt(t, a); got.status == 200 && len(listAt(t, a, "conflicts").Conflicts) == 0 {
			t.Errorf("the agent wrote 250 and ann 1000, on one base. The text is %q, and no conflict is listed", text)
		}
	})
	t.Run("an insert whose neighbours its author deleted", func(t *testing.T) {
		_, a, _ := start(t, lab.Config{Delays: &lab.Delays{}})
		base := createWithText(t, a, "Pay within [] days.")
		cleared := want(t, a, edits, edit("ann:1", base, 0, patchJSON(11, 2, "")), "200").Version
		want(t, a, edits, edit("ann:2", base, 0, patchJSON(12, 0, "45")), "200")
		want(t, a, edits, edit("bob:1", cleared, 0, patchJSON(11, 0, "60")), "200")
		if text := textAt(t, a); len(listAt(t, a, "conflicts").Conflicts) == 0 {
			t.Errorf("ann wrote 45 and bob 60 at one place, and neither saw the other's. The text is %q, and no conflict is listed", text)
		}
	})
}

// Left to chance, each of the twelve would be right half of the time.
func TestAnAcceptedSuggestionFollowsWhatWasTypedJustBeforeIt(t *testing.T) {
	_, a, _ := start(t, lab.Config{Delays: &lab.Delays{}})
	const count = 12
	version := createWithText(t, a, strings.Repeat("pay 30, ", count))
	for i := range count {
		id, at := fmt.Sprint("ann:", 2*i), i*len("pay $45, ")+len("pay ")
		suggestion := proposalJSON(id, version, "suggest", patchJSON(at, 2, "45"))
		version = want(t, a, edits, suggestion, "202").Version
		typed := want(t, a, edits, edit(fmt.Sprint("ann:", 2*i+1), version, 0, patchJSON(at, 0, "$")), "200").Version
		version = want(t, a, "POST /v1/docs/d/suggestions/"+id+"/accept", "", "200").Version

		want(t, a, edits, suggestion, "200")
		caughtUp := want(t, a, "POST /v1/docs/d/catch-up", fmt.Sprintf(`{"since":%q,"after":%q,"own":[%s]}`, typed, version, suggestion), "200").body
		if !strings.Contains(caughtUp, fmt.Sprintf(`"own":[{"at":%d,"insert":"45"}]`, at+1)) {
			t.Errorf("its author's catch-up is %s", caughtUp)
		}
	}
	if text := textAt(t, a); text != strings.Repeat("pay $45, ", count) {
		t.Errorf("the text is %q", text)
	}
}

// An agent changes 80,000 words of a 1 MB text in one edit, and a person who has not seen that replaces the whole text.
func TestAConflictOfManyPatchesIsListedInTime(t *testing.T) {
	c, n, _ := start(t, lab.Config{Delays: &lab.Delays{}, Memory: 3 << 30, Env: []string{"GOMAXPROCS=4"}})
	other := plainDoc(t, n, strings.Repeat("Another contract. ", 20_000))
	var text strings.Builder
	var patches []object
	for i := range 80_000 {
		patches = append(patches, object{"at": text.Len(), "delete": 7, "insert": "x"})
		fmt.Fprintf(&text, "w%06d and ", i)
	}
	d := plainDoc(t, n, text.String())
	base := d.version()
	d.post("agent", "/edits", object{"base": base, "patches": patches}, "200")
	d.post("ann", "/edits", object{"base": base, "patches": []object{{"at": 0, "delete": text.Len()}}}, "200")

	if status, _, took := timedRequest(n, "GET "+d.path+"/conflicts", "", 15*time.Second); took > 5*time.Second {
		t.Errorf("the list of conflicts: status %d after %v", status, took)
	}
	// That client has hung up, and the node has nothing else to do.
	if status, body, took := timedRequest(n, "GET "+other.path, "", 15*time.Second); status != 200 {
		t.Errorf("a read of another document: status %d after %v: %.200s", status, took, body)
	}
	c.Nodes.Kill()
}

// "After a 4xx, this request was neither applied nor charged, and its ID is still free."
func TestASettlementThatLosesLeavesItsIDFree(t *testing.T) {
	_, a, b := start(t, lab.Config{Delays: &lab.Delays{}})
	base := createWithText(t, a, "Pay within 30 days.")
	want(t, a, edits, edit("ann:1", base, 0, patchJSON(11, 2, "45")), "200")
	want(t, b, edits, edit("bob:1", base, 0, patchJSON(11, 2, "60")), "200")
	listed := listAt(t, a, "conflicts")
	settle := "POST /v1/docs/d/conflicts/" + listed.Conflicts[0].ID + "/settle"
	settled := want(t, a, settle, fmt.Sprintf(`{"id":"ann:2","base":%q,"text":"45"}`, listed.Version), "200")
	want(t, b, settle, fmt.Sprintf(`{"id":"bob:2","base":%q,"text":"60"}`, listed.Version), "409 already_decided")
	want(t, b, edits, edit("bob:2", settled.Version, 0, patchJSON(0, 0, "Note: ")), "200")
}

// Kestrel Bay decides, and is paused. So the request is committed and still undecided when all restart, as it can be in a backup.
func TestASettlementThatLapsedInARestartCanBeSentAgain(t *testing.T) {
	t.Parallel()
	c, v, k, _ := startFallible(t, lab.Config{})
	base := createWithText(t, v, "Pay within 30 days.")
	want(t, v, edits, edit("ann:1", base, 0, patchJSON(11, 2, "45")), "200")
	want(t, k, edits, edit("bob:1", base, 0, patchJSON(11, 2, "60")), "200")
	textAt(t, v)
	listed := listAt(t, v, "conflicts")
	settle, body := "POST /v1/docs/d/conflicts/"+listed.Conflicts[0].ID+"/settle", fmt.Sprintf(`{"id":"ann:2","base":%q,"text":"50"}`, listed.Version)
	k.Pause()
	go tryAsk(v, settle, body)
	restartAllAfter(t, c, 500*time.Millisecond)
	time.Sleep(time.Second)
	t.Logf("after the restart the text is %q", textAt(t, k))
	if got := retryFor(v, settle, body, 20*time.Second); got.status != 200 || textAt(t, v) != "Pay within 50 days." {
		t.Errorf("the retry gets %d %s, and the text is %q", got.status, got.body, textAt(t, v))
	}
}

func TestASettlementThatWinsTakesItsID(t *testing.T) {
	_, a, b := start(t, lab.Config{Delays: &lab.Delays{}})
	base := createWithText(t, a, "Pay within 30 days.")
	want(t, a, edits, edit("ann:1", base, 0, patchJSON(11, 2, "45")), "200")
	want(t, b, edits, edit("bob:1", base, 0, patchJSON(11, 2, "60")), "200")
	listed := listAt(t, a, "conflicts")
	settle := func(n *lab.Node, id, text, outcome string) answer {
		return want(t, n, "POST /v1/docs/d/conflicts/"+listed.Conflicts[0].ID+"/settle", fmt.Sprintf(`{"id":%q,"base":%q,"text":%q}`, id, listed.Version, text), outcome)
	}
	settle(a, "ann:1", "50", "409 id_reused")
	first, again := settle(a, "ann:2", "50", "200"), settle(b, "ann:2", "50", "200")
	settle(b, "ann:2", "55", "409 id_reused")
	want(t, b, edits, edit("ann:2", again.Version, 0, insertX), "409 id_reused")
	if text, last := textAt(t, b), listAt(t, b, "history").Entries[0]; first.Duplicate || !again.Duplicate || text != "Pay within 50 days." || last.ID != "ann:2" {
		t.Errorf("the answers are %s and %s, the text is %q, and the last change %+v", first.body, again.body, text, last)
	}
}

// "Conflicts that touch are one, which answers to the IDs of all."
func TestAJoinedConflictAnswersToTheIDsOfItsParts(t *testing.T) {
	const parts = 40
	_, a, _ := start(t, lab.Config{Delays: &lab.Delays{}})
	clause := differentWords(parts)
	base := createWithText(t, a, clause)
	for i := range parts {
		for _, author := range []string{"ann", "bob"} {
			want(t, a, edits, edit(fmt.Sprintf("%s:%d", author, i+1), base, 0, patchJSON(8*i+2, 3, author)), "200")
		}
	}
	apart := listAt(t, a, "conflicts").Conflicts
	want(t, a, edits, edit("cat:1", base, 0, patchJSON(0, len(clause), "gone")), "200")
	joined := listAt(t, a, "conflicts")
	if len(apart) != parts || len(joined.Conflicts) != 1 {
		t.Fatalf("there were %d conflicts, and then %d", len(apart), len(joined.Conflicts))
	}
	want(t, a, "POST /v1/docs/d/conflicts/"+apart[parts/2].ID+"/settle", fmt.Sprintf(`{"id":"p:1","base":%q,"text":"agreed"}`, joined.Version), "200")
}

// A settlement is an edit, and a conflict is listed "until a person settles it".
func TestALargeConflictCanBeSettled(t *testing.T) {
	_, a, b := start(t, lab.Config{Delays: &lab.Delays{}})
	contract := differentWords(375_000) // 3 MB
	base := create(t, a, "d")
	want(t, a, edits, edit("ann:1", base, 0, patchJSON(0, 0, contract)), "200")
	want(t, b, edits, edit("bob:1", base, 0, patchJSON(0, 0, contract)), "200")
	listed := listAt(t, a, "conflicts")
	for i, text := range []string{contract, ""} {
		got := ask(t, a, "POST /v1/docs/d/conflicts/"+listed.Conflicts[0].ID+"/settle", fmt.Sprintf(`{"id":"p:%d","base":%q,"text":%q}`, i+1, listed.Version, text))
		if got.status == 200 {
			return
		}
		t.Errorf("two people pasted the contract at once. Settling that with %d characters gets %d %s", len(text), got.status, got.body)
	}
}

// One agent sends the contract back whole, while one person types one letter.
func TestAConflictOverTheWholeContractCanBeSettled(t *testing.T) {
	old := strings.Repeat("The Buyer shall pay the price.", 100_000)
	rewritten := strings.ReplaceAll(old, "Buyer", "Payer")
	d := plainDoc(t, nearCluster(t).Nodes[0], old)
	base := d.version()
	d.post("agent", "/edits", object{"base": base, "patches": []object{{"at": 0, "delete": len(old), "insert": rewritten}}}, "200")
	d.post("ann", "/edits", object{"base": base, "patches": []object{{"at": 100, "insert": "x"}}}, "200")
	conflict := d.list("conflicts")[0]
	d.post("ann", "/conflicts/"+conflict.ID+"/settle", object{"text": rewritten}, "200")
}

func TestATrackedChangeConflictsWithWordsThatItsAuthorNeverSaw(t *testing.T) {
	file := wordFileOf(wordParagraph(wordRun("The fee is "), wordDeletion(1, "100"), wordInsertion(1, "250"), wordRun(" euros.")), "")
	d := importedDoc(t, nearCluster(t).Nodes[0], file)
	d.post("bob", "/edits", object{"patches": []object{{"at": 14, "insert": "0"}}}, "200")
	if state := d.list("suggestions")[0].State; state != "pending" || !strings.Contains(d.export(false)["word/document.xml"], "250") {
		t.Errorf("it is %s, or the export lacks it", state)
	}
	if a := d.decide("word-change:1", "accept"); a.outcome() != "200" || d.rivalsOf("word-change:1") != "bob" {
		t.Fatalf("accepting it gets %s, and the conflicts are %s", a.outcome(), d.get("/conflicts").body)
	}
	d.post("cat", "/conflicts/"+d.list("conflicts")[0].ID+"/settle", object{"text": "300"}, "200")
	if text, left := d.text(), d.list("conflicts"); text != "The fee is 300 euros.\n" || len(left) > 0 {
		t.Errorf("once that is settled, the text is %q, with the conflicts %v", text, left)
	}
}

// Each of these changes touches another, which is no rival. Words that somebody has typed beside it are.
func TestATrackedChangeThatTouchesAnotherConflictsOnlyWithUnseenWords(t *testing.T) {
	n := nearCluster(t).Nodes[0]
	file := wordFileOf(wordParagraph(wordRun("The fee is "), wordDeletion(1, "$"), wordInsertion(1, "€"),
		wordDeletion(2, "100"), wordInsertion(2, "250"), wordDeletion(3, "k"), wordRun(" a day.")), "")
	for _, c := range []struct {
		typedAt int
		order   string
		met     string
		text    string
	}{
		{0, "123", "", "0The fee is €250 a day.\n"},
		{0, "321", "", "0The fee is €250 a day.\n"},
		{0, "132", "", "0The fee is €250 a day.\n"},
		{11, "321", "1", "The fee is 0€250 a day.\n"},
		{12, "123", "12", "The fee is €0250 a day.\n"},
		{15, "123", "23", "The fee is €2500 a day.\n"},
		{16, "123", "3", "The fee is €2500 a day.\n"},
		{16, "213", "3", "The fee is €2500 a day.\n"},
	} {
		d, met := importedDoc(t, n, file), ""
		d.post("bob", "/edits", object{"patches": []object{{"at": c.typedAt, "insert": "0"}}}, "200")
		for _, number := range c.order {
			d.decide("word-change:"+string(number), "accept")
		}
		for _, number := range "123" {
			if d.rivalsOf("word-change:"+string(number)) != "" {
				met += string(number)
			}
		}
		if text := d.text(); met != c.met || text != c.text {
			t.Errorf("%+v: %q are in conflict, and the text is %q", c, met, text)
		}
	}
}

// All between two tracked changes is deleted, so the insertion has lost a neighbour.
func TestATrackedInsertionDoesNotTakeAnotherGroupForItsNeighbour(t *testing.T) {
	file := wordFileOf(wordParagraph(wordRun("Pay "), wordInsertion(1, "15"), wordRun(" or "), wordInsertion(2, "30"), wordRun(" days.")), "")
	d := importedDoc(t, nearCluster(t).Nodes[0], file)
	d.decide("word-change:1", "accept")
	d.replace("bob", " or ", "")
	if a := d.decide("word-change:2", "accept"); a.outcome() != "409 outdated" {
		t.Errorf("accepting it gets %s, and the text is %q", a.outcome(), d.text())
	}
}

// The planted build records suggestions as format 8 did, without margins or lookouts.
func TestASuggestionOfFormat8ConflictsWithUnseenWords(t *testing.T) {
	build := labtest.Plant(t, "core/review/suggestion.go", "s.hasBase() && s.Mode == Suggest || s.Group != nil, s.lookoutPins()", "false, []text.Pin{}")
	_, n, _ := start(t, lab.Config{Binary: build(t), Delays: &lab.Delays{}})
	file := wordFileOf(wordParagraph(wordRun("The fee is "), wordDeletion(1, "100"), wordInsertion(1, "250"), wordRun(" euros.")), "")
	for _, c := range []struct {
		patch  object
		rivals string
	}{
		{object{"at": 14, "insert": "0"}, "bob"},
		{object{"at": 11, "insert": "1"}, "bob"},
		{object{"at": 14, "delete": 1}, "bob"},
		{object{"at": 8, "delete": 3, "insert": "was "}, "bob"},
		{object{"at": 15, "delete": 5}, ""},
		{object{"at": 15, "insert": "new "}, ""},
		{object{"at": 8, "delete": 2, "insert": "was"}, ""},
	} {
		d := importedDoc(t, n, file)
		d.post("bob", "/edits", object{"patches": []object{c.patch}}, "200")
		if a := d.decide("word-change:1", "accept"); a.outcome() != "200" || d.rivalsOf("word-change:1") != c.rivals {
			t.Errorf("after %v accepting it gets %s, and the conflicts are %s", c.patch, a.outcome(), d.get("/conflicts").body)
		}
	}
}

func TestAuthorsWhoseNamesShareAChecksumConflict(t *testing.T) {
	random, table, seen := rand.New(rand.NewPCG(1, 1)), crc32.MakeTable(crc32.Castagnoli), map[uint32]string{}
	var first, second string
	for first == "" || first == second {
		second = fmt.Sprintf("agent-%x", random.Uint64())
		sum := crc32.Checksum([]byte(second), table)
		first, seen[sum] = seen[sum], second
	}
	d := plainDoc(t, nearCluster(t).Nodes[0], "within 30 days")
	base := d.version()
	d.post(first, "/edits", object{"base": base, "patches": []object{{"at": 7, "delete": 2, "insert": "60"}}}, "200")
	d.post(second, "/edits", object{"base": base, "patches": []object{{"at": 7, "delete": 2, "insert": "45"}}}, "200")
	if len(d.list("conflicts")) == 0 {
		t.Errorf("%s and %s have made %q, and no conflict is listed", first, second, d.text())
	}
}

func TestARivalsTextHasAllOfALongInsert(t *testing.T) {
	_, a, b := start(t, lab.Config{Delays: &lab.Delays{}})
	schedule := differentWords(12_000)
	base := createWithText(t, a, "Schedule: none.")
	want(t, a, edits, edit("ann:1", base, 0, patchJSON(10, 4, schedule)), "200")
	want(t, b, edits, edit("bob:1", base, 0, patchJSON(10, 4, "nil")), "200")
	for _, rival := range listAt(t, a, "conflicts").Conflicts[0].Rivals {
		if rival.ID == "ann:1" && rival.Text != schedule {
			t.Errorf("ann inserted %d characters, and her rival's text has %d, so settling with it deletes the rest", len(schedule), len(rival.Text))
		}
	}
}

// "`original` has all the words that a rival deleted."
func TestAConflictsOriginalHasAllOfALongDeletion(t *testing.T) {
	_, a, b := start(t, lab.Config{Delays: &lab.Delays{}})
	schedule := differentWords(12_000)
	base := createWithText(t, a, schedule)
	want(t, a, edits, edit("ann:1", base, 0, patchJSON(0, len(schedule), "")), "200")
	want(t, b, edits, edit("bob:1", base, 0, patchJSON(8, 0, "not ")), "200")
	if original := listAt(t, a, "conflicts").Conflicts[0].Original; original != schedule {
		t.Errorf("ann deleted %d characters, and original has %d bytes", len(schedule), len(original))
	}
}
