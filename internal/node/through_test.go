package node_test

import (
	"bufio"
	"crypto/rand"
	"flag"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
)

func TestClientsWhoStayAreServedWhileANeighbourIsFrozenOrDead(t *testing.T) {
	t.Parallel()
	s := stay(t, sized(t, 2, 1, 1))
	victim := s.Nodes[0]
	s.upset(victim, victim.Pause)
	s.upset(s.Nodes[3], s.Nodes[3].Kill)
	s.audit()
	for r, times := range s.refusals {
		if r.kind == "read" || r.kind == "search" || r.kind == "docs" { // A change that was under way may have an unknown outcome.
			t.Errorf("%d of the kind %q got %s", times, r.kind, r.reply)
		}
	}
}

// pair is a site of two nodes, with documents that are hosted by one of them, each in a shard of its own.
type pair struct {
	labtest.Client
	host, neighbour *lab.Node
	docs            []string
}

func startPair(t *testing.T) pair { return startPairWith(t, sized(t, 2, 1, 1)) }

func startPairWith(t *testing.T, config lab.Config) pair {
	c := labtest.StartWithClient(t, config)
	p := pair{Client: c, host: c.Nodes[0], neighbour: c.Nodes[3]}
	placed := settle(t, p.host, p.neighbour)
	for i := 0; len(p.docs) < 2; i++ {
		if doc := fmt.Sprint("deed-", i); placed[mesh.ShardOf(doc)] == p.host.Name {
			p.docs, placed[mesh.ShardOf(doc)] = append(p.docs, doc), ""
			c.Do(p.host, "", "PUT /v1/docs/"+doc, "")
		}
	}
	return p
}

func (p pair) edit(n *lab.Node, doc, id, base string) {
	p.Helper()
	p.Want(http.StatusOK, p.Do(n, "", "POST /v1/docs/"+doc+"/edits", insertion(doc, id, base, "")))
}

func wantWords(t *testing.T, words string, read labtest.Reply) {
	t.Helper()
	if !strings.Contains(read.Body, words) {
		t.Fatalf("a read lacks %q: %v", words, read)
	}
}

func TestAHostThatIsBackGivesNothingOlderThanAnotherSiteHas(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	passed, untouched := "GET /v1/docs/"+p.docs[0], "GET /v1/docs/"+p.docs[1]
	base := p.Do(p.host, "", passed, "").Version
	p.Isolate(lab.Group{p.host}, lab.Reset)
	p.edit(p.neighbour, p.docs[0], "ann:1", base)

	p.Isolate(p.Site(p.host.Site), lab.Reset)
	p.HealBetween(lab.Group{p.host}, lab.Group{p.neighbour})
	p.Eventually("a stale read of a document that was not passed on", func() bool {
		takenOver := p.Do(p.neighbour, "", untouched+"/owner", "").Node != p.host.Name
		return takenOver || p.Once(p.neighbour, "", untouched, "").Stale
	})
	if read := p.Once(p.neighbour, "", passed, ""); read.Status != http.StatusServiceUnavailable {
		wantWords(t, "ann:1", read)
	}
	p.Heal()
	wantWords(t, "ann:1", p.Do(p.neighbour, "", passed+"?local=true", ""))
}

// The host is cut off from the other sites, so it cannot have the edit.
func TestAHostThatWakesGivesItsOwnClientsNothingOlderThanItsSiteHasShown(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	read := "GET /v1/docs/" + p.docs[0]
	base := p.Do(p.host, "", read, "").Version
	p.host.Pause()
	p.Cut(lab.Group{p.host}, p.Except(p.Site(p.host.Site)), lab.Reset)
	p.edit(p.neighbour, p.docs[0], "ann:1", base)
	p.host.Resume()
	if got := p.Once(p.host, "", read, ""); got.Status != http.StatusServiceUnavailable {
		wantWords(t, "ann:1", got)
	}
}

func TestAnotherSiteGivesNothingOlderThanTheHostHas(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	read, voter, lagging := "GET /v1/docs/"+p.docs[0], p.Nodes[1], p.Nodes[2]
	base := p.Do(p.host, "", read, "").Version
	p.Want(http.StatusOK, p.Do(lagging, "", read, ""))
	const extra = 250 * time.Millisecond
	p.Slow(lab.Group{p.neighbour}, lab.Group{voter}, extra/4)
	p.Slow(lab.Group{lagging}, lab.Group{p.host, voter}, extra)
	p.edit(lagging, p.docs[1], "bob:1", p.Do(lagging, "", "GET /v1/docs/"+p.docs[1]+"?fresh=true", "").Version) // Meanwhile the links are measured.

	p.edit(p.neighbour, p.docs[0], "ann:1", base)
	p.host.Kill()
	wantWords(t, "ann:1", p.Do(p.neighbour, "", read, ""))
}

func TestStatusSaysWhichWayANodeServes(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	if status := statusOf(t, p.neighbour); status.Serving != node.FromOwnSite {
		t.Errorf("with all well, it says %q", status.Serving)
	}
	p.host.Pause()
	status := statusOf(t, p.neighbour)
	if status.Shards[mesh.ShardOf(p.docs[0])].Node == p.host.Name && status.Serving != node.ThroughAnotherSite {
		t.Errorf("beside a frozen host, it says %q", status.Serving)
	}
}

func TestAWipedSiteServesATextThatItHasNotCopiedAndKeepsItsWalls(t *testing.T) {
	t.Parallel()
	config := sized(t, 1, 1, 1)
	config.Secure, config.Bandwidth = true, 6e6
	c := labtest.StartWithClient(t, config)
	do := func(n *lab.Node, request, body string) labtest.Reply {
		t.Helper()
		return c.Want(http.StatusOK, c.Do(n, c.Admin, request, body))
	}
	edit := func(n *lab.Node, id, base, patch string) string {
		t.Helper()
		return do(n, "POST /v1/docs/deed/edits", fmt.Sprintf(`{"id":%q,"base":%q,"patches":[%s]}`, id, base, patch)).Version
	}
	first, wiped := c.Nodes[0], c.Nodes[2]
	version, length := c.Do(first, c.Admin, "PUT /v1/docs/deed", "").Version, 0
	do(first, "PUT /v1/admin/walls/w", `{"docs":["deed"],"names":["mallory"]}`)
	for i := range 30 { // A copy must have the deleted text too.
		var noise strings.Builder
		for noise.Len() < 200_000 {
			noise.WriteString(rand.Text())
		}
		version, length = edit(first, fmt.Sprint("root:", i), version, fmt.Sprintf(`{"at":0,"delete":%d,"insert":%q}`, length, &noise)), noise.Len()
	}
	version = edit(first, "root:last", version, fmt.Sprintf(`{"at":0,"delete":%d,"insert":"days"}`, length))

	must(t, wiped.Wipe())
	must(t, wiped.Start())
	c.Want(http.StatusForbidden, c.Do(wiped, c.Credential("mallory", auth.Editor), "GET /v1/docs/deed", ""))
	wantWords(t, `"days"`, do(wiped, "GET /v1/docs/deed", ""))
	if strings.Contains(do(wiped, "GET /metrics", "").Body, "quillmesh_requests_passed_on_total 0") {
		t.Error("it passed nothing on")
	}
	edit(wiped, "root:passed", version, `{"at":0,"insert":"30 "}`)
	wantWords(t, `"30 days"`, do(wiped, "GET /v1/docs/deed", ""))
	wantWords(t, `"30 days"`, do(wiped, "GET /v1/docs/deed?local=true", ""))
}

func TestALedgerThatIsBeingReadOutlastsAHandoff(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	const batches, batch = 40, 1000 // far more than the connection's buffers take
	base, writer := p.Do(p.host, "", "GET /v1/docs/"+p.docs[0], "").Version, strings.Repeat("w", 120)
	for b := range batches {
		edits := make([]string, batch)
		for i := range edits {
			edits[i] = fmt.Sprintf(`{"doc":%q,"id":"%s:%d","base":%q,"tokens":1,"patches":[{"at":0}]}`, p.docs[0], writer, b*batch+i, base)
		}
		p.Eventually("a whole batch", func() bool {
			return strings.Count(p.Do(p.host, "", postBatch, `{"edits":[`+strings.Join(edits, ",")+`]}`).Body, `"status":200`) == batch
		})
	}
	ledger, err := p.Open(p.neighbour, "", "GET /v1/pool/charges", "")
	must(t, err)
	defer ledger.Body.Close()
	stopped := make(chan error, 1)
	go func() { stopped <- p.host.Stop() }()
	p.Eventually("the handoff", func() bool {
		return p.Do(p.neighbour, "", "GET /v1/docs/"+p.docs[0]+"/owner", "").Node == p.neighbour.Name
	})

	rows, lines := 0, bufio.NewScanner(ledger.Body)
	for lines.Scan() {
		rows++
	}
	if rows != batches*batch || lines.Err() != nil {
		t.Errorf("the ledger has %d rows: %v", rows, lines.Err())
	}
	must(t, <-stopped)
}

// lasting is in seconds.
const lasting = 6

var ailments = map[string]func(*testing.T, *lab.Node){
	"stopped": func(t *testing.T, n *lab.Node) { must(t, n.Stop()) },
	"killed":  func(_ *testing.T, n *lab.Node) { n.Kill(); time.Sleep(lasting * time.Second) },
	"frozen":  func(_ *testing.T, n *lab.Node) { n.Pause(); time.Sleep(lasting * time.Second) },
	"looping": func(t *testing.T, n *lab.Node) {
		for range lasting {
			n.Kill()
			time.Sleep(100 * time.Millisecond)
			must(t, n.Start())
			time.Sleep(900 * time.Millisecond)
		}
	},
	"limping": func(_ *testing.T, n *lab.Node) {
		for range lasting {
			n.Pause()
			time.Sleep(900 * time.Millisecond)
			n.Resume()
			time.Sleep(100 * time.Millisecond)
		}
	},
}

// -stay takes the figures of journal/decisions/through-another-site.md. Off because that needs minutes and quiet cores; turn it on after a change to routing.
var stayedProgram = flag.String("stay", "", "measure what clients who cannot change node suffer from this program's faults, on the standard links")

func TestMeasureClientsWhoStay(t *testing.T) {
	if *stayedProgram == "" {
		t.Skip("give -stay")
	}
	for name, fault := range ailments {
		for _, site := range lab.Sites {
			t.Run(name+"/"+site, func(t *testing.T) {
				s := stay(t, lab.Config{Nodes: 2, Binary: *stayedProgram})
				victim := s.Site(site)[0]
				s.upset(victim, func() { fault(t, victim) })
				s.audit()
			})
		}
	}
}
