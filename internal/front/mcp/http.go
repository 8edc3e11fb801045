package mcp

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	// batchVersion is the one version of MCP that has batches. It is also that of a request which names none.
	batchVersion = "2025-03-26"
	maxBatch     = 16
)

// addressHeader brings a client's address through the library, which gives a tool only the headers. Serve overwrites any that a client sends.
const addressHeader = "Quillmesh-Remote-Address"

// Handler serves MCP over HTTP, without sessions.
type Handler struct{ library http.Handler }

// IsStale reports whether a read of a document or, for "", of them all would now be marked as stale.
type IsStale func(ctx context.Context, doc string) bool

// NewHandler returns one whose tools call api within the process.
func NewHandler(api http.Handler, isStale IsStale, patience time.Duration) Handler {
	server := newServer(func(r *sdk.CallToolRequest) (*client.Client, error) {
		inProcess := &http.Client{Transport: transport{api, isStale, r.Extra.Header.Get(addressHeader)}}
		return client.New(client.Config{URLs: []string{"http://node"}, Credential: credentialOf(r), HTTP: inProcess})
	}, patience)
	return Handler{sdk.NewStreamableHTTPHandler(func(*http.Request) *sdk.Server { return server.Server }, &sdk.StreamableHTTPOptions{
		Stateless: true, JSONResponse: true,
		DisableLocalhostProtection: true, // the API has its own, which also works behind a proxy
	})}
}

// Serve answers a request whose body the caller has read, within its bounds. It has each answer's bytes charged before
// it goes on, and begins no message of a batch after ctx has ended. If it returns an error it has written nothing.
//
// The library is given one message at a time, since it would run all of a batch at once. And it ends,
// and lets its several copies of an answer go, before a client that may never read is sent one.
func (h Handler) Serve(ctx context.Context, w http.ResponseWriter, r *http.Request, body []byte, charge func(bytes int) error) error {
	messages, isBatch, refusal := messagesOf(r, body)
	if refusal != nil {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusBadRequest)
		writeError(w, nil, refusal)
		return nil
	}
	r = r.Clone(r.Context())
	r.Header.Set(addressHeader, r.RemoteAddr)
	var answers []json.RawMessage
	for i, message := range messages {
		if isBatch && ctx.Err() != nil {
			return problem.New(problem.Overloaded, "this batch took too long, and some of it has been done: send its messages one at a time")
		}
		request, answer := *r, response{header: http.Header{}, status: http.StatusOK}
		request.Body = io.NopCloser(bytes.NewReader(message))
		h.library.ServeHTTP(&answer, &request)
		if err := charge(answer.Len()); err != nil {
			return err
		}
		// What the library has against the request's headers, it finds at the first message, before anything has been
		// done.
		refusesRequest := answer.isPlainRefusal() && answer.codeOfRefusal() == 0 && i == 0
		if answer.isPlainRefusal() && !refusesRequest {
			answer = refusalOf(message, answer, isBatch)
		}
		if !isBatch || refusesRequest {
			maps.Copy(w.Header(), answer.header)
			w.WriteHeader(answer.status)
			answer.WriteTo(w)
			return nil
		}
		if answer.Len() > 0 { // A notification has no answer.
			answers = append(answers, answer.Bytes())
		}
	}
	if len(answers) == 0 {
		w.WriteHeader(http.StatusAccepted)
		return nil
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	json.NewEncoder(w).Encode(answers)
	return nil
}

func (w *response) isPlainRefusal() bool {
	return w.status >= http.StatusBadRequest && w.header.Get("Content-Type") != "application/json"
}

// codeOfRefusal gives JSON-RPC's code for the words with which the library refuses one message, or 0 for any others.
func (w *response) codeOfRefusal() int64 {
	switch {
	case bytes.HasPrefix(w.Bytes(), []byte("JSON RPC not handled")):
		return jsonrpc.CodeMethodNotFound
	case bytes.HasPrefix(w.Bytes(), []byte("invalid request")):
		return jsonrpc.CodeInvalidRequest
	}
	return 0
}

// refusalOf turns a refusal in plain text into that message's own answer. A status of 4xx would speak for all of a
// batch.
func refusalOf(message json.RawMessage, plain response, isInBatch bool) response {
	var call struct{ ID json.RawMessage }
	_ = json.Unmarshal(message, &call) // messagesOf has decoded it.
	code := cmp.Or(plain.codeOfRefusal(), jsonrpc.CodeInvalidRequest)
	refusal := &jsonrpc.Error{Code: code, Message: strings.TrimSpace(plain.String())}
	answer := response{header: http.Header{"Content-Type": {"application/json"}}, status: http.StatusOK}
	if call.ID == nil {
		if isInBatch || code == jsonrpc.CodeMethodNotFound { // A notification has no answer, even an unknown one.
			return response{status: http.StatusAccepted}
		}
		answer.status = http.StatusBadRequest
	}
	writeError(&answer, call.ID, refusal)
	return answer
}

func writeError(w io.Writer, id json.RawMessage, refusal *jsonrpc.Error) {
	json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": id, "error": refusal})
}

// messagesOf refuses what is no JSON-RPC in that protocol's own terms, where the library would answer with plain text.
func messagesOf(r *http.Request, body []byte) (messages []json.RawMessage, isBatch bool, refusal *jsonrpc.Error) {
	invalid := func(format string, args ...any) *jsonrpc.Error {
		return &jsonrpc.Error{Code: jsonrpc.CodeInvalidRequest, Message: fmt.Sprintf(format, args...)}
	}
	if !json.Valid(body) {
		return nil, false, &jsonrpc.Error{Code: jsonrpc.CodeParseError, Message: "the body is not JSON"}
	}
	isBatch = json.Unmarshal(body, &messages) == nil
	switch {
	case !isBatch:
		messages = []json.RawMessage{body}
	case cmp.Or(r.Header.Get("Mcp-Protocol-Version"), batchVersion) != batchVersion:
		return nil, false, invalid("only MCP %s has batches: send one message in each request", batchVersion)
	case len(messages) == 0 || len(messages) > maxBatch:
		return nil, false, invalid("a batch must have 1 to %d messages", maxBatch)
	}
	for _, message := range messages {
		if _, err := jsonrpc.DecodeMessage(message); err != nil {
			return nil, false, invalid("this is no JSON-RPC message: %.200v", err)
		}
	}
	return messages, isBatch, nil
}

// transport answers a client's requests by calling a handler.
type transport struct {
	handler http.Handler
	isStale IsStale
	from    string // the address of the tool's caller, for the audit log
}

// RoundTrip leaves the handler behind when the tool's time is up, as a network would. Some give a request its full wait, whatever its context says.
func (t transport) RoundTrip(r *http.Request) (*http.Response, error) {
	w := &response{header: http.Header{}, status: http.StatusOK}
	served := make(chan error, 1)
	go func() {
		served <- problem.Surviving(func() error {
			request := r.Clone(r.Context())
			request.RemoteAddr = t.from
			t.includeEarlierCalls(request)
			t.handler.ServeHTTP(w, request)
			return nil
		})
	}()
	select {
	case err := <-served:
		if err != nil {
			panic(err) // It ends the tool, which would otherwise try again.
		}
		return &http.Response{StatusCode: w.status, Header: w.header, Body: io.NopCloser(&w.Buffer), Request: r}, nil
	case <-r.Context().Done():
		return nil, &client.Error{Status: http.StatusServiceUnavailable, Code: string(problem.Overloaded), Detail: "this site did not answer in time"}
	}
}

// includeEarlierCalls makes a read fresh. There are no sessions, so the caller's last edit may have gone to any site.
// A site that could only refuse such a read gives what it has, and says that it is stale.
func (t transport) includeEarlierCalls(r *http.Request) {
	query := r.URL.Query()
	if r.Method != http.MethodGet || query.Has("at") || query.Has("fresh") {
		return
	}
	doc := ""
	if rest, isAboutDocument := strings.CutPrefix(r.URL.Path, "/v1/docs/"); isAboutDocument {
		doc, _, _ = strings.Cut(rest, "/")
	}
	if !t.isStale(r.Context(), doc) {
		query.Set("fresh", "true")
		r.URL.RawQuery = query.Encode()
	}
}

type response struct {
	bytes.Buffer
	header http.Header
	status int
}

func (w *response) Header() http.Header    { return w.header }
func (w *response) WriteHeader(status int) { w.status = status }
