package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"quillmesh.dev/quillmesh/client/lookout"
)

// avoidFor is how long a node that failed is passed over, if another works.
const avoidFor = 10 * time.Second

type node struct {
	url     string
	failed  time.Time
	heard   time.Time // when it last answered, so that a connection to it is open
	dialled time.Time // when it was last asked only for that
}

func (n *node) failedLately() bool { return time.Since(n.failed) <= avoidFor }

// nodeAt needs the client's lock. It returns nil for a URL that the client was not given.
func (c *Client) nodeAt(url string) *node {
	if i := slices.IndexFunc(c.nodes, func(n node) bool { return n.url == url }); i >= 0 {
		return &c.nodes[i]
	}
	return nil
}

// pick returns the nearest node that has not failed lately, or else the one that failed longest ago.
func (c *Client) pick() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	best := c.nodes[0]
	for _, n := range c.nodes {
		if !n.failedLately() {
			return n.url
		}
		if n.failed.Before(best.failed) {
			best = n
		}
	}
	return best.url
}

// report notes how an attempt at a node went.
func (c *Client) report(url string, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.nodes {
		if n := &c.nodes[i]; n.url == url {
			n.failed = time.Time{}
			if err != nil {
				n.failed = time.Now()
			}
		}
	}
}

// retry makes attempts, each at the best node just then, until one succeeds or is refused for good.
func (c *Client) retry(ctx context.Context, attempt func(node string) error) error {
	return c.retryFor(ctx, "", attempt)
}

// retryCounting keeps the number of the attempt in count, which one that has worked for a while may set back.
func (c *Client) retryCounting(ctx context.Context, doc string, count *int, attempt func(node string) error) error {
	var last error
	for *count = 1; ; *count++ {
		node := c.pickFor(doc)
		err := attempt(node)
		tries := *count
		if isTooOld(err) {
			var unclear error
			unclear, err = c.atNewerNode(node, err, attempt)
			last = cmp.Or(unclear, last)
		}
		if refusal := final(err); refusal != nil {
			refusal.Uncertain = last != nil
			return err
		}
		if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted && tries >= len(c.nodes) {
			return err
		}
		if err != nil && ctx.Err() != nil {
			return errors.Join(err, last)
		}
		c.report(node, err)
		if err == nil {
			return nil
		}
		last = err
		if tries%len(c.nodes) == 0 && !pause(ctx, tries/len(c.nodes), err) {
			return errors.Join(ctx.Err(), last)
		}
	}
}

// pause waits after every node has failed once more, and reports whether to go on.
func pause(ctx context.Context, rounds int, cause error) bool {
	wait := 25 * time.Millisecond << min(rounds, 5)
	if e, ok := errors.AsType[*Error](cause); ok {
		wait = max(wait, e.RetryAfter)
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(wait + rand.N(wait/2)):
		return true
	}
}

// A request must be safe to repeat.
type request struct {
	method, path string
	query        url.Values
	header       http.Header
	body         any // sent as JSON unless nil
	// leavesDocument is set if the request is no GET, and yet changes nothing that a read of its document gives.
	leavesDocument bool
}

// rawBody is a request's body that is sent as it is.
type rawBody struct {
	contentType string
	content     []byte
}

// call gets a request answered by some node, and decodes the answer unless that is nil. Later reads include whatever it changes in a document.
func (c *Client) call(ctx context.Context, r request, answer any) error {
	return c.retry(ctx, func(node string) error {
		err := c.callAt(ctx, node, r, answer)
		if doc := r.changedDocument(); err == nil && doc != "" {
			c.wrote(doc, "", "")
		}
		return err
	})
}

func (r request) changedDocument() string {
	rest, isAboutDocument := strings.CutPrefix(r.path, "/v1/docs/")
	if !isAboutDocument || r.method == http.MethodGet || r.leavesDocument {
		return ""
	}
	escaped, _, _ := strings.Cut(rest, "/")
	doc, _ := url.PathUnescape(escaped) // docPath made it.
	return doc
}

// callAt makes one attempt.
func (c *Client) callAt(ctx context.Context, node string, r request, answer any) error {
	response, err := c.open(ctx, node, r)
	if err != nil {
		return err
	}
	defer response.Close()
	if answer == nil {
		return nil
	}
	return json.NewDecoder(response).Decode(answer)
}

// open sends a request and returns the body of a successful answer.
func (c *Client) open(ctx context.Context, node string, r request) (*body, error) {
	if err := r.checkPath(); err != nil {
		return nil, err
	}
	request, err := c.build(node, r)
	if err != nil {
		return nil, badRequest(err.Error())
	}
	b := c.newBody(ctx, node, lookout.TimeToSend(request.ContentLength))
	answered := c.lookout.Sending(node, request.ContentLength)
	response, err := c.http.Do(request.WithContext(b.ctx))
	answered()
	if err != nil {
		b.Close()
		return nil, err
	}
	b.endWait()
	b.stream, b.stale = response.Body, response.Header.Get("Quillmesh-Stale") == "true"
	// A proxy that compresses marks an ETag as weak. A node of release 0.3 takes it back only without that mark.
	b.etag = ETag(strings.TrimPrefix(response.Header.Get("ETag"), "W/"))
	b.endMark, b.date = response.Header.Get("Quillmesh-End-Mark"), response.Header.Get("Date")
	if response.StatusCode >= 300 {
		defer b.Close()
		response.Body = b // so that this wait is bounded too
		return nil, fmt.Errorf("%s: %w", node, readError(response).explainIfTooOld(request.URL.Path))
	}
	c.lookout.Heard(node)
	c.standBy(node)
	return b, nil
}

func badRequest(detail string) *Error {
	return &Error{Status: http.StatusBadRequest, Code: "bad_request", Detail: detail}
}

// checkPath refuses a step that a proxy may take out. Only a POST has one rightly, as the ID of a suggestion or a comment.
func (r request) checkPath() error {
	if r.method != http.MethodPost && path.Clean(r.path) != r.path {
		return badRequest(`a name must not be empty, "." or ".."`)
	}
	return nil
}

func (c *Client) build(node string, r request) (*http.Request, error) {
	var content bytes.Buffer
	contentType := "application/json"
	if raw, isRaw := r.body.(rawBody); isRaw {
		content, contentType = *bytes.NewBuffer(raw.content), raw.contentType
	} else if r.body != nil {
		if err := encode(&content, r.body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequest(r.method, node+r.pathToSend(content.Bytes()), &content)
	if err != nil {
		return nil, err
	}
	request.URL.RawQuery = r.query.Encode()
	maps.Copy(request.Header, r.header)
	if r.body != nil {
		request.Header.Set("Content-Type", contentType)
	}
	if c.credential != "" {
		request.Header.Set("Authorization", "Bearer "+c.credential)
	}
	return request, nil
}

// encode refuses a string that is not UTF-8, as one is that was cut within a character. The usual encoder would write U+FFFD there.
func encode(into *bytes.Buffer, v any) error {
	return jsonv2.MarshalWrite(into, v, jsonv1.DefaultOptionsV1(), jsontext.EscapeForHTML(false), jsontext.AllowInvalidUTF8(false))
}

// idInPath puts a DEL, which a node drops, before each step of dots in an ID such as "ann/../../../lease".
// A proxy that decodes paths would otherwise resolve them, and send the request to another document.
func idInPath(id string) string {
	steps := strings.Split(id, "/")
	for i, step := range steps {
		if len(steps) > 1 && (step == "." || step == "..") {
			steps[i] = "\x7f" + step
		}
	}
	return url.PathEscape(strings.Join(steps, "/"))
}

func docPath(doc string) string {
	if strings.Trim(doc, ".") == "" { // as a path it would be redirected, and another answer taken for the document
		return "/v1/docs/" + strings.Repeat("%2E", len(doc))
	}
	return "/v1/docs/" + url.PathEscape(doc)
}
