package api

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/ops/docs"
)

func (r *secureRig) wallOff(name string) {
	r.node.access.Apply(access.Change{Rule: access.Rule{ID: name, Docs: []string{"contract"}, Names: []string{name}}})
}

func serveDirectly(s *server, who, request string, body io.Reader) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(request, " ")
	r, w := httptest.NewRequest(method, path, body), httptest.NewRecorder()
	for _, header := range append([]string{who}, mcpHeaders...) {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Set(name, value)
	}
	s.ServeHTTP(w, r)
	return w
}

// lateBody lets something happen between a request's headers and its body.
type lateBody struct {
	io.Reader
	first func()
}

func (b lateBody) Read(p []byte) (int, error) {
	b.first()
	return b.Reader.Read(p)
}

func TestEveryBodyIsFollowedByAnotherCheck(t *testing.T) {
	r := newSecureRig(t)
	for i, e := range endpoints {
		if e.body == "" || e.may == "*" {
			continue
		}
		name := fmt.Sprint("leaver", i)
		who := r.as(name, auth.Administrator, "*")
		request, body := fill(e.pattern, e.body, name, "0")
		revoke := func() { r.list().Revoke(t.Context(), auth.Revocation{Name: name, At: time.Now()}) }
		if w := serveDirectly(r.server, who, request+e.query, lateBody{strings.NewReader(body), revoke}); w.Code != 401 {
			t.Errorf("%s: %d %s", e.pattern, w.Code, w.Body)
		}
	}
}

// waitingNode lets something happen while a request waits for it.
type waitingNode struct {
	*fakeNode
	meanwhile func()
}

func (n waitingNode) Read(ctx context.Context, read docs.Read) (docs.Text, error) {
	n.meanwhile()
	return n.fakeNode.Read(ctx, read)
}

func (n waitingNode) Edit(ctx context.Context, edit docs.Edit) (docs.Ack, error) {
	n.meanwhile()
	return n.fakeNode.Edit(ctx, edit)
}

func (n waitingNode) Edits(ctx context.Context, edits []docs.Edit) []docs.Outcome {
	n.meanwhile()
	return n.fakeNode.Edits(ctx, edits)
}

func (n waitingNode) Summaries(ctx context.Context, docs []string) ([]docs.Summary, error) {
	n.meanwhile()
	return n.fakeNode.Summaries(ctx, docs)
}

func TestWallThatComesWhileARequestWaitsKeepsItsAnswerBack(t *testing.T) {
	const edit = `"id":"ann:1","base":"v1","patches":[{"at":0,"insert":"x"}]`
	for _, c := range []struct{ request, body, want string }{
		{"GET /v1/docs/contract", "", `"status":403`},
		{"GET /v1/docs/contract/passages", "", `"status":403`},
		{"GET /v1/docs", "", `"docs":[]`},
		{"POST /mcp", `{"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":"read","arguments":{"doc":"contract","from":0,"to":99}}}`, "forbidden"},
		// These were applied, which a 4xx would deny.
		{edits, "{" + edit + "}", `"status":503`},
		{"POST /v1/edits", `{"edits":[{"doc":"contract",` + edit + `}]}`, `"status":503`},
	} {
		r := newSecureRig(t)
		s := newServer(t.Context(), waitingNode{r.node, func() { r.wallOff("ann") }}, r.server.Options)
		got := serveDirectly(s, r.as("ann", auth.Editor, "*"), c.request, strings.NewReader(c.body)).Body.String()
		if !strings.Contains(got, c.want) || strings.Contains(got, "Parties") {
			t.Errorf("%s: %s", c.request, got)
		}
	}
}

func TestRevocationDuringAToolCallIsRefusedAsSuch(t *testing.T) {
	r := newSecureRig(t)
	answered := make(chan struct{})
	defer close(answered)
	s := newServer(t.Context(), waitingNode{r.node, func() {
		r.list().Revoke(t.Context(), auth.Revocation{Name: "ann", At: time.Now()})
		select {
		case <-answered:
		case <-time.After(time.Second):
		}
	}}, r.server.Options)
	call := toolCall("read", `{"doc":"contract","from":0,"to":99}`)
	if w := serveDirectly(s, r.as("ann", auth.Editor, "*"), "POST /mcp", strings.NewReader(call)); w.Code != 401 {
		t.Errorf("%d %s", w.Code, w.Body)
	}
}

func TestRevocationEndsAnAnswerThatGoesUnread(t *testing.T) {
	r := newSecureRig(t)
	r.put("large", strings.Repeat("x", 32<<20)) // more than sockets hold
	ended := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		defer close(ended)
		r.server.ServeHTTP(w, request)
	}))
	defer server.Close()
	r.url = server.URL
	unread := r.open("GET /v1/docs/large", nil, r.as("idler", auth.Reader, "*"))
	defer unread.Body.Close()
	r.list().Revoke(t.Context(), auth.Revocation{Name: "idler", At: time.Now()})
	select {
	case <-ended:
	case <-time.After(30 * time.Second):
		t.Fatal("the handler still waits for its reader")
	}
	if _, err := io.Copy(io.Discard, unread.Body); err == nil {
		t.Error("the answer passes for a whole one")
	}
}

// slowClient lets something happen during each write.
type slowClient struct {
	*httptest.ResponseRecorder
	meanwhile func()
}

func (c slowClient) Write(b []byte) (int, error) {
	c.meanwhile()
	return c.ResponseRecorder.Write(b)
}

func TestRevocationDuringAnEventEndsACompressedWatchProperly(t *testing.T) {
	r := newSecureRig(t)
	request, w := httptest.NewRequest("GET", "/v1/docs/contract/watch", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", strings.TrimPrefix(r.as("ann", auth.Reader, "*"), "Authorization: "))
	request.Header.Set("Accept-Encoding", "gzip")
	r.server.ServeHTTP(slowClient{w, func() {
		if w.Flushed { // The headers have gone, so this is an event.
			r.list().Revoke(t.Context(), auth.Revocation{Name: "ann", At: time.Now()})
		}
	}}, request)
	events, err := gzip.NewReader(w.Body)
	if err == nil {
		_, err = io.Copy(io.Discard, events)
	}
	if err != nil {
		t.Errorf("the stream did not end properly: %v", err)
	}
}
