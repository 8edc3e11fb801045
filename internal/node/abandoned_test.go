package node_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

func TestAHostThatWakesDropsAReservationThatItsNeighbourGaveUp(t *testing.T) {
	wantReservationDropped(t, func(pair) {})
}

func TestAHostThatWakesDropsAReservationWhoseSenderIsSlowToSayThatItGaveUp(t *testing.T) {
	wantReservationDropped(t, func(p pair) { p.neighbour.Pause() })
}

func wantReservationDropped(t *testing.T, beforeWaking func(pair)) {
	t.Parallel()
	p := startPair(t)
	other, path := p.Nodes[1], "/v1/docs/"+p.docs[0]
	p.Want(http.StatusOK, p.Do(other, "", "PUT "+path+"/budget", `{"limit":150}`))
	p.Want(http.StatusOK, p.Do(other, "", "POST "+path+"/reservations", `{"id":"other:1","tokens":100}`))
	p.host.Pause()
	p.Want(http.StatusTooManyRequests, p.Do(p.neighbour, "", "POST "+path+"/reservations", `{"id":"bot:1","tokens":60}`))
	p.Want(http.StatusNoContent, p.Do(other, "", "DELETE "+path+"/reservations/other:1", ""))
	beforeWaking(p)
	p.host.Resume()
	time.Sleep(3 * time.Second)
	if budget := p.Do(other, "", "GET "+path+"/budget?fresh=true", ""); budget.Used != 0 {
		t.Errorf("the reservation that got 429 holds its tokens: %v", budget)
	}
}

func TestAHostThatWakesDropsAnEditThatItsNeighbourGaveUp(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	other, path := p.Nodes[1], "/v1/docs/"+p.docs[0]
	p.Want(http.StatusOK, p.Do(other, "", "PUT "+path+"/budget", `{"limit":150}`))
	p.Want(http.StatusOK, p.Do(other, "", "POST "+path+"/reservations", `{"id":"other:1","tokens":100}`))
	edit := insertion(p.docs[0], "bot:1", p.Do(p.neighbour, "", "GET "+path, "").Version, `"tokens":60,`)
	p.host.Pause()
	p.Want(http.StatusTooManyRequests, p.Do(p.neighbour, "", "POST "+path+"/edits", edit))
	p.Want(http.StatusNoContent, p.Do(other, "", "DELETE "+path+"/reservations/other:1", ""))
	p.host.Resume()
	time.Sleep(3 * time.Second)
	if read := p.Do(other, "", "GET "+path+"?fresh=true", ""); strings.Contains(read.Body, "bot:1") {
		t.Errorf("the edit that got 429 has been applied: %v", read)
	}
}

func TestAnEditThatTheNetworkHeldBackIsDroppedOnceItsSenderHasGivenUp(t *testing.T) {
	t.Parallel()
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
