package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

func TestEveryRouteAndToolIsListedWithItsBounds(t *testing.T) {
	r := newRig(t, Options{})
	var list struct {
		Result struct{ Tools []struct{ Name string } }
	}
	if err := json.Unmarshal([]byte(r.do("POST /mcp", `{"jsonrpc":"2.0","id":1,"method":"tools/list"}`, mcpHeaders...).body), &list); err != nil || len(list.Result.Tools) == 0 {
		t.Fatalf("the tools are %v, %v", list, err)
	}
	var served []string
	for _, tool := range list.Result.Tools {
		served = append(served, tool.Name)
	}
	for _, route := range slices.Concat(r.server.routes(), r.server.mounts()) {
		served = append(served, strings.Replace(route.pattern, "/v1/docs/{doc}", "…", 1))
	}
	listed := boundsListed(t)
	for _, name := range served {
		if !slices.Contains(listed, name) {
			t.Errorf("docs/bounds.md lacks %s", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(served, name) {
			t.Errorf("docs/bounds.md has %s, which is not served", name)
		}
	}
}

// boundsListed gives what is in backquotes in the first cell of each row that has three more, none of them empty.
func boundsListed(t *testing.T) (names []string) {
	page, err := os.ReadFile("../../../docs/bounds.md")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(page)) {
		cells := strings.Split(strings.Trim(line, "|\n"), "|")
		if len(cells) != 4 || slices.Contains(cells, " ") {
			continue
		}
		for i, part := range strings.Split(cells[0], "`") {
			if i%2 == 1 {
				names = append(names, part)
			}
		}
	}
	return names
}

// serveFrom has the rig's requests go to a second server, with another node.
func (r *secureRig) serveFrom(n fake) {
	other := httptest.NewServer(newServer(r.Context(), n, Options{Verifier: r.authority.Verifier()}))
	r.Cleanup(other.Close)
	r.url = other.URL
	r.eventually("ready", func() bool { return r.do("GET /readyz", "").StatusCode == 200 })
}

// slowIndexNode notes whether two reads of an index of labels were ever under way at once.
type slowIndexNode struct {
	*fakeNode
	reading    atomic.Int64
	overlapped atomic.Bool
}

func (n *slowIndexNode) Read(ctx context.Context, read docs.Read) (docs.Text, error) {
	if strings.HasSuffix(read.Doc, "~labels") {
		if n.reading.Add(1) > 1 {
			n.overlapped.Store(true)
		}
		time.Sleep(20 * time.Millisecond)
		n.reading.Add(-1)
	}
	return n.fakeNode.Read(ctx, read)
}

func TestOneNamesListsOfVersionsAreMadeOneAtATime(t *testing.T) {
	r := newSecureRig(t)
	r.wantAs(r.admin, "PUT /v1/docs/contract/versions/a", `{"version":"v1"}`, 200)
	slow, reader := &slowIndexNode{fakeNode: r.node}, r.as("mallory", auth.Reader, "*")
	r.serveFrom(slow)
	var lists sync.WaitGroup
	for range 8 {
		lists.Go(func() { r.wantAs(reader, "GET /v1/docs/contract/versions", "", 200) })
	}
	lists.Wait()
	if slow.overlapped.Load() {
		t.Error("two were made at once")
	}
}

// endlessLedgerNode has a ledger that goes on until its reader has gone.
type endlessLedgerNode struct{ *fakeNode }

func (endlessLedgerNode) Charges(_ context.Context, _ time.Time, visit func(tokens.Charge) error) error {
	for {
		if err := visit(tokens.Charge{Doc: "contract", ID: strings.Repeat("a", 128), Tokens: 1}); err != nil {
			return err
		}
	}
}

func TestUnreadLedgersCountAgainstTheirReader(t *testing.T) {
	r := newSecureRig(t)
	reader, _ := r.issue(r.authority, auth.Grant{Name: "mallory", Role: auth.Reader, Docs: []string{"*"}, Connections: 8}, time.Hour)
	r.serveFrom(endlessLedgerNode{r.node})
	for _, want := range []int{http.StatusOK, http.StatusServiceUnavailable} {
		response := r.open("GET /v1/pool/charges", nil, reader)
		defer response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("got %d, want %d", response.StatusCode, want)
		}
	}
}

// slowListNode notes whether two lists of documents were ever under way at once.
type slowListNode struct {
	*fakeNode
	listing    atomic.Int64
	overlapped atomic.Bool
}

func (n *slowListNode) List(ctx context.Context, prefix, after string, limit int) ([]string, error) {
	if n.listing.Add(1) > 1 {
		n.overlapped.Store(true)
	}
	defer n.listing.Add(-1)
	time.Sleep(20 * time.Millisecond)
	return n.fakeNode.List(ctx, prefix, after, limit)
}

func TestOneNamesListsOfDocumentsAreMadeOneAtATime(t *testing.T) {
	r := newSecureRig(t)
	slow, reader := &slowListNode{fakeNode: r.node}, r.as("mallory", auth.Reader, "*")
	r.serveFrom(slow)
	var lists sync.WaitGroup
	for range 8 {
		lists.Go(func() { r.wantAs(reader, "GET /v1/docs", "", 200) })
	}
	lists.Wait()
	if slow.overlapped.Load() {
		t.Error("two were made at once")
	}
}

// slowPolicyNode takes a while over each change, and keeps the times of the lifts that it is offered.
type slowPolicyNode struct {
	*fakeNode
	liftedAt map[time.Time]bool
}

type slowPolicy struct {
	fakePolicy
	liftedAt map[time.Time]bool
}

func (n slowPolicyNode) Policy() Policy { return slowPolicy{fakePolicy{n.fakeNode}, n.liftedAt} }

func (l slowPolicy) Change(ctx context.Context, c access.Change) error {
	time.Sleep(20 * time.Millisecond)
	if c.Lifts {
		l.with(func() { l.liftedAt[c.At] = true })
	}
	return l.fakePolicy.Change(ctx, c)
}

func TestCopiesOfARequestToEndAShareLeaveOneRecord(t *testing.T) {
	r := newSecureRig(t)
	slow, mallory := slowPolicyNode{r.node, map[time.Time]bool{}}, r.as("mallory", auth.Editor, "*")
	r.serveFrom(slow)
	r.wantAs(mallory, "PUT /v1/docs/contract/shares/s", `{"name":"ann","role":"reader"}`, 204)
	var copies sync.WaitGroup
	for range 8 {
		copies.Go(func() { r.wantAs(mallory, "DELETE /v1/docs/contract/shares/s", "", 204) })
	}
	copies.Wait()
	if len(slow.liftedAt) != 1 {
		t.Errorf("there are %d records", len(slow.liftedAt))
	}
}

func TestOneAdministratorsWallsAreBounded(t *testing.T) {
	r := newSecureRig(t)
	mallory := r.as("mallory", auth.Administrator, "*")
	large := `{"docs":["a"` + strings.Repeat(`,"a"`, 999) + `],"names":["ann"]}`
	const fit = 254
	for i := range fit {
		r.wantAs(mallory, fmt.Sprint("PUT /v1/admin/walls/w", i), large, 200)
	}
	r.wantAs(mallory, "PUT /v1/admin/walls/w0", large, 200)
	r.wantAs(mallory, "DELETE /v1/admin/walls/w0", "", 204)
	r.wantAs(mallory, "PUT /v1/admin/walls/more", large, 403)
	r.wantAs(r.admin, "PUT /v1/admin/walls/more", large, 200)
}
