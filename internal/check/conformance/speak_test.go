package conformance

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// answer has the fields of every answer in the contract.
type answer struct {
	status int
	header http.Header
	body   string

	Code, Detail, Version, Text, Day string
	Length                           int
	Limit, Spent, Tokens             int64
	Stale, Duplicate                 bool
}

// outcome is a status, followed by its code if it has one.
func (a answer) outcome() string { return strings.TrimSpace(fmt.Sprint(a.status, " ", a.Code)) }

var patient = &http.Client{Timeout: time.Minute}

// ask takes "METHOD /path". It may be called from any goroutine.
func ask(t *testing.T, n *lab.Node, request, body string) (a answer) {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	r, _ := http.NewRequest(method, n.URL+path, strings.NewReader(body))
	response, err := patient.Do(r)
	if err != nil {
		t.Errorf("%s at %s: %v", request, n, err)
		return a
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	a.status, a.header, a.body = response.StatusCode, response.Header, string(content)
	_ = json.Unmarshal(content, &a) // A ledger is not one object.
	if a.status >= 400 && (a.header.Get("Content-Type") != "application/problem+json" || a.Code == "" || a.Detail == "") {
		t.Errorf("%s at %s: not a problem: %s", request, n, a.body)
	}
	if a.status == http.StatusTooManyRequests && a.header.Get("Retry-After") == "" {
		t.Errorf("%s at %s: no Retry-After", request, n)
	}
	return a
}

// want asks again after a 503 that it does not expect, as the contract tells a client to.
func want(t *testing.T, n *lab.Node, request, body, outcome string) (a answer) {
	t.Helper()
	eventually(t, request+" answered", func() bool {
		a = ask(t, n, request, body)
		return a.status != http.StatusServiceUnavailable || a.outcome() == outcome
	})
	if a.outcome() != outcome {
		t.Errorf("%s %.200s at %s: got %d %.200s, want %s", request, body, n, a.status, a.body, outcome)
	}
	return a
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for limit := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatalf("never saw: %s", what)
		}
	}
}

func create(t *testing.T, n *lab.Node, doc string) (version string) {
	t.Helper()
	eventually(t, doc+" created", func() bool {
		version = ask(t, n, "PUT /v1/docs/"+doc, "").Version
		return version != ""
	})
	return version
}

const (
	edits   = "POST /v1/docs/d/edits"
	insertX = `{"at":0,"insert":"x"}`
)

func edit(id, base string, tokens int, patches string) string {
	return fmt.Sprintf(`{"id":%q,"base":%q,"tokens":%d,"patches":[%s]}`, id, base, tokens, patches)
}

// watch returns a function that gives the name and data of the next event.
func watch(t *testing.T, n *lab.Node, query string) func() (string, answer) {
	response, err := patient.Get(n.URL + "/v1/docs/d/watch" + query)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { response.Body.Close() })
	next := events(response)
	return func() (string, answer) {
		event, a, err := next()
		must(t, err)
		return event, a
	}
}

// events is watch for a stream that is already open, and may be used from any goroutine.
func events(response *http.Response) func() (string, answer, error) {
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, 1<<20)
	return func() (event string, a answer, err error) {
		for lines.Scan() {
			switch field, value, _ := strings.Cut(lines.Text(), ": "); field {
			case "event":
				event = value
			case "data":
				err := json.Unmarshal([]byte(value), &a)
				return event, a, err
			}
		}
		return "", a, fmt.Errorf("the stream ended: %s, %v", response.Status, lines.Err())
	}
}
