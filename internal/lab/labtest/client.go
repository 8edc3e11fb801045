package labtest

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

// Client is a test's cluster, and speaks plain HTTP to it with any credential.
type Client struct {
	*lab.Cluster
	*testing.T
	HTTP  *http.Client
	Admin string // An administrator's credential.
}

// StartWithClient is Start, for a test that needs a Client.
func StartWithClient(t *testing.T, config lab.Config) Client {
	c := Client{T: t, Cluster: Start(t, config)}
	c.HTTP = &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS, MaxIdleConnsPerHost: 512}}
	t.Cleanup(c.HTTP.CloseIdleConnections)
	c.Admin = c.Credential("root", auth.Administrator)
	return c
}

// Issue returns a credential that lasts a day.
func (c Client) Issue(grant auth.Grant) string {
	token, _, err := c.Authority.Issue(grant, time.Now().Add(24*time.Hour))
	if err != nil {
		c.Fatal(err)
	}
	return token
}

// Reply has the fields of the answers that tests most often read.
type Reply struct {
	Status  int    `json:"-"` // 0 if there was no answer.
	Body    string `json:"-"`
	Receipt string `json:"-"` // The reservation of a model call.

	BrokenOff bool `json:"-"`

	Code, Version, Reservation, Text string
	Doc, ID, Model, Name, Node       string
	Tokens, Used, Held, Spent, Limit int64
	Overrun, Unrecovered             int64
	Duplicate, Stale                 bool
	Day, Expires                     time.Time
	Holds, Rows                      []Reply
}

func (r Reply) String() string { return fmt.Sprintf("%d %.300s", r.Status, strings.TrimSpace(r.Body)) }

// Open sends a request such as "GET /v1/pool", and leaves the answer unread.
func (c Client) Open(n *lab.Node, credential, request, body string) (*http.Response, error) {
	method, path, _ := strings.Cut(request, " ")
	q, err := http.NewRequestWithContext(c.Context(), method, n.URL+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	if credential != "" {
		q.Header.Set("Authorization", "Bearer "+credential)
	}
	return c.HTTP.Do(q)
}

// Once sends such a request, and reads the answer.
func (c Client) Once(n *lab.Node, credential, request, body string) Reply {
	response, err := c.Open(n, credential, request, body)
	if err != nil {
		return Reply{Body: err.Error()}
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	r := Reply{Status: response.StatusCode, Body: string(data), Receipt: response.Header.Get("Quillmesh-Reservation"), BrokenOff: err != nil}
	_ = json.Unmarshal(data, &r) // Some answers are not JSON.
	return r
}

// Do repeats a request while its outcome is unknown, for up to 30 seconds.
func (c Client) Do(n *lab.Node, credential, request, body string) Reply {
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		r := c.Once(n, credential, request, body)
		if r.Status != 0 && r.Status != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return r
		}
	}
}

// Want ends the test unless a reply has the given status.
func (c Client) Want(status int, r Reply) Reply {
	c.Helper()
	if r.Status != status {
		c.Fatalf("got %v, want %d", r, status)
	}
	return r
}

// Eventually waits for up to a minute.
func (c Client) Eventually(what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("waited in vain for %s", what)
		}
	}
}
