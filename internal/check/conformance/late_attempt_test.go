package conformance

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/lab"
)

// A setting has a first change, a second, and what a read says after the second.
type setting struct{ first, firstBody, second, secondBody, read, says string }

var settings = []setting{
	{"DELETE /v1/docs/d/legal-hold", "", "PUT /v1/docs/d/legal-hold", "", "GET /v1/docs/d/legal-hold", `"held":true`},
	{"PUT /v1/docs/d/budget", `{"limit":900}`, "PUT /v1/docs/d/budget", `{"limit":10}`, "GET /v1/docs/d/budget?fresh=true", `"limit":10,`},
	{"PUT /v1/pool/limit", `{"limit":9000}`, "PUT /v1/pool/limit", `{"limit":100}`, "GET /v1/pool?fresh=true", `"limit":100,`},
	titleOf("d"),
	erasureOf("held"),
}

func titleOf(doc string) setting {
	path := " /v1/docs/" + doc + "/title"
	return setting{"PUT" + path, `{"title":"Draft"}`, "PUT" + path, `{"title":"Final"}`, "GET" + path + "?fresh=true", `"title":"Final"`}
}

// erasureOf is refused by the document's hold, which is then lifted.
func erasureOf(doc string) setting {
	path := " /v1/docs/" + doc
	return setting{"DELETE" + path, "", "DELETE" + path + "/legal-hold", "", "GET" + path + "/legal-hold", `"held":false`}
}

// change names the present version only where it must, which is to lift a legal hold.
func change(t *testing.T, n *lab.Node, request, body string) answer {
	if path, deletes := strings.CutPrefix(request, "DELETE "); deletes && strings.HasSuffix(path, "/legal-hold") {
		etag := etagAt(t, n, path)
		return sendFenced(n, request, body, etag, "after "+etag)
	}
	return retryFor(n, request, body, time.Minute)
}

func (s setting) change(t *testing.T, n *lab.Node) {
	for _, a := range []answer{change(t, n, s.first, s.firstBody), change(t, n, s.second, s.secondBody)} {
		if a.status != 200 && a.Code != "legal_hold" {
			t.Error(a.body)
		}
	}
}

func (s setting) wantSecondChange(t *testing.T, n *lab.Node) {
	t.Helper()
	if a := retryFor(n, s.read, "", time.Minute); !strings.Contains(a.body, s.says) {
		t.Errorf("an attempt that had been given up undid a later change: %s gives %s", s.read, a.body)
	}
}

func createHeld(t *testing.T, n *lab.Node, doc string) {
	create(t, n, doc)
	if a := retryFor(n, "PUT /v1/docs/"+doc+"/legal-hold", "", time.Minute); a.status != 200 {
		t.Fatal(a.body)
	}
}

// deliverFirstAttemptsLate makes both changes of each setting at one site. Then an earlier attempt at the first reaches another,
// as over a link that had stalled. Its client's hang-up may follow it, and it may name the version that it was to replace.
func deliverFirstAttemptsLate(t *testing.T, settings []setting, withHangUp, withVersion bool) {
	_, v, k, _ := startFallible(t, lab.Config{Delays: &lab.Standard})
	create(t, k, "d")
	createHeld(t, k, "held")
	for _, s := range settings {
		fence := ""
		if withVersion {
			fence = "If-Match: " + retryFor(k, strings.Replace(s.read, "/pool?", "/pool/limit?", 1), "", time.Minute).header.Get("ETag") + "\r\n"
		}
		s.change(t, k)
		eventually(t, "the second change at v", func() bool { return strings.Contains(tryAsk(v, s.read, "").body, s.says) })
		v.Pause()
		address := strings.TrimPrefix(v.URL, "http://")
		conn, err := net.Dial("tcp", address)
		must(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: %s\r\n%sContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", s.first, address, fence, len(s.firstBody), s.firstBody)
		must(t, err)
		if withHangUp {
			conn.Close()
		}
		v.Resume()
	}
	time.Sleep(2 * time.Second)
	for _, s := range settings {
		s.wantSecondChange(t, k)
	}
}

func TestAnAttemptWhoseClientHasHungUpUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	deliverFirstAttemptsLate(t, settings, true, false)
}

// setBudgetBesideStuckOnes gives up requests at one site that are logged after a round trip, and are still on their way when another is made elsewhere.
func setBudgetBesideStuckOnes(t *testing.T, stuck int) {
	const delay = 400 * time.Millisecond
	c, v, k, n := startFallible(t, lab.Config{})
	for i, sites := range [][2]*lab.Node{{n, v}, {v, n}} {
		far, near, doc := sites[0], sites[1], fmt.Sprint("d", i)
		create(t, k, doc)
		path := "/v1/docs/" + doc + "/budget"
		c.Slow(lab.Group{far}, lab.Group{near, k}, delay)
		time.Sleep(5 * delay)
		ctx, cancel := context.WithTimeout(t.Context(), 5*delay/2)
		var clients sync.WaitGroup
		for range stuck {
			clients.Go(func() {
				first, _ := http.NewRequestWithContext(ctx, "PUT", far.URL+path, strings.NewReader(`{"limit":9000}`))
				if response, err := http.DefaultClient.Do(first); err == nil {
					response.Body.Close()
				}
			})
		}
		clients.Wait()
		cancel()
		if a := retryFor(near, "PUT "+path, `{"limit":100}`, time.Minute); a.status != 200 {
			t.Fatal(a.body)
		}
		c.Slow(lab.Group{far}, lab.Group{near, k}, 0)
		setting{read: "GET " + path + "?fresh=true", says: `"limit":100,`}.wantSecondChange(t, k)
	}
}

func TestABudgetThatIsAnsweredOutranksAnEarlierOneThatWasStuck(t *testing.T) {
	t.Parallel()
	setBudgetBesideStuckOnes(t, 1)
}

func TestABudgetThatIsAnsweredOutranksTwoThatWereStuck(t *testing.T) {
	t.Parallel()
	setBudgetBesideStuckOnes(t, 2)
}

func TestABudgetIsNotSetAgainOverOneThatHadSeenIt(t *testing.T) {
	t.Parallel()
	const path = "/v1/docs/d/budget"
	c, v, k, n := startFallible(t, lab.Config{})
	create(t, k, "d")
	c.Slow(lab.Group{n}, lab.Group{v, k}, 300*time.Millisecond)
	var first sync.WaitGroup
	eventually(t, "the first budget at v", func() bool {
		first.Wait()
		first.Go(func() { tryAsk(n, "PUT "+path, `{"limit":9000}`) })
		return comesTrueWithin(10*time.Second, func() bool { return strings.Contains(tryAsk(v, "GET "+path, "").body, `"limit":9000,`) })
	})
	if a := retryFor(v, "PUT "+path, `{"limit":100}`, time.Minute); a.status != 200 {
		t.Fatal(a.body)
	}
	first.Wait()
	setting{read: "GET " + path + "?fresh=true", says: `"limit":100,`}.wantSecondChange(t, k)
}

func TestAnAttemptThatNamesItsVersionUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	deliverFirstAttemptsLate(t, settings, false, true)
}

func TestUnfixableAnAttemptThatArrivesWithoutItsHangUpUndoesALaterChange(t *testing.T) {
	known.Limit(t, "late-attempt-1", "undid a later change")
	deliverFirstAttemptsLate(t, settings[1:], false, false)
}

func TestALiftThatArrivesLateUndoesNoLaterHold(t *testing.T) {
	t.Parallel()
	deliverFirstAttemptsLate(t, settings[:1], false, false)
}

func TestAnAttemptThatANeighbourHasGivenUpUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	c, v, k, _ := startFallible(t, lab.Config{Sizes: [3]int{2, 1, 1}, DirectInSite: true})
	all := docPerShard()
	for _, doc := range all {
		create(t, v, doc)
	}
	awaitWholeCluster(t, c)
	var docs []string
	eventually(t, "v2 hosts two shards", func() bool {
		docs = slices.DeleteFunc(slices.Clone(all[:]), func(doc string) bool { return hostOf(v, doc) != "v2" })
		return len(docs) >= 2
	})
	createHeld(t, k, docs[1])
	forwarded := []setting{titleOf(docs[0]), erasureOf(docs[1])}
	host := c.Find("v2")
	host.Pause()
	var clients sync.WaitGroup
	for _, s := range forwarded {
		clients.Go(func() {
			tryAsk(v, s.first, s.firstBody)
			s.change(t, k)
		})
	}
	clients.Wait()
	host.Resume()
	time.Sleep(2 * time.Second)
	for _, s := range forwarded {
		s.wantSecondChange(t, k)
	}
}
