package api

import (
	"archive/zip"
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/ops/word"
	"quillmesh.dev/quillmesh/internal/problem"
)

func TestCreateEditRead(t *testing.T) {
	r := newRig(t, Options{})
	r.want("PUT /v1/docs/a.b_c-1", "", 201, `{"version":"v0"}`)
	r.want("PUT /v1/docs/a.b_c-1", "", 200, `{"version":"v0"}`)

	edit := `{"id":"a \"b\":1","base":"v0","tokens":7,"unknown":{"at":[null]},"patches":[{"at":0,"delete":null,"insert":"é\ud83d\ude00\u0000<","x":1}]} `
	r.want("POST /v1/docs/a.b_c-1/edits", edit, 200,
		`{"id":"a \"b\":1","version":"v1","tokens":7,"day":"2027-01-04T00:00:00Z","duplicate":false,"state":"applied"}`)
	r.want("POST /v1/docs/a.b_c-1/edits", edit, 200, `{"id":"a \"b\":1","version":"v1","duplicate":true,"state":"applied"}`)
	r.want("GET /v1/docs/a.b_c-1", "", 200, `{"text":"é😀\u0000<","length":4,"version":"v1","site":"east","stale":false,`)
	r.want("GET /v1/docs/a.b_c-1?from=1&to=2", "", 200, `{"text":"😀","length":4,`)
	r.want("GET /v1/docs/a.b_c-1?from=9223372036854775807", "", 200, `{"text":"","length":4,`)
	r.want("GET /v1/docs/a.b_c-1/passages", "", 200, `"passages":[{"from":0,"to":4,"author":"a \"b\"","agent":true}]`)
	r.want("GET /v1/pool?day=2027-01-04", "", 200, `{"day":"2027-01-04T00:00:00Z","limit":1000000,"spent":7,"held":0,"stale":false}`)
	r.want("GET /v1/pool?day=2027-01-04T01:00:00+01:00", "", 200, `{"day":"2027-01-04T00:00:00Z","limit":1000000,"spent":7,"held":0,"stale":false}`)
	r.want("GET /v1/pool/charges", "", 200, `{"doc":"a.b_c-1","id":"a \"b\":1","tokens":7}`)
	r.want("GET /v1/pool/usage", "", 200, `"sites":[{"name":"east","spent":7}],"agents":[{"name":"a \"b\"","spent":7}]`)

	r.want("POST /v1/docs/a.b_c-1/edits", `{"id":"x","author":"Zoë","base":"v0","patches":[{"at":0,"insert":"a"}]}`, 200, `"tokens":0`, `"overlap":true`)
	r.want("GET /v1/docs/a.b_c-1/passages", "", 200, `"author":"Zoë"}`)

	r.node.with(func() { r.node.staleness = time.Second + time.Microsecond })
	r.want("GET /v1/docs/a.b_c-1", "", 200, `"stale":true`)
}

func TestPatchesAtOnePlaceInsertInOrder(t *testing.T) {
	r := newRig(t, Options{})
	r.want(edits, withPatches(`{"at":2,"insert":"a"},{"at":2,"delete":4,"insert":"b"},{"at":2,"insert":"c"},{"at":6,"insert":"d"}`), 200)
	r.want("GET /v1/docs/contract?to=7", "", 200, `"text":"# abcd\n"`)
}

func TestLongTextsArriveWhole(t *testing.T) {
	r := newRig(t, Options{})
	text := strings.Repeat("😀\"é\n\\x\x01", 40_000)
	r.put("long", text)
	var got readAnswer
	if err := json.Unmarshal([]byte(r.want("GET /v1/docs/long", "", 200).body), &got); err != nil || got.Text != text {
		t.Errorf("got %d bytes of %d: %v", len(got.Text), len(text), err)
	}
}

func TestListInPages(t *testing.T) {
	r := newRig(t, Options{})
	for _, doc := range []string{"a", "b", "b~v~draft", "d"} {
		r.put(doc, "x")
	}
	r.want("GET /v1/docs?limit=2", "", 200, `{"docs":[{"name":"a"},{"name":"b"}],"next":"b","stale":false}`)
	r.want("GET /v1/docs?limit=2&after=b", "", 200, `{"docs":[{"name":"contract"},{"name":"d"}],"stale":false}`)
	r.want("GET /v1/docs?after=d", "", 200, `{"docs":[],"stale":false}`)
}

func TestLedgerThatFailsIsNeverTakenForWhole(t *testing.T) {
	r := newRig(t, Options{})
	r.node.with(func() { r.node.fault = problem.New(problem.Recovering, "wait") })
	r.want("GET /v1/pool/charges", "", 503)
	r.node.with(func() { r.node.ledger = slices.Repeat([]tokens.Charge{{Doc: "a", ID: "a:1", Tokens: 1}}, 10_000) })
	if _, err := io.ReadAll(r.open("GET /v1/pool/charges", nil).Body); err == nil {
		t.Error("half a ledger ended cleanly")
	}
}

func TestLimitThatCannotBeLoweredYetIsNotA429(t *testing.T) {
	r := newRig(t, Options{})
	r.node.with(func() { r.node.fault = problem.New(problem.NoHeadroom, "could not gather") })
	r.want("PUT /v1/pool/limit", `{"limit":5}`, 503)
}

func TestWatchWithCursors(t *testing.T) {
	r := newRig(t, Options{})
	lines := bufio.NewScanner(r.open("GET /v1/docs/contract/watch?cursors=true", nil).Body)
	if got := r.nextEvent(lines, "reset"); !strings.Contains(got, `"version":"v1"`) {
		t.Errorf("reset: %s", got)
	}
	r.eventually("the watcher enters", func() bool { return r.rooms() == 1 })
	r.want("POST /v1/docs/other/cursors", `{"id":"elsewhere"}`, 204)
	r.want("POST /v1/docs/contract/cursors", `{"id":"tab","name":"Zoë","version":"v1","anchor":3,"head":5}`, 204)
	if got, want := r.nextEvent(lines, "cursor"), `{"id":"tab","name":"Zoë","version":"v1","anchor":3,"head":5,"site":"east"}`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAgentFindsAndRewritesAClause(t *testing.T) {
	const replace = "POST /v1/docs/contract/replace"
	r := newRig(t, Options{})
	r.want("GET /v1/docs/contract/outline?depth=1", "", 200,
		`"headings":[{"level":1,"title":"Sale","from":0,"to":134},{"level":1,"title":"Annex","from":134,"to":148}]}`)
	r.want("GET /v1/docs/contract/search?q=MAY+term&limit=1&context=6", "", 200, `"version":"v1"`, `"total":2,"next":108`,
		`{"from":68,"to":76,"before":"Buyer ","text":"may term","after":"inate ","heading":"2.1 The Buyer may terminate on notice."}`)
	r.want(replace, `{"id":"a:1","base":"v1","old":"may","new":"shall"}`, 422, `"matches":[{"from":68,`, `{"from":108,`)

	request := `{"id":"a:1","base":"v1","old":"may","new":"shall","from":93,"tokens":5}`
	r.want(replace, request, 200, `"duplicate":false`)
	r.want("GET /v1/docs/contract/search?q=shall", "", 200, `"version":"v2"`, `The Seller ","text":"shall"`)
	r.want("GET /v1/docs/contract/search?q=shall&at=v1", "", 200, `"version":"v1"`, `"matches":[],"total":0`)

	// The old words are gone from the newest text, and then the base is too.
	r.want(replace, request, 200, `"duplicate":true`)
	r.node.with(func() { r.node.docs["contract"].horizon = 2 })
	r.want(replace, request, 200, `"version":"v2","duplicate":true`)
	r.want(replace, strings.Replace(request, "a:1", "a:2", 1), 410)
	r.want("GET /v1/pool", "", 200, `"spent":5`)
}

// stuckNode never finishes an edit, and like the real one pays no heed to its context.
type stuckNode struct {
	*fakeNode
	until <-chan struct{}
}

func (n stuckNode) Edit(context.Context, docs.Edit) (docs.Ack, error) {
	<-n.until
	return docs.Ack{}, context.Canceled
}

func (n stuckNode) Propose(ctx context.Context, _ reviews.Proposal) (reviews.Proposed, error) {
	select {
	case <-ctx.Done():
		return reviews.Proposed{}, ctx.Err()
	case <-time.After(20 * time.Second):
		return reviews.Proposed{State: reviews.Pending}, nil
	}
}

func (n stuckNode) ImportWord(ctx context.Context, _ string, _ docs.Author, _ []byte, _ bool) (word.Imported, error) {
	_, err := n.Propose(ctx, reviews.Proposal{})
	return word.Imported{}, err
}

func (n stuckNode) Reserve(context.Context, tokens.Reservation) (tokens.Hold, error) {
	select {
	case <-n.until:
	case <-time.After(20 * time.Second):
	}
	return tokens.Hold{}, nil
}

func (n stuckNode) Policy() Policy { return stuckPolicy{fakePolicy{n.fakeNode}} }

type stuckPolicy struct{ fakeList }

func (stuckPolicy) Revoke(ctx context.Context, _ auth.Revocation) (bool, error) {
	<-ctx.Done()
	return false, ctx.Err()
}

func TestRequestsOfSeveralStepsShareOneDeadline(t *testing.T) {
	t.Parallel()
	r := newRig(t, Options{})
	stuck := httptest.NewServer(newServer(t.Context(), stuckNode{r.node, t.Context().Done()}, Options{}))
	defer stuck.Close()
	r.url = stuck.URL
	var requests sync.WaitGroup
	for _, request := range []string{"POST /v1/docs/contract/replace", "PUT /v1/docs/contract/versions/a"} {
		requests.Go(func() {
			r.want(request, `{"id":"AAAAAAAAAAAAAAAAAAAAAAAAAA","base":"v1","version":"v1","old":"Sale","new":""}`, 503)
		})
	}
	requests.Go(func() { r.want("POST /v1/admin/revocations", `{"id":"AAAAAAAAAAAAAAAAAAAAAAAAAA"}`, 503) })
	requests.Go(func() { r.want("POST /v1/docs/contract/reservations", `{"id":"a:2","tokens":1,"ttl_ms":1000}`, 503) })
	requests.Go(func() { r.want("PUT /v1/docs/deed/docx", "a file", 503) })
	requests.Go(func() {
		const suggestion = `{"doc":"contract","id":"a:3","base":"v1","mode":"suggest","patches":[{"at":0,"insert":"x"}]}`
		r.want("POST /v1/edits", `{"edits":[`+suggestion+`]}`, 200, `"status":503`)
	})
	r.want("POST /v1/docs/contract/edits", `{"id":"a:1","base":"v1","mode":"suggest","patches":[{"at":0,"insert":"x"}]}`, 503)
	requests.Wait()
}

func TestWatcherThatDoesNotReadIsDropped(t *testing.T) {
	t.Parallel()
	r := newRig(t, Options{})
	var noise strings.Builder // It must fill the socket even when compressed.
	for noise.Len() < 1<<20 {
		noise.WriteString(rand.Text())
	}
	for _, encoding := range []string{"identity", "gzip"} {
		r.put(encoding, noise.String())
		r.open("GET /v1/docs/"+encoding+"/watch?cursors=true", nil, "Accept-Encoding: "+encoding)
	}
	r.eventually("the watchers enter", func() bool { return r.rooms() == 2 })
	r.eventually("the watchers are dropped", func() bool { return r.rooms() == 0 })
}

func (r *rig) rooms() int {
	r.server.cursors.mu.Lock()
	defer r.server.cursors.mu.Unlock()
	return len(r.server.cursors.byDoc)
}

func TestSearchesCopyNothingAndSeeEveryAcknowledgedEdit(t *testing.T) {
	r := newRig(t, Options{})
	var agents sync.WaitGroup
	for agent := range 8 {
		doc := fmt.Sprint("doc", agent%2)
		r.node.Create(t.Context(), doc)
		agents.Go(func() {
			for i := range 20 {
				var ack, found state
				json.Unmarshal([]byte(r.do("POST /v1/docs/"+doc+"/edits", fmt.Sprintf(`{"id":"%d:%d","base":"v0","patches":[{"at":0}]}`, agent, i)).body), &ack)
				json.Unmarshal([]byte(r.do("GET /v1/docs/"+doc+"/search?q=x", "").body), &found)
				if a, f := ack.Version, found.Version; a == "" || len(f) < len(a) || len(f) == len(a) && f < a {
					t.Errorf("acknowledged at %q, but searched %q", a, f)
				}
			}
		})
	}
	agents.Wait()

	r.node.with(func() { r.node.fullReads = 0 })
	for range 10 {
		r.want("GET /v1/docs/contract/outline", "", 200)
	}
	r.node.with(func() {
		if r.node.fullReads != 0 {
			t.Errorf("%d copies of the text", r.node.fullReads)
		}
	})
}

func TestNamedVersionsAndRedline(t *testing.T) {
	const versions = "/v1/docs/contract/versions"
	r := newRig(t, Options{})
	label := `{"name":"draft","version":"v1","author":"Zoë"}`
	r.want("PUT "+versions+"/draft", `{"version":"v1","author":"Zoë"}`, 200, label)
	r.want("POST /v1/docs/contract/replace", `{"id":"a:1","base":"v1","old":"Buyer may","new":"Buyer must not"}`, 200)
	r.want("PUT "+versions+"/draft", `{"version":"v2"}`, 409, "name_taken")

	r.node.with(func() { r.node.docs["contract"].horizon = 2 })
	r.want("PUT "+versions+"/draft", `{"version":"v1"}`, 200, label)
	r.want("PUT "+versions+"/late", `{"version":"v1"}`, 410)
	r.node.Create(t.Context(), "contract~v~abandoned")
	r.want("GET "+versions, "", 200, `{"versions":[`+strings.TrimSuffix(label, "}")+`,"time":"`, `Z"}],"stale":false}`)
	r.want("PUT "+versions+"/abandoned", `{"version":"v2"}`, 200)
	r.want("GET "+versions+"/draft", "", 200, `"text":"# Sale\n`, `Buyer may`, `None.\n","stale":false}`)
	r.want("GET /v1/docs/contract/redline?from=@draft&context=6", "", 200,
		`{"from":"v1","to":"v2","stale":false,"changes":[{"at":68,"new_at":68,"before":"Buyer ","deleted":"may","inserted":"must not","after":" termi"}]}`)
	r.want("GET /v1/docs", "", 200, `{"docs":[{"name":"contract"}],"stale":false}`)
}

func TestBackup(t *testing.T) {
	r := newRig(t, Options{})
	r.want("PUT /v1/docs/contract/versions/draft", `{"version":"v1"}`, 200)
	r.want(edits, `{"id":"a:1","base":"v1","tokens":3,"patches":[{"at":0,"delete":2}]}`, 200)
	body, _ := io.ReadAll(r.open("GET /v1/admin/backup", nil).Body)
	archive, err := zip.NewReader(strings.NewReader(string(body)), int64(len(body)))
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{
		"docs/contract":                  contract[2:],
		"versions/contract/draft":        contract,
		"ledger/20270104T000000Z.ndjson": `{"doc":"contract","id":"a:1","tokens":3}` + "\n",
	} {
		file, err := archive.Open(name)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := io.ReadAll(file); string(got) != want {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}

func TestCluster(t *testing.T) {
	r := newRig(t, Options{})
	r.want("GET /v1/nodes", "", 200,
		`{"nodes":[{"site":"east","node":"e1","url":"http://east.example.com:7401"},{"site":"north","node":"n1","url":"http://127.0.0.1:7402"}]}`)
	r.want("GET /v1/cluster", "", 200, `{"name":"north","up":true,"rtt_ms":80,`, `{"name":"west","up":false,`, `"behind":7`)
}

func TestOtherPagesAreRefused(t *testing.T) {
	const browser = "User-Agent: Mozilla/5.0"
	r := newRig(t, Options{})
	for _, c := range []struct {
		name, request string
		headers       []string
		status        int
		cors          bool
	}{
		{"a program, by any name", "GET /v1/pool", []string{"Host: any.example.org"}, 200, false},
		{"the node's own page", "PUT /v1/docs/contract", []string{browser, "Origin: " + r.url}, 200, false},
		{"by its advertised name", "GET /v1/pool", []string{browser, "Host: east.example.com:7401"}, 200, false},
		{"another node's page", "PUT /v1/docs/contract", []string{"Origin: http://127.0.0.1:7402"}, 200, true},
		{"the same, as localhost", "GET /v1/docs/absent", []string{"Origin: http://localhost:7402"}, 404, true},
		{"its preflight", "OPTIONS /v1/docs/contract/edits", []string{"Origin: http://127.0.0.1:7402"}, 204, true},
		{"a link to the editor", "GET /healthz", []string{"Sec-Fetch-Site: cross-site", "Sec-Fetch-Mode: navigate"}, 200, false},
		{"a stranger's form", edits, []string{"Origin: https://evil.example"}, 403, false},
		{"a stranger's preflight", "OPTIONS /v1/pool", []string{"Origin: https://evil.example"}, 403, false},
		{"another port", edits, []string{"Origin: http://127.0.0.1:7"}, 403, false},
		{"a sandboxed frame", edits, []string{"Origin: null"}, 403, false},
		{"a script tag", "GET /v1/docs/contract", []string{"Sec-Fetch-Site: cross-site"}, 403, false},
		{"a frame", "GET /v1/admin/backup", []string{"Sec-Fetch-Site: cross-site", "Sec-Fetch-Mode: navigate"}, 403, false},
		{"a rebound read", "GET /v1/docs/contract", []string{browser, "Host: evil.example:7401"}, 403, false},
		{"a rebound read, disguised", "GET /v1/docs/contract", []string{"User-Agent: x", "Accept-Language: en-US", "Host: evil.example:7401"}, 403, false},
		{"the same, with no language", "GET /v1/docs/contract", []string{"User-Agent: x", "Accept-Language: ", "Host: evil.example:7401"}, 403, false},
		{"the same, as Node.js", "GET /v1/admin/backup", []string{"User-Agent: node", "Accept-Language: *", "Host: evil.example:7401"}, 403, false},
		{"Node.js, by any name", "GET /v1/pool", []string{"User-Agent: node", "Accept-Language: *", "Sec-Fetch-Mode: cors", "Host: any.example.org"}, 200, false},
		{"a rebound write", edits, []string{"Host: evil.example:7401", "Origin: http://evil.example:7401"}, 403, false},
	} {
		a := r.do(c.request, "", c.headers...)
		if cors := a.Header.Get("Access-Control-Allow-Origin") != ""; a.StatusCode != c.status || cors != c.cors {
			t.Errorf("%s: status %d, CORS %v; want %d, %v", c.name, a.StatusCode, cors, c.status, c.cors)
		}
	}
}

func TestBothCopiesKeptUnderANameCanBeRead(t *testing.T) {
	r := newRig(t, Options{})
	r.put("contract~v~draft", `{"name":"draft","version":"v1","bytes":5}`+"\né\n{\n"+`{"name":"draft","version":"v2","bytes":3}`+"\ntwo")
	r.want("GET /v1/docs/contract/versions/draft", "", 200,
		`{"name":"draft","version":"v1","author":"","text":"é\n{\n","rivals":[{"name":"draft","version":"v2","author":"","text":"two"}],"stale":false}`)
	r.want("PUT /v1/docs/contract/versions/draft", `{"version":"v2"}`, 200, `"version":"v2"`)
	r.want("PUT /v1/docs/contract/versions/draft", `{"version":"v3"}`, 409, "name_taken")
}
