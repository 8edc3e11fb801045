//go:build long

package conformance

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const revertRogue = `{"id":"ann:1","author":"rogue","since":"2020-01-01T00:00:00Z"}`

func TestARevertWhoseIDWasGivenUpMakesItsSuggestionsOnce(t *testing.T) {
	d := giveUpIDs(t, func(*remoteDoc) {}, func(d *remoteDoc) { want(t, d.node, "POST "+d.path+"/revert", revertRogue, "200") })
	want(t, d.node, "POST "+d.path+"/revert", revertRogue, "200")
	if listed := d.list("suggestions"); len(listed) != 1 {
		t.Errorf("after the retry there are %d suggestions", len(listed))
	}
}

func TestAnEmptyRevertWhoseIDWasGivenUpIsNotCarriedOutAnew(t *testing.T) {
	revert := strings.Replace(revertRogue, "rogue", "later", 1)
	d := giveUpIDs(t, func(*remoteDoc) {}, func(d *remoteDoc) {
		want(t, d.node, "POST "+d.path+"/revert", revert, "200")
		d.replace("later", "due", "owed")
	})
	a := retryFor(d.node, "POST "+d.path+"/revert", revert, 5*time.Second)
	if a.status != 200 || !strings.Contains(a.body, `"duplicate":true`) || len(d.list("suggestions")) > 0 {
		t.Errorf("the retry got %d %s", a.status, a.body)
	}
}

// bury writes so much in a document that its text is copied without the history before.
func bury(d *remoteDoc) {
	patches := slices.Repeat([]object{{"at": 0, "insert": "x"}}, 1000)
	for range 80 {
		d.post("scribe", "/edits", object{"patches": patches}, "200")
	}
}

func TestAnEmptyRevertThatTheHistoryLacksTooIsNotCarriedOutAnew(t *testing.T) {
	revert := strings.Replace(revertRogue, "rogue", "later", 1)
	d := giveUpIDsAndHistory(t, func(*remoteDoc) {}, func(d *remoteDoc) {
		want(t, d.node, "POST "+d.path+"/revert", revert, "200")
	})
	d.replace("other", "The", "This")
	time.Sleep(time.Second)
	since := time.Now()
	time.Sleep(time.Second)
	d.replace("later", "due", "owed")
	a := retryFor(d.node, "POST "+d.path+"/revert", revert, 5*time.Second)
	if a.status != 410 && !strings.Contains(a.body, `"duplicate":true`) || len(d.list("suggestions")) > 0 {
		t.Errorf("the retry got %d %s", a.status, a.body)
	}
	want(t, d.node, "POST "+d.path+"/revert", toJSON(object{"id": "ann:2", "base": d.version(), "author": "later", "since": since}), "200")
	want(t, d.node, "POST "+d.path+"/suggestions/ann:2~1/accept", "", "200")
}

func TestBugARepeatedDecisionThatTheHistoryLacksTooIsRefused(t *testing.T) {
	known.Bug(t, "override-new-1", "the repeat got 410")
	d := giveUpIDsAndHistory(t, func(d *remoteDoc) {
		want(t, d.node, "POST "+d.path+"/revert", revertRogue, "200")
	}, func(d *remoteDoc) {
		want(t, d.node, "POST "+d.path+"/suggestions/ann:1~1/reject", "", "200")
	})
	if a := retryFor(d.node, "POST "+d.path+"/suggestions/ann:1~1/reject", "", 5*time.Second); a.status != 200 {
		t.Errorf("the repeat got %d %s", a.status, a.body)
	}
}

func TestAnEmptyRevertSinceAFutureTimeIsNotCarriedOutAnew(t *testing.T) {
	revert := toJSON(object{"id": "ann:1", "author": "rogue", "since": time.Now().Add(48 * time.Hour)})
	d := giveUpIDs(t, func(*remoteDoc) {}, func(d *remoteDoc) {
		want(t, d.node, "POST "+d.path+"/revert", revert, "200")
		d.replace("other", "due", "owed")
	})
	if a := retryFor(d.node, "POST "+d.path+"/revert", revert, 5*time.Second); !strings.Contains(a.body, `"duplicate":true`) {
		t.Errorf("the retry got %d %s", a.status, a.body)
	}
}

func TestAnEmptyRevertWithoutABaseThatTheHistoryLacksIsNotCarriedOutAnew(t *testing.T) {
	retryABuriedRevert(t, false)
}

func TestAnEmptyRevertWithABaseThatTheHistoryLacksIsNotCarriedOutAnew(t *testing.T) {
	retryABuriedRevert(t, true)
}

func retryABuriedRevert(t *testing.T, withBase bool) {
	var revert string
	d := giveUpIDsAndHistory(t, func(*remoteDoc) {}, func(d *remoteDoc) {
		fields := object{"id": "ann:1", "author": "rogue", "since": time.Now().Add(48 * time.Hour)}
		if withBase {
			fields["base"] = d.version()
		}
		revert = toJSON(fields)
		want(t, d.node, "POST "+d.path+"/revert", revert, "200")
		d.replace("other", "due", "owed")
	})
	d.replace("other", "The", "This")
	if a := retryFor(d.node, "POST "+d.path+"/revert", revert, 5*time.Second); a.status != 410 && !strings.Contains(a.body, `"duplicate":true`) {
		t.Errorf("the retry got %d %s", a.status, a.body)
	}
}

func TestRetriesWhoseIDsWereGivenUpGetTheirFirstAnswers(t *testing.T) {
	const reply = `{"id":"bob:2","reply_to":"bob:1","text":"Agreed."}`
	var suggestions [2]string
	var edit, suggestion, comment string
	d := giveUpIDs(t, func(d *remoteDoc) {
		base := d.version()
		want(t, d.node, "POST "+d.path+"/comments", fmt.Sprintf(`{"id":"bob:1","base":%q,"from":0,"to":3,"text":"Which?"}`, base), "200")
		for i := range suggestions {
			suggestions[i] = fmt.Sprintf(`{"id":"cat:%d","base":%q,"mode":"suggest","patches":[{"at":%d,"delete":1,"insert":"X"}]}`, i, base, 13*i)
			want(t, d.node, "POST "+d.path+"/edits", suggestions[i], "202")
		}
	}, func(d *remoteDoc) {
		base := d.version()
		edit = fmt.Sprintf(`{"id":"dan:1","base":%q,"tokens":10,"patches":[{"at":16,"insert":" Now."}]}`, base)
		suggestion = fmt.Sprintf(`{"id":"dan:2","base":%q,"mode":"suggest","patches":[{"at":10,"delete":1,"insert":"t"}]}`, base)
		comment = fmt.Sprintf(`{"id":"dan:3","base":%q,"from":0,"to":3,"text":"Why?"}`, base)
		want(t, d.node, "POST "+d.path+"/edits", edit, "200")
		want(t, d.node, "POST "+d.path+"/edits", suggestion, "202")
		want(t, d.node, "POST "+d.path+"/suggestions/dan:2/reject", "", "200")
		want(t, d.node, "POST "+d.path+"/comments", comment, "200")
		want(t, d.node, "POST "+d.path+"/comments", reply, "200")
		want(t, d.node, "POST "+d.path+"/suggestions/cat:0/accept", "", "200")
		want(t, d.node, "POST "+d.path+"/revert", revertRogue, "200")
		want(t, d.node, "POST "+d.path+"/suggestions/ann:1~1/reject", "", "200")
	})
	text := d.text()
	for _, retry := range []struct {
		path, body string
		status     int
		says       string
	}{
		{"/suggestions/cat:0/accept", "", 200, `"state":"accepted"`},
		{"/suggestions/cat:0/reject", "", 409, "already_decided"},
		{"/suggestions/ann:1~1/reject", "", 200, `"state":"rejected"`},
		{"/suggestions/ann:1~1/accept", "", 409, "already_decided"},
		{"/edits", suggestions[0], 200, `"state":"applied"`},
		{"/edits", suggestions[1], 202, `"state":"pending"`},
		{"/edits", suggestion, 202, `"state":"rejected"`},
		{"/edits", edit, 200, `"duplicate":true`},
		{"/comments", comment, 200, `"duplicate":true`},
		{"/comments", reply, 200, `"duplicate":true`},
		{"/revert", revertRogue, 200, `"duplicate":true`},
	} {
		if a := retryFor(d.node, "POST "+d.path+retry.path, retry.body, 5*time.Second); a.status != retry.status || !strings.Contains(a.body, retry.says) {
			t.Errorf("the retry at %s got %d %s", retry.path, a.status, a.body)
		}
	}
	batch := fmt.Sprintf(`{"edits":[{"doc":%q,%s]}`, d.path[len("/v1/docs/"):], edit[1:])
	if a := want(t, d.node, "POST /v1/edits", batch, "200"); !strings.Contains(a.body, `"duplicate":true`) {
		t.Errorf("the retry in a batch got %s", a.body)
	}
	if a := retryFor(d.node, "POST "+d.path+"/edits", strings.Replace(edit, "Now", "Later", 1), 5*time.Second); a.status/100 != 4 {
		t.Errorf("another edit under the same ID got %d %s", a.status, a.body)
	}
	if now := d.text(); now != text {
		t.Errorf("the retries have changed %q to %q", text, now)
	}
	if listed := d.list("suggestions"); len(listed) != 1 {
		t.Errorf("after the retries there are %d suggestions", len(listed))
	}

	// What is new is still done.
	want(t, d.node, "POST "+d.path+"/comments", strings.Replace(reply, "Agreed", "No", 1), "409 id_reused")
	want(t, d.node, "POST "+d.path+"/suggestions/cat:1/reject", "", "200")
	want(t, d.node, "POST "+d.path+"/revert", strings.Replace(revertRogue, "ann:1", "ann:2", 1), "200")
	want(t, d.node, "POST "+d.path+"/suggestions/ann:2~1/accept", "", "200")
}

func TestASuggestionWhoseVerdictWasGivenUpStaysOutdated(t *testing.T) {
	var rewrite string
	d := giveUpIDs(t, func(*remoteDoc) {}, func(d *remoteDoc) {
		rewrite = fmt.Sprintf(`{"id":"dan:1","base":%q,"mode":"if_unchanged","patches":[{"at":12,"delete":3,"insert":"late"}]}`, d.version())
		d.replace("eve", "due", "owed")
		want(t, d.node, "POST "+d.path+"/edits", rewrite, "202")
	})
	if a := retryFor(d.node, "POST "+d.path+"/suggestions/dan:1/accept", "", 10*time.Second); a.outcome() != "409 outdated" {
		t.Errorf("an accept got %d %s", a.status, a.body)
	}
	if a := retryFor(d.node, "POST "+d.path+"/edits", rewrite, 10*time.Second); !strings.Contains(a.body, `"state":"outdated"`) {
		t.Errorf("the retry got %d %s", a.status, a.body)
	}
}

// giveUpIDs has a document, which rogue has edited, prepared, and then acted on while a site is away. That site returns by a snapshot,
// and copies the text and its history. The other two disks are lost before it has the dedup records, and it is overridden.
func giveUpIDs(t *testing.T, prepare, act func(*remoteDoc)) *remoteDoc {
	return overrideWithout(t, "IDs", prepare, act)
}

func giveUpIDsAndHistory(t *testing.T, prepare, act func(*remoteDoc)) *remoteDoc {
	return overrideWithout(t, "IDs and history", prepare, func(d *remoteDoc) { act(d); bury(d) })
}

// withholding is planted in a build, so that a process ignores requests for what its variable WITHHOLD names.
var withholding = []labtest.Change{
	{File: "core/replica/replica.go", From: "import (", To: `import ("os"`},
	{File: "core/replica/replica.go", From: "m, err := decodeMessage(data)", To: `m, err := decodeMessage(data)
		if err == nil && data[0] == isArchiveRequest && os.Getenv("WITHHOLD") != "" { return nil }`},
	{File: "core/transfer/donor.go", From: "import (", To: `import ("os"; planted "quillmesh.dev/quillmesh/internal/mesh"`},
	{File: "core/transfer/donor.go", From: "begin(m *pb.ChunkRequest) *serving {", To: `begin(m *pb.ChunkRequest) *serving {
		if m.Need == uint32(planted.ForHistory) && os.Getenv("WITHHOLD") == "IDs and history" { return nil }`},
}

func overrideWithout(t *testing.T, withheld string, prepare, act func(*remoteDoc)) *remoteDoc {
	withhold, copiesHistory := "WITHHOLD="+withheld, withheld == "IDs"
	c, v, k, n := startFallible(t, lab.Config{Binary: labtest.PlantAll(t, withholding...)(t), Prepare: func(n *lab.Node) error {
		if n.Site != lab.Northmoor {
			n.Env = append(slices.Clone(n.Env), withhold)
		}
		return nil
	}})
	lost, away := lab.Group{v, k}, lab.Group{n}
	d := plainDoc(t, v, "The fee is due.")
	d.replace("rogue", "fee", "fine")
	prepare(d)
	want(t, n, "GET "+d.path+"?fresh=true", "", "200")
	c.Isolate(away, lab.Reset)
	awaitShards(t, lost, 2, "")
	d.post("herald", "/edits", object{"patches": []object{{"at": 16, "insert": "!"}}}, "200")
	act(d)
	fillLog(t, v, mesh.ShardOf(d.path[len("/v1/docs/"):]))

	c.HealBetween(lost, away)
	hasHistory := func(at *lab.Node) bool {
		const passedOn = "quillmesh_requests_passed_on_total"
		before := metricOf(at, passedOn)
		return strings.Contains(tryAsk(at, "GET "+d.path+"/history", "").body, `"herald"`) && metricOf(at, passedOn) == before
	}
	want(t, n, "GET "+d.path+"?local=true&after="+d.version(), "", "200")
	eventually(t, "the history be copied", func() bool { return !copiesHistory || hasHistory(n) })
	if statusOf(n).Backfilled {
		t.Fatal("the returning site lacks nothing")
	}
	must(t, lost.Wipe())
	for _, n := range lost {
		n.Env = slices.DeleteFunc(n.Env, func(variable string) bool { return variable == withhold })
	}
	must(t, lost.Start())
	eventually(t, "the override end the wait", func() bool {
		ask(t, n, "POST /v1/admin/override", fmt.Sprintf(`{"site":%q}`, v.Site))
		return v.Ready(t.Context()) && statusOf(v).Backfilled && statusOf(n).Backfilled
	})
	want(t, v, "GET "+d.path+"?fresh=true", "", "200")
	want(t, v, "GET "+d.path+"/history", "", "200")
	if hasHistory(v) != copiesHistory {
		t.Fatalf("the donors withheld %s, and the history is whole: %v", withheld, !copiesHistory)
	}
	return d
}

// fillLog writes so much in a shard that its earlier entries leave the log, and their records the memory.
func fillLog(t *testing.T, n *lab.Node, shard mesh.Shard) {
	doc := "filler"
	for i := 0; mesh.ShardOf(doc) != shard; i++ {
		doc = fmt.Sprint("filler", i)
	}
	base := create(t, n, doc)
	for batch := range 20 {
		var edits []object
		for i := range 100 {
			patch := object{"at": 0, "insert": randomLetters(uint64(100*batch+i), 10_000)}
			edits = append(edits, object{"doc": doc, "id": nextID("filler"), "base": base, "patches": []object{patch}})
		}
		want(t, n, "POST /v1/edits", toJSON(object{"edits": edits}), "200")
		base = want(t, n, "GET /v1/docs/"+doc+"?fresh=true&to=0", "", "200").Version
	}
	time.Sleep(3 * time.Second)
}
