package node_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/lab"
)

func TestBugAHostThatWakesCutOffFromItsNeighbourGivesAnOlderText(t *testing.T) {
	known.Bug(t, "disks-8", `a read lacks "ann:1": 200`)
	p := startPair(t)
	read := "GET /v1/docs/" + p.docs[0]
	base := p.Do(p.host, "", read, "").Version
	p.host.Pause()
	p.Isolate(lab.Group{p.host}, lab.Reset)
	p.edit(p.neighbour, p.docs[0], "ann:1", base)
	p.host.Resume()
	if got := p.Once(p.host, "", read, ""); got.Status != http.StatusServiceUnavailable {
		wantWords(t, "ann:1", got)
	}
}

// A host that happens to stall drops the edit, so the case is staged until it shows.
func TestBugAnEditThatTheNetworkHeldBackIsAppliedAfterItsRetryWasRefused(t *testing.T) {
	known.Bug(t, "record-1", "the edit that got 429 has been applied")
	for range 5 {
		if !t.Run("held back", wantHeldBackEditDropped) {
			return
		}
	}
}

func wantHeldBackEditDropped(t *testing.T) {
	p := startPair(t)
	other, path := p.Nodes[1], "/v1/docs/"+p.docs[0]
	p.Want(http.StatusOK, p.Do(other, "", "PUT "+path+"/budget", `{"limit":150}`))
	p.Want(http.StatusOK, p.Do(other, "", "POST "+path+"/reservations", `{"id":"other:1","tokens":100}`))
	edit := insertion(p.docs[0], "bot:1", p.Do(p.neighbour, "", "GET "+path, "").Version, `"tokens":60,`)
	p.CutOneWay(lab.Group{p.neighbour}, lab.Group{p.host}, lab.Silent)
	p.Want(http.StatusTooManyRequests, p.Do(p.neighbour, "", "POST "+path+"/edits", edit)) // The first attempt gets 503, and stays in the link.
	p.Want(http.StatusNoContent, p.Do(other, "", "DELETE "+path+"/reservations/other:1", ""))
	p.Want(http.StatusOK, p.Do(p.host, "", "GET "+path+"?fresh=true", "")) // Now the host knows that the tokens are free.
	p.Heal()
	for healed := time.Now(); time.Since(healed) < 2*time.Second; time.Sleep(20 * time.Millisecond) {
		if read := p.Do(other, "", "GET "+path+"?fresh=true", ""); strings.Contains(read.Body, "bot:1") {
			t.Fatalf("the edit that got 429 has been applied: %v", read)
		}
	}
}
