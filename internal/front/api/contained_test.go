package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
)

func TestHalfSentBodiesLeaveRoomForOthers(t *testing.T) {
	r := newSecureRig(t)
	const room = 4 << 20
	r.server.bodies = memory.NewPool(room)
	reader := r.as("mallory", auth.Reader, "other")
	for range 100 { // Each would take 64 KB.
		conn, err := net.Dial("tcp", strings.TrimPrefix(r.url, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprintf(conn, "POST /mcp HTTP/1.1\r\nHost: x\r\n%s\r\nContent-Length: %d\r\n\r\n%s", reader, maxMCPBody, strings.Repeat(" ", 20_000))
	}
	r.eventually("the reader has its share", func() bool { return r.server.bodies.Used() >= room/2 })
	for i := range 20 {
		r.wantAs(r.admin, edits, editOfSize(fmt.Sprint("root:", i), 500_000), 200)
	}
}

// countingNode counts the reads of named versions' copies, each of which loads one.
type countingNode struct {
	*fakeNode
	copiesRead atomic.Int64
}

func (n *countingNode) Read(ctx context.Context, read docs.Read) (docs.Text, error) {
	if strings.Contains(read.Doc, mesh.VersionSeparator) {
		n.copiesRead.Add(1)
	}
	return n.fakeNode.Read(ctx, read)
}

func TestListingVersionsLoadsNoCopy(t *testing.T) {
	r := newRig(t, Options{})
	for _, name := range []string{"b", "a", "c"} {
		r.want("PUT /v1/docs/contract/versions/"+name, `{"version":"v1","author":"ann"}`, 200)
	}
	counting := &countingNode{fakeNode: r.node}
	other := httptest.NewServer(newServer(t.Context(), counting, Options{}))
	defer other.Close()
	r.url = other.URL
	r.want("GET /v1/docs/contract/versions", "", 200,
		`[{"name":"a","version":"v1","author":"ann","time":`, `},{"name":"b","version":"v1","author":"ann","time":`, `},{"name":"c","version":"v1","author":"ann","time":`)
	if read := counting.copiesRead.Load(); read != 0 {
		t.Errorf("the listing read %d copies", read)
	}
}

func TestListingTakesAContestedOrUnfinishedNameFromItsCopy(t *testing.T) {
	r := newRig(t, Options{})
	// The site that wrote v1 was lost before it could say so, and both copies were kept.
	r.put("contract~v~draft", `{"name":"draft","version":"v1","bytes":1}`+"\na"+`{"name":"draft","version":"v2","bytes":1}`+"\nb")
	r.node.Create(t.Context(), "contract~v~abandoned")
	r.put("contract~labels", `{"name":"draft","version":"v2","written":true}
{"name":"draft","version":"v2"}
{"name":"draft","version":"v1"}
{"name":"abandoned","version":"v1"}
`)
	r.want("GET /v1/docs/contract/versions", "", 200, `{"versions":[{"name":"draft","version":"v1","author":""}],"stale":false}`)
}

func TestHugeTextsAreRefusedBeforeTheyAreCopied(t *testing.T) {
	t.Parallel()
	r := newRig(t, Options{})
	r.put("huge", strings.Repeat(".", 32<<20+1))
	for _, path := range []string{"redline?from=v0", "outline?limit=1", "search?q=a"} {
		if a := r.do("GET /v1/docs/huge/"+path, ""); a.code != "too_large" {
			t.Errorf("%s: status %d", path, a.StatusCode)
		}
	}
	if r.node.fullReads != 0 {
		t.Errorf("%d copies were made", r.node.fullReads)
	}
}

func TestRedlineIsStreamedAsJSON(t *testing.T) {
	r := newRig(t, Options{})
	long := strings.Repeat("\"é😀\x01\n", 50_000)
	r.put("long", long)
	var got redlineAnswer
	err := json.Unmarshal([]byte(r.want("GET /v1/docs/long/redline?from=v0", "", 200).body), &got)
	if err != nil || got.From != "v0" || got.To != "v1" || len(got.Changes) != 1 || got.Changes[0].Inserted != long {
		t.Errorf("%v: %.200v", err, got)
	}
}

// slowNode holds up the copies of one document.
type slowNode struct {
	*fakeNode
	held    atomic.Int64
	release chan struct{}
}

func (n *slowNode) Read(ctx context.Context, read docs.Read) (docs.Text, error) {
	if read.Doc == "slow" && read.Range == nil {
		n.held.Add(1)
		<-n.release
	}
	return n.fakeNode.Read(ctx, read)
}

func TestRedlinesCopyFewTextsAtOnceAndLeaveSearchesAlone(t *testing.T) {
	r := newRig(t, Options{})
	r.put("slow", "text")
	slow := &slowNode{fakeNode: r.node, release: make(chan struct{})}
	other := httptest.NewServer(newServer(t.Context(), slow, Options{}))
	defer other.Close()
	r.url = other.URL
	var redlines sync.WaitGroup
	for range 40 {
		redlines.Go(func() { r.do("GET /v1/docs/slow/redline?from=v0", "") })
	}
	r.eventually("a redline has begun", func() bool { return slow.held.Load() > 0 })
	for range 20 {
		r.want("GET /v1/docs/contract/search?q=buyer", "", 200)
	}
	if held := slow.held.Load(); held > 2 {
		t.Errorf("%d redlines copy their texts at once", held)
	}
	close(slow.release)
	redlines.Wait()
}

// authorsNode notes who each edit is by.
type authorsNode struct {
	*fakeNode
	authors sync.Map
}

func (n *authorsNode) Edit(ctx context.Context, edit docs.Edit) (docs.Ack, error) {
	n.authors.Store(edit.Doc, edit.Author.Name)
	return n.fakeNode.Edit(ctx, edit)
}

func TestANamedVersionIsChargedToItsAuthor(t *testing.T) {
	r := newRig(t, Options{})
	noting := &authorsNode{fakeNode: r.node}
	other := httptest.NewServer(newServer(t.Context(), noting, Options{}))
	defer other.Close()
	r.url = other.URL
	r.want("PUT /v1/docs/contract/versions/draft", `{"version":"v1","author":"ann"}`, 200)
	for _, doc := range []string{"contract~v~draft", "contract~labels"} {
		if author, _ := noting.authors.Load(doc); author != "ann" {
			t.Errorf("%s was written by %q", doc, author)
		}
	}
}
