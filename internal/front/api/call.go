package api

import (
	"bytes"
	"errors"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/problem"
)

// call is one request on its way through a handler.
type call struct {
	w       http.ResponseWriter // out, once the caller is known
	out     guardedWriter
	r       *http.Request
	who     caller
	needs   right
	changes bool   // see right.changes
	doc     string // checked, if the route has one
	matter  string // that the caller must be able to see, if the call is about one

	unknownFields *unknownFields

	req dispatch.Request // for its operations
	// The answer has all that was acknowledged before asOf. If freshAfter is set, it must have all from before that.
	asOf, freshAfter time.Time

	stopwatch stopwatch

	charged int // bytes counted against the credential
	// detail is what a handler adds to the audit record of its call, such as a new limit. It is never text of a document.
	detail string
	// announce saves that record. It is nil once it has, and for a route that has none.
	announce    func(patience time.Duration) error
	isEssential bool // it goes on though this node's disk fails, so another's must take its record
	// reads says that the record is of a read, so that the answer must not go without it.
	reads bool
	// isRepeat says that an earlier copy of the request made the change.
	isRepeat bool
	// issued is the credential that the call has made, for the same record.
	issued *auth.Credential
}

// chargeAnswer counts the text of an answer against the caller, who might never read it.
func (c *call) chargeAnswer(bytes int) error {
	if c.who.credential == nil {
		return nil
	}
	err := c.who.credential.ChargeAnswer(bytes)
	if err == nil {
		c.charged += bytes
	}
	return err
}

// jsonGrowth is what a byte of text can cost in reply: itself, and six more in a string that is encoded whole.
const jsonGrowth = 7

// chargePage is chargeAnswer for words that reply is to write.
func (c *call) chargePage(bytes int) error { return c.chargeAnswer(jsonGrowth * bytes) }

// leave ends a call that enter admitted.
func (c *call) leave() {
	if credential := c.who.credential; credential != nil {
		credential.ReleaseAnswer(c.charged)
		credential.Leave()
	}
}

// Header values are shared between responses, to spare the edit's path an allocation each.
var (
	jsonType    = []string{"application/json"}
	problemType = []string{"application/problem+json"}
	noStore     = []string{"no-store"}
)

// begin sets the headers of a JSON answer.
func (c *call) begin() {
	h := c.w.Header()
	h["Content-Type"], h["Cache-Control"] = jsonType, noStore
	c.markHeaders()
}

// beginFile sets the headers of any other answer.
func (c *call) beginFile(contentType string) {
	h := c.w.Header()
	h["Content-Type"], h["Cache-Control"] = []string{contentType}, noStore
	c.markHeaders()
}

// beginEventStream sets the headers of server-sent events.
func (c *call) beginEventStream() {
	h := c.w.Header()
	h.Set("Content-Type", "text/event-stream")
	h.Set("Cache-Control", "no-store")
	h.Set("X-Accel-Buffering", "no")
	if c.r.ProtoMajor == 1 {
		// A stream ends with its connection, so it needs no chunks, which would make three writes of one.
		h.Set("Transfer-Encoding", "identity")
	}
}

// reply answers 200. A failed write means that the client has gone, which is nobody's error.
func (c *call) reply(answer any) error {
	c.begin()
	writeJSON(c.w, answer)
	return nil
}

// replyWithText is reply for an answer whose first field called text has been left empty. It writes the text there, in pieces.
func (c *call) replyWithText(answer any, text string) error {
	const field = `"text":"`
	encoded, err := json.Marshal(answer)
	if err != nil {
		return err
	}
	before, after, _ := bytes.Cut(encoded, []byte(field))
	c.begin()
	if writeInPieces(c.w, encoded[:len(before)+len(field)], text) == nil {
		c.w.Write(append(after, '\n'))
	}
	return nil
}

func (c *call) replyNothing() error {
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

// writeJSON breaks the response off if the value cannot be encoded, since its status or its start may have been sent.
func writeJSON(w http.ResponseWriter, v any, options ...json.Options) {
	// An error's detail may quote a client's bytes.
	err := json.MarshalWrite(w, v, append(options, jsontext.AllowInvalidUTF8(true), json.Deterministic(true))...)
	if _, isOurs := errors.AsType[*json.SemanticError](err); isOurs {
		breakOff("an answer", err)
	}
	if err == nil {
		w.Write([]byte{'\n'})
	}
}

// Deadlines fail only on a writer with no connection under it, which cannot be slow.
func setReadDeadline(w http.ResponseWriter, within time.Duration) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(within))
}

func setWriteDeadline(w http.ResponseWriter, within time.Duration) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(within))
}

// query reads a request's parameters. It keeps the first error, so a handler checks once.
type query struct {
	url.Values
	err error
}

func (c *call) query() *query {
	values, err := url.ParseQuery(c.r.URL.RawQuery)
	q := &query{Values: values}
	if err != nil {
		q.refuse("the query is malformed: %v", err)
	}
	return q
}

func (q *query) refuse(format string, args ...any) {
	if q.err == nil {
		q.err = problem.New(problem.BadRequest, format, args...)
	}
}

func (q *query) number(name string, absent, least, most int) int {
	if !q.Has(name) {
		return absent
	}
	n, err := strconv.Atoi(q.Get(name))
	if err != nil || n < least || n > most {
		q.refuse("%s must be a whole number from %d to %d", name, least, most)
		return absent
	}
	return n
}

var pageSizeParameter = parameter{"limit", "integer", "at most 1,000; 100 if absent"}

// pageSize reads the pageSizeParameter, which most lists share. Whoever asks for more than a page can hold gets a full one, and its next.
func (q *query) pageSize() int { return min(q.number("limit", 100, 1, math.MaxInt), 1000) }

func (q *query) flag(name string) bool {
	if !q.Has(name) {
		return false
	}
	b, err := strconv.ParseBool(q.Get(name))
	if err != nil {
		q.refuse("%s must be true or false", name)
	}
	return b
}

// version refuses an empty one: ignoring it would quietly give another text than was asked for.
func (q *query) version(name string) string {
	if q.Has(name) && q.Get(name) == "" {
		q.refuse("%s is empty: give a version, or leave it out", name)
	}
	return q.Get(name)
}
