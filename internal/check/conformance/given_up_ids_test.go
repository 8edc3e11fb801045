//go:build long

package conformance

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/check/lab"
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

func TestBugAnEmptyRevertWhoseIDWasGivenUpIsCarriedOutAnew(t *testing.T) {
	known.RacyBug(t, "override-new-2", "the retry proposes to undo a later edit")
	revert := strings.Replace(revertRogue, "rogue", "later", 1)
	d := giveUpIDs(t, func(*remoteDoc) {}, func(d *remoteDoc) {
		want(t, d.node, "POST "+d.path+"/revert", revert, "200")
		d.replace("later", "due", "owed")
	})
	if a := retryFor(d.node, "POST "+d.path+"/revert", revert, 5*time.Second); strings.Contains(string(a.body), "ann:1~1") {
		t.Errorf("the retry proposes to undo a later edit: %s", a.body)
	}
}

// The site that is left may have copied the records in time. Each retry then gets its first answer, and otherwise that or 410.
func TestRetriesWhoseIDsWereGivenUpAreAnsweredRightlyOrRefused(t *testing.T) {
	const reply = `{"id":"bob:2","reply_to":"bob:1","text":"Agreed."}`
	var suggestions [2]string
	d := giveUpIDs(t, func(d *remoteDoc) {
		base := d.version()
		want(t, d.node, "POST "+d.path+"/comments", fmt.Sprintf(`{"id":"bob:1","base":%q,"from":0,"to":3,"text":"Which?"}`, base), "200")
		for i := range suggestions {
			suggestions[i] = fmt.Sprintf(`{"id":"cat:%d","base":%q,"mode":"suggest","patches":[{"at":%d,"delete":1,"insert":"X"}]}`, i, base, 13*i)
			want(t, d.node, "POST "+d.path+"/edits", suggestions[i], "202")
		}
	}, func(d *remoteDoc) {
		want(t, d.node, "POST "+d.path+"/comments", reply, "200")
		want(t, d.node, "POST "+d.path+"/suggestions/cat:0/accept", "", "200")
		want(t, d.node, "POST "+d.path+"/revert", revertRogue, "200")
		want(t, d.node, "POST "+d.path+"/suggestions/ann:1~1/reject", "", "200")
	})
	for _, retry := range []struct {
		path, body, says string
		mayBeRefused     bool
	}{
		{"/suggestions/cat:0/accept", "", "", true},
		{"/suggestions/ann:1~1/reject", "", "", true},
		{"/edits", suggestions[0], `"state":"applied"`, true},
		{"/edits", suggestions[1], `"state":"pending"`, false},
		{"/comments", reply, `"duplicate":true`, false},
		{"/revert", revertRogue, `"duplicate":true`, false},
	} {
		a := retryFor(d.node, "POST "+d.path+retry.path, retry.body, 5*time.Second)
		if right := a.status/100 == 2 && strings.Contains(string(a.body), retry.says); !right && (a.status != 410 || !retry.mayBeRefused) {
			t.Errorf("the retry at %s got %d %s", retry.path, a.status, a.body)
		}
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

// giveUpIDs has a document, which rogue has edited, prepared, and then acted on while a site is away. That site returns by a snapshot and copies the text.
// The other two disks are lost before it has the dedup records, unless it is quick, and it is overridden.
func giveUpIDs(t *testing.T, prepare, act func(*remoteDoc)) *remoteDoc {
	c, v, k, n := startFallible(t, lab.Config{})
	lost, away := lab.Group{v, k}, lab.Group{n}
	d := plainDoc(t, v, "The fee is due.")
	d.replace("rogue", "fee", "fine")
	prepare(d)
	want(t, n, "GET "+d.path+"?fresh=true", "", "200")
	c.Isolate(away, lab.Reset)
	awaitShards(t, lost, 2, "")
	act(d)
	fillLog(t, v, mesh.ShardOf(d.path[len("/v1/docs/"):]))

	c.HealBetween(lost, away)
	c.Slow(lost, away, 150*time.Millisecond)
	want(t, n, "GET "+d.path+"?after="+d.version(), "", "200")
	time.Sleep(100 * time.Millisecond)
	must(t, lost.Wipe())
	c.Heal()
	must(t, lost.Start())
	eventually(t, "the override end the wait", func() bool {
		ask(t, n, "POST /v1/admin/override", fmt.Sprintf(`{"site":%q}`, v.Site))
		return v.Ready(t.Context()) && statusOf(v).Backfilled && statusOf(n).Backfilled
	})
	if a := retryFor(v, "GET "+d.path+"?fresh=true", "", 5*time.Second); a.status != 200 {
		t.Skipf("the text was given up too: %s", a.body)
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
