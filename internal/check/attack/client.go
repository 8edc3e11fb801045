package attack

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

// client sends bare requests under one credential. A site is an index in the cluster's nodes.
type client struct {
	cluster     *lab.Cluster
	name, token string
	http        *http.Client
	stingy      *http.Client // takes no more of an answer than is read
	helper      *client      // creates documents for a role that may not
	edits       atomic.Int64

	mu       sync.Mutex
	statuses map[int]int
	refusals map[string]int // by site and detail
}

func newClient(cluster *lab.Cluster, name string, role auth.Role) *client {
	token, _, err := cluster.Authority.Issue(auth.Grant{Name: name, Role: role, Docs: []string{"*"}}, time.Now().Add(24*time.Hour))
	if err != nil {
		panic(err) // The names and roles are this package's own.
	}
	transport := &http.Transport{TLSClientConfig: cluster.TLS.Clone(), MaxIdleConnsPerHost: auth.DefaultConnections}
	stingy := &http.Transport{TLSClientConfig: cluster.TLS.Clone(), ForceAttemptHTTP2: true, DisableCompression: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
	return &client{
		cluster: cluster, name: name, token: token, http: &http.Client{Transport: transport}, stingy: &http.Client{Transport: stingy},
		statuses: map[int]int{}, refusals: map[string]int{},
	}
}

// answer has the fields that any caller needs, if the body was short.
type answer struct {
	status     int // 0 if none came
	Version    string
	Length     int
	Detail     string
	Backfilled bool
	Disk       struct{ Warning string }
}

func (a answer) ok() bool { return a.status/100 == 2 }

// final reports whether the same request would fare no better.
func (a answer) final() bool { return a.status != 0 && a.status < 500 }

// open takes a route such as "GET /v1/me".
func (c *client) open(ctx context.Context, site int, route string, body []byte) (*http.Response, error) {
	return c.openBy(ctx, c.http, site, route, body)
}

func (c *client) openBy(ctx context.Context, by *http.Client, site int, route string, body []byte) (*http.Response, error) {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(ctx, method, c.cluster.Nodes[site].URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Accept", "application/json, text/event-stream")
	return by.Do(request)
}

// ignore leaves a good answer unread for a while. Unlike those of stall, no socket's buffer takes it off the node.
func (c *client) ignore(ctx context.Context, site int, route string, body []byte, d time.Duration) {
	response, err := c.openBy(ctx, c.stingy, site, route, body)
	if err != nil {
		pause(ctx, 50*time.Millisecond)
		return
	}
	defer response.Body.Close()
	if c.count(response.StatusCode); response.StatusCode != http.StatusOK {
		d = 250 * time.Millisecond
	}
	pause(ctx, d)
}

// send pauses after a refusal, since the clients share the nodes' cores.
func (c *client) send(ctx context.Context, site int, route string, body []byte) (a answer) {
	response, err := c.open(ctx, site, route, body)
	if err == nil {
		defer response.Body.Close()
		a.status = response.StatusCode
		start, _ := io.ReadAll(io.LimitReader(response.Body, 64<<10))
		json.Unmarshal(start, &a)
		io.Copy(io.Discard, response.Body)
	} else {
		a.Detail = err.Error()
	}
	c.count(a.status)
	if !a.ok() {
		c.noteRefusal(site, a)
		pause(ctx, 50*time.Millisecond)
	}
	return a
}

func (c *client) download(ctx context.Context, site int, path string) []byte {
	response, err := c.open(ctx, site, "GET "+path, nil)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return content
}

// until repeats a request until its answer is good.
func (c *client) until(ctx context.Context, site int, route string, body []byte, good func(answer) bool) error {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	var last answer
	for ctx.Err() == nil {
		a := c.send(ctx, site, route, body)
		if good(a) {
			return nil
		}
		if ctx.Err() == nil {
			last = a
		}
		pause(ctx, 5*time.Millisecond)
	}
	return fmt.Errorf("%s got no good answer in %v; the last was %d %s", route, giveUpAfter, last.status, last.Detail)
}

// insist repeats a request until its answer is final.
func (c *client) insist(ctx context.Context, site int, route string, body []byte) (last answer) {
	c.until(ctx, site, route, body, func(a answer) bool {
		last = a
		return a.final()
	})
	return last
}

// stall begins a request, and for a while neither finishes it nor reads its answer.
func (c *client) stall(ctx context.Context, site int, route string, declared int, body []byte, d time.Duration) {
	dialer := tls.Dialer{Config: c.cluster.TLS}
	conn, err := dialer.DialContext(ctx, "tcp", c.cluster.Nodes[site].Listen)
	if err != nil {
		pause(ctx, 50*time.Millisecond)
		return
	}
	socket := conn.(*tls.Conn).NetConn().(*net.TCPConn)
	defer socket.Close()
	socket.SetReadBuffer(4096)
	conn.SetDeadline(time.Now().Add(d))
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n", route, c.token, declared)
	conn.Write(body)
	c.count(0)
	pause(ctx, d)
}

func (c *client) count(status int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.statuses[status]++
}

func (c *client) noteRefusal(site int, a answer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if a.status != 0 {
		c.refusals[fmt.Sprintf("%s at %s: %d %s", c.name, c.cluster.Nodes[site].Name, a.status, a.Detail)]++
	}
}

// listRefusals is for after the client's last request.
func (c *client) listRefusals() (list []byte) {
	for _, refusal := range slices.Sorted(maps.Keys(c.refusals)) {
		list = fmt.Appendf(list, "%7d %s\n", c.refusals[refusal], refusal)
	}
	return list
}

func (c *client) tally() map[int]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.statuses)
}

func (c *client) newID() string { return fmt.Sprintf("%s:%d", c.name, c.edits.Add(1)) }

// editBody takes patches that are already JSON, without their brackets.
func (c *client) editBody(base, patches string) []byte {
	return fmt.Appendf(nil, `{"id":%q,"base":%q,"patches":[%s]}`, c.newID(), base, patches)
}

func (c *client) edit(ctx context.Context, site int, doc, base, patches string) answer {
	return c.insist(ctx, site, editRoute(doc), c.editBody(base, patches))
}

func (c *client) create(ctx context.Context, site int, doc string) answer {
	return c.insist(ctx, site, "PUT /v1/docs/"+doc, nil)
}

func editRoute(doc string) string { return "POST /v1/docs/" + doc + "/edits" }

// insertion takes text that is already escaped for JSON.
func insertion(text string) string { return `{"at":0,"insert":"` + text + `"}` }

func deletion(length int) string { return fmt.Sprintf(`{"at":0,"delete":%d}`, length) }
