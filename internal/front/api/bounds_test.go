package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/front/auth"
	"quillmesh.dev/quillmesh/internal/node"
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
func (r *secureRig) serveFrom(n Node) {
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

func (n *slowIndexNode) Read(ctx context.Context, read node.Read) (node.Text, error) {
	if strings.HasSuffix(read.Doc, labelIndexMark) {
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

func (endlessLedgerNode) Charges(_ context.Context, _ time.Time, visit func(node.Charge) error) error {
	for {
		if err := visit(node.Charge{Doc: "contract", ID: strings.Repeat("a", 128), Tokens: 1}); err != nil {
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
