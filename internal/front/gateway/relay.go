package gateway

import (
	"bytes"
	"cmp"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	maxAnswer        = 32 << 20 // or one event of a stream
	maxErrorBody     = 32 << 10
	firstAnswerBytes = 1 << 10
	// agentPatience is how long one write may wait for an agent, before the stream goes on without it.
	agentPatience = 10 * time.Second
	// keepAliveEvery is well within the 60 s after which nginx and most load balancers give up.
	keepAliveEvery = 20 * time.Second
	// shortestKey is the length under which a key is a test's, and too likely to be an ordinary word to be hidden.
	shortestKey = 8
)

var (
	// lenient is for reading what a provider sends, whose usage must be found if at all possible.
	lenient = json.JoinOptions(jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))

	relayedHeaders = []string{"Content-Type", "Retry-After", "Retry-After-Ms", "X-Should-Retry", "Request-Id", "X-Request-Id"}

	errBrokeOff = problem.New(problem.ProviderFailed, "the provider's answer broke off, so the call is charged in full: make it again")

	errAnswerTooLong = problem.New(problem.ProviderFailed, "this node has no memory for so long an answer, so the call is charged in full: make it again as a stream")
)

func (c *call) errOnlyReasoning() *problem.Error {
	return problem.New(problem.ProviderFailed, "the request has no cap, and the model spent all of the default %d tokens on reasoning, "+
		"which is charged: make it again with a larger %s", DefaultCap, c.Dialect.capField)
}

// agent is the client's end of a call. Once it has left, or is too slow, what is sent to it is dropped.
type agent struct {
	w      http.ResponseWriter
	lapsed func() bool

	mu   sync.Mutex
	gone bool
}

// keepAlive sends a stream a comment now and then, so that no proxy gives up on a model that reasons in silence.
func (a *agent) keepAlive() (stop func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var timer *time.Timer
	timer = time.AfterFunc(keepAliveEvery, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if timer != nil {
			a.write([]byte(":\n\n"))
			timer.Reset(keepAliveEvery)
		}
	})
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		timer.Stop()
		timer = nil
	}
}

func (a *agent) send(data []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.write(data)
}

func (a *agent) write(data []byte) {
	if a.gone || a.lapsed() {
		a.gone = true
		return
	}
	// Deadlines fail only on a writer with no connection under it, which cannot be slow.
	control := http.NewResponseController(a.w)
	_ = control.SetWriteDeadline(time.Now().Add(agentPatience))
	_, err := a.w.Write(data)
	a.gone = err != nil || control.Flush() != nil
	_ = control.SetWriteDeadline(time.Time{})
}

// finish breaks the connection if the agent has missed something, so that it cannot take the answer for a whole one.
func (a *agent) finish() error {
	if a.gone {
		panic(http.ErrAbortHandler)
	}
	return nil
}

func (c *call) begin(a *agent, response *http.Response) {
	for _, name := range relayedHeaders {
		if value := response.Header.Get(name); value != "" {
			a.w.Header().Set(name, string(c.withoutKey([]byte(value))))
		}
	}
	c.stopRetries(a.w.Header())
	a.w.Header().Set("Cache-Control", "no-store")
	a.w.WriteHeader(response.StatusCode)
}

func (c *call) withoutKey(data []byte) []byte {
	key := []byte(c.provider.key())
	if len(key) < shortestKey || !bytes.Contains(data, key) {
		return data
	}
	return bytes.ReplaceAll(data, key, []byte("[the provider's key]"))
}

// inAnswer is withoutKey for what the model wrote. It never sees the key, so one that is a word, as a local server's may be, is there as that word.
// It is given a body or an event, and the JSON within that.
func (c *call) inAnswer(whole, data []byte) []byte {
	key := c.provider.key()
	if strings.TrimFunc(key, unicode.IsLetter) == "" && bytes.Contains(data, []byte(key)) && !mayBeError(data) {
		return whole
	}
	return c.withoutKey(whole)
}

func mayBeError(data []byte) bool {
	var event struct {
		Type     string
		Error    any
		Response struct{ Error any }
	}
	return json.Unmarshal(data, &event, json.MatchCaseInsensitiveNames(true)) != nil || event.Type == "error" || event.Error != nil || event.Response.Error != nil
}

// relay passes a provider's answer on, and ends the call. giveUp breaks the provider's connection.
func (c *call) relay(a *agent, response *http.Response, giveUp func()) error {
	switch {
	case response.StatusCode/100 != 2:
		return c.relayError(a, response)
	case strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream"):
		return c.relayStream(a, response, giveUp)
	}
	body, err := c.readAnswer(response.Body)
	if err != nil {
		c.end(reading{})
		return err
	}
	read := c.readWhole(body)
	if c.boughtNothing(read) {
		c.end(read)
		return c.errOnlyReasoning()
	}
	c.thoughts.remember(c.model, read)
	body = c.inAnswer(body, body)
	lastByte := max(len(body)-1, 0)
	c.begin(a, response)
	a.send(body[:lastByte])
	c.end(read)
	a.send(body[lastByte:])
	return a.finish()
}

// readAnswer reads an answer whole, and counts any room that it needs beyond what was set aside for it.
func (c *call) readAnswer(from io.Reader) ([]byte, error) {
	body := make([]byte, 0, firstAnswerBytes)
	for len(body) < maxAnswer {
		if len(body) == cap(body) {
			size := min(2*len(body), maxAnswer)
			if !c.countAtLeast(len(c.body) + size) { // A short one fits in callBytes.
				return nil, errAnswerTooLong
			}
			body = append(make([]byte, 0, size), body...)
		}
		n, err := from.Read(body[len(body):cap(body)])
		if body = body[:len(body)+n]; err == io.EOF {
			return body, nil
		} else if err != nil {
			break
		}
	}
	return nil, errBrokeOff
}

func (c *call) readWhole(body []byte) reading {
	m := c.Dialect.newMeter(c.bounded)
	m.whole(body)
	read := m.reading()
	read.turnedAway = c.Dialect.turnsAway(failureIn(body))
	return read
}

// boughtNothing reports whether an answer is empty because of a cap that the agent knows nothing of.
func (c *call) boughtNothing(r reading) bool {
	return c.capSupplied && r.hasUsage() && r.onlyReasoning && r.output >= c.output
}

// readShort reads an error or a count. One that is cut short is not the provider's own.
func readShort(from io.Reader) (body []byte, cut bool) {
	body, err := io.ReadAll(io.LimitReader(from, maxErrorBody))
	return body, err != nil || len(body) == maxErrorBody
}

// turnsNodeAway gives the error for a status that only the operator can mend. The body of a 401 often quotes part of the key.
func (c *call) turnsNodeAway(status int) error {
	if status != http.StatusUnauthorized && status/100 != 3 {
		return nil
	}
	slog.Error("a provider turned this node away: check its URL and its key", "provider", c.Dialect.Name, "status", status)
	return problem.New(problem.ProviderFailed, "the provider answered %d to this node's key or URL, so nothing is charged: tell the operator", status)
}

func (c *call) readError(status int, body []byte) reading {
	read := c.readWhole(body)
	read.turnedAway = isRefusal(status, body) && !c.Dialect.isLate(failureIn(body))
	return read
}

func (c *call) relayError(a *agent, response *http.Response) error {
	body, cut := readShort(response.Body)
	status := response.StatusCode
	c.end(c.readError(status, body))
	switch {
	case status == http.StatusRequestTimeout:
		return errBrokeOff
	case status < http.StatusInternalServerError && c.paid: // A 4xx would say that nothing is charged.
		told := cmp.Or(failureIn(body), &failure{})
		return problem.New(problem.ProviderFailed, "the provider answered %d after its model had worked, so the call is charged: %.500s", status, c.withoutKey([]byte(told.Message)))
	}
	if err := c.turnsNodeAway(status); err != nil {
		return err
	}
	c.begin(a, response)
	body = c.withoutKey(body)
	if cut { // It may end with a part of the key.
		body = body[:max(len(body)-len(c.provider.key()), 0)]
	}
	a.send(body)
	return a.finish()
}
