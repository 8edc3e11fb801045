package api

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/ops/docs"
)

const contract = `# Sale

1. Parties
Zoë 😀 sells to the Buyer.

2. Term
2.1 The Buyer may terminate on notice.
2.2 The Seller may terminate for cause.

# Annex
None.
`

// rig is the API on a socket, over a fake node that holds the contract at version v1.
type rig struct {
	*testing.T
	node   *fakeNode
	server *server
	url    string
}

func newRig(t *testing.T, options Options) *rig {
	r := &rig{T: t, node: newFakeNode()}
	r.put("contract", contract)
	options.Providers = standInProviders(t)
	r.server = newServer(t.Context(), r.node, options)
	listener := httptest.NewUnstartedServer(nil)
	listener.Config = Server(r.server).Server
	listener.Start()
	t.Cleanup(listener.Close)
	r.url = listener.URL
	return r
}

func (r *rig) put(doc, text string) {
	r.node.Create(r.Context(), doc)
	if _, err := r.node.Edit(r.Context(), docs.Edit{Doc: doc, ID: "seed", Base: "v0", Patches: []docs.Patch{{Insert: text}}}); err != nil {
		r.Fatal(err)
	}
}

// open takes "METHOD /path", and headers as "Name: value".
func (r *rig) open(request string, body io.Reader, headers ...string) *http.Response {
	r.Helper()
	method, path, _ := strings.Cut(request, " ")
	req, err := http.NewRequestWithContext(r.Context(), method, r.url+path, body)
	if err != nil {
		r.Fatal(err)
	}
	for _, header := range headers {
		if name, value, _ := strings.Cut(header, ": "); name == "Host" {
			req.Host = value
		} else if name != "" {
			req.Header.Set(name, value)
		}
	}
	response, err := http.DefaultClient.Do(req)
	if err != nil {
		r.Fatalf("%s: %v", request, err)
	}
	r.Cleanup(func() { response.Body.Close() })
	return response
}

type answer struct {
	*http.Response
	body string
	code string
}

// do checks the form of every error that it meets. It reads nothing of a stream of events.
func (r *rig) do(request, body string, headers ...string) answer {
	r.Helper()
	return r.finish(request, r.open(request, strings.NewReader(body), headers...))
}

func (r *rig) finish(request string, response *http.Response) answer {
	r.Helper()
	defer response.Body.Close()
	a := answer{Response: response}
	if a.Header.Get("Content-Type") == "text/event-stream" {
		return a
	}
	bytes, err := io.ReadAll(a.Body)
	if err != nil {
		r.Fatalf("%s: %v", request, err)
	}
	if a.body = strings.TrimSpace(string(bytes)); a.StatusCode >= 400 {
		var p problemAnswer
		err := json.Unmarshal(bytes, &p)
		proper := a.Header.Get("Content-Type") == "application/problem+json" && p.Status == a.StatusCode && p.Detail != ""
		if dialectOf(request) != nil { // A model call's errors have its provider's shape.
			proper = a.Header.Get("Content-Type") == "application/json" && p.Code != "" && strings.Contains(a.body, `"message":`)
		}
		if err != nil || !proper {
			r.Errorf("%s: %d is not a proper problem: %s", request, a.StatusCode, a.body)
		}
		a.code = string(p.Code)
	}
	return a
}

// want checks that a request's answer has a status, and holds each of some fragments.
func (r *rig) want(request, body string, status int, fragments ...string) answer {
	r.Helper()
	a := r.do(request, body)
	if a.StatusCode != status {
		r.Errorf("%s %s: status %d, want %d: %s", request, body, a.StatusCode, status, a.body)
	}
	for _, fragment := range fragments {
		if !strings.Contains(a.body, fragment) {
			r.Errorf("%s %s:\n got %s\nwant %s", request, body, a.body, fragment)
		}
	}
	return a
}

func (r *rig) eventually(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("never: %s", what)
		}
	}
}

// nextEvent returns the data of the next event of a kind.
func (r *rig) nextEvent(lines *bufio.Scanner, kind string) string {
	r.Helper()
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline) && lines.Scan(); {
		if lines.Text() == "event: "+kind && lines.Scan() {
			return strings.TrimPrefix(lines.Text(), "data: ")
		}
	}
	r.Fatalf("no %s event: %v", kind, lines.Err())
	return ""
}
