package drive

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

const (
	// timeout is longer than the contract's 5 s, so that a late answer is recorded as one.
	timeout = 7 * time.Second
	// maxInFlight bounds the reads, and the edits, that wait on one node; beyond it clients go elsewhere.
	maxInFlight = 600
)

// NewHTTP returns an HTTP client fit for the load. The TLS configuration may be nil.
func NewHTTP(config *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: 2 * maxInFlight, IdleConnTimeout: 20 * time.Second}}
}

// another returns a client like the given one, with connections of its own.
func another(client *http.Client, http2 bool) *http.Client {
	transport := client.Transport.(*http.Transport).Clone()
	transport.ForceAttemptHTTP2 = http2
	return &http.Client{Transport: transport}
}

// carrier picks the connections for a request. It draws nothing from the seed, whose load so stays the same.
func (d *Driver) carrier(path string) *http.Client {
	switch roll := rand.IntN(5); {
	case d.Mixed && roll == 0:
		return d.http2
	case d.Mixed && roll > 1 && strings.HasSuffix(path, "/edits"):
		return d.editsOnly
	}
	return d.HTTP
}

// slots are kept apart for reads and edits, so that a cut-off node is still read while edits wait on it.
type slots [2]chan struct{}

const reading, editing = 0, 1

func newSlots() slots {
	return slots{make(chan struct{}, maxInFlight), make(chan struct{}, maxInFlight)}
}

// take takes a slot at the given node or, if that is overloaded, at the next that is not.
func (r *Round) take(node, kind int) (at int, release func()) {
	release = func() { <-r.slots[at][kind] }
	for i := range r.Nodes {
		at = (node + i) % len(r.Nodes)
		select {
		case r.slots[at][kind] <- struct{}{}:
			return at, release
		default:
		}
	}
	at = node
	r.slots[at][kind] <- struct{}{}
	return at, release
}

// elsewhere returns a node at another site, if there is one.
func (r *Round) elsewhere(node int, random *rand.Rand) int {
	start := random.IntN(len(r.Nodes))
	for i := range r.Nodes {
		if other := (start + i) % len(r.Nodes); r.Nodes[other].Site != r.Nodes[node].Site {
			return other
		}
	}
	return start
}

func (d *Driver) send(ctx context.Context, credential string, node int, method, path string, body any) (*http.Response, error) {
	var content io.Reader
	if body != nil {
		encoded, err := json.Marshal(body)
		if err != nil {
			return nil, err
		}
		content = bytes.NewReader(encoded)
	}
	request, err := http.NewRequestWithContext(ctx, method, d.Nodes[node].URL+path, content)
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if credential != "" {
		request.Header.Set("Authorization", "Bearer "+credential)
	}
	return d.carrier(path).Do(request)
}

// call makes one request, and decodes a successful answer into answer, unless that is nil.
func (r *Round) call(ctx context.Context, node int, method, path string, body, answer any) record.Call {
	return r.callAs(ctx, r.Credential, node, method, path, body, answer)
}

// callAs is call with another credential than the administrator's.
func (r *Round) callAs(ctx context.Context, credential string, node int, method, path string, body, answer any) record.Call {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c := record.Call{Node: node, Sent: r.Now()}
	response, err := r.send(ctx, credential, node, method, path, body)
	var content []byte
	if err == nil {
		content, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	c.Done = r.Now()
	if err != nil {
		c.TimedOut = errors.Is(err, context.DeadlineExceeded)
		return c
	}
	c.Status, c.RetryAfter = response.StatusCode, response.Header.Get("Retry-After") != ""
	var problem struct{ Code, Detail string }
	if !c.OK() {
		answer = &problem
	}
	if answer != nil && json.Unmarshal(content, answer) != nil {
		c.Status, problem.Code, problem.Detail = -c.Status, "not JSON", string(content[:min(len(content), 200)])
	}
	if marked, ok := answer.(interface{ takeHeaders(http.Header) }); ok {
		marked.takeHeaders(response.Header)
	}
	c.Code = problem.Code
	if c.Status != http.StatusTooManyRequests && c.Status != http.StatusServiceUnavailable {
		c.Detail = problem.Detail
	}
	return c
}

// read makes the read that is described, at the given node.
func (r *Round) read(ctx context.Context, node int, read *record.Read) {
	query := url.Values{}
	if read.To != 0 {
		query.Set("from", strconv.Itoa(read.From))
		query.Set("to", strconv.Itoa(read.To))
	}
	switch {
	case read.Fresh:
		query.Set("fresh", "true")
	case read.After != "":
		query.Set("after", read.After)
	case read.At != "":
		query.Set("at", read.At)
	}
	if read.Search {
		r.search(ctx, node, read, query)
		return
	}
	read.Call = r.call(ctx, node, http.MethodGet, "/v1/docs/"+read.Doc+"?"+query.Encode(), nil, &read.Answer)
}

// post sends an edit once, to the given node.
func (r *Round) post(ctx context.Context, node int, doc string, request record.Request) (a record.Attempt) {
	if r.Batches && fitsBatch(request) && rand.IntN(2) == 0 { // Not from the seed, whose load so stays the same.
		return r.postInBatch(ctx, node, doc, request)
	}
	path, body := "/edits", any(request)
	if request.Quote != nil {
		path, body = "/replace", replacement{request.ID, request.Base, request.Tokens, request.Reservation, request.Quote}
	}
	a.Call = r.call(ctx, node, http.MethodPost, "/v1/docs/"+doc+path, body, &a.Ack)
	return a
}

// persist repeats a step until it succeeds or the patience runs out, and returns its last error.
func (r *Round) persist(ctx context.Context, step func() error) error {
	for deadline := time.Now().Add(r.Patience); ; {
		err := step()
		if err == nil || time.Now().After(deadline) || !sleep(ctx, 50*time.Millisecond) {
			return err
		}
	}
}
