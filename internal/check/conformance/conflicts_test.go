package conformance

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/lab"
)

// Promise 8: "Where two authors' edits meet in the same words, and neither had seen the other's, the place is listed as a conflict."
func TestEditsThatMeetAreListed(t *testing.T) {
	t.Run("an accepted suggestion", func(t *testing.T) {
		_, a, b := start(t, lab.Config{})
		base := knownWrite(t, a, "The fee is 100 euros.")
		want(t, a, edits, knownProposal("bot:1", base, "suggest", knownPatch(11, 3, "250")), "202")
		want(t, b, edits, edit("ann:1", base, 0, knownPatch(14, 0, "0")), "200") // She means 1000.
		want(t, b, "GET /v1/docs/d?fresh=true", "", "200")
		time.Sleep(time.Second)
		got := ask(t, a, "POST /v1/docs/d/suggestions/bot:1/accept", "")
		if text := knownText(t, a); got.status == 200 && len(knownList(t, a, "conflicts").Conflicts) == 0 {
			t.Errorf("the agent wrote 250 and ann 1000, on one base. The text is %q, and no conflict is listed", text)
		}
	})
	t.Run("an insert whose neighbours its author deleted", func(t *testing.T) {
		_, a, _ := start(t, lab.Config{Delays: &lab.Delays{}})
		base := knownWrite(t, a, "Pay within [] days.")
		cleared := want(t, a, edits, edit("ann:1", base, 0, knownPatch(11, 2, "")), "200").Version
		want(t, a, edits, edit("ann:2", base, 0, knownPatch(12, 0, "45")), "200")
		want(t, a, edits, edit("bob:1", cleared, 0, knownPatch(11, 0, "60")), "200")
		if text := knownText(t, a); len(knownList(t, a, "conflicts").Conflicts) == 0 {
			t.Errorf("ann wrote 45 and bob 60 at one place, and neither saw the other's. The text is %q, and no conflict is listed", text)
		}
	})
}

// An agent changes 80,000 words of a 1 MB text in one edit, and a person who has not seen that replaces the whole text.
func TestAConflictOfManyPatchesIsListedInTime(t *testing.T) {
	c, n, _ := start(t, lab.Config{Delays: &lab.Delays{}, Memory: 3 << 30, Env: []string{"GOMAXPROCS=4"}})
	other := documentsPlain(t, n, strings.Repeat("Another contract. ", 20_000))
	var text strings.Builder
	var patches []documentsObject
	for i := range 80_000 {
		patches = append(patches, documentsObject{"at": text.Len(), "delete": 7, "insert": "x"})
		fmt.Fprintf(&text, "w%06d and ", i)
	}
	d := documentsPlain(t, n, text.String())
	base := d.version()
	d.post("agent", "/edits", documentsObject{"base": base, "patches": patches}, "200")
	d.post("ann", "/edits", documentsObject{"base": base, "patches": []documentsObject{{"at": 0, "delete": text.Len()}}}, "200")

	if status, _, took := documentsTimed(n, "GET "+d.path+"/conflicts", "", 15*time.Second); took > 5*time.Second {
		t.Errorf("the list of conflicts: status %d after %v", status, took)
	}
	// That client has hung up, and the node has nothing else to do.
	if status, body, took := documentsTimed(n, "GET "+other.path, "", 15*time.Second); status != 200 {
		t.Errorf("a read of another document: status %d after %v: %.200s", status, took, body)
	}
	c.Nodes.Kill()
}
