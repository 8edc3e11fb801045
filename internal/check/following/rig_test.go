package following

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

type event struct{ Kind, Doc, Matter, Version string }

func (e event) String() string { return strings.TrimSpace(e.Kind + " " + e.Doc) }

// editsIn counts the edits that a version has. Each document has one writer, so a version with as many has them all.
func editsIn(version string) (edits int) {
	data, _ := base64.RawURLEncoding.DecodeString(version)
	for i := 0; i < 3 && len(data) > 0; i++ {
		n, size := binary.Uvarint(data)
		edits, data = edits+int(n), data[size:]
	}
	return edits
}

type page struct {
	Events      []event
	Next        string
	More, Stale bool
}

type rig struct {
	labtest.Client
	ids int
}

func start(t *testing.T, config lab.Config) *rig {
	config.Delays = &lab.Delays{}
	r := &rig{Client: labtest.StartWithClient(t, config)}
	r.awaitFormat()
	return r
}

// awaitFormat is for a new cluster, whose nodes turn the newest format on a moment after one another.
func (r *rig) awaitFormat() {
	for _, n := range r.Nodes {
		r.Eventually("events are on", func() bool { return r.Once(n, r.Admin, "GET /v1/events", "").Status == http.StatusOK })
	}
}

func (r *rig) bringBack(nodes lab.Group, errs ...error) {
	for _, err := range append(errs, nodes.Start()) {
		if err != nil {
			r.Fatal(err)
		}
	}
	labtest.WaitReady(r.T, nodes)
}

func (r *rig) ok(n *lab.Node, credential, request, body string) labtest.Reply {
	r.Helper()
	reply := r.Do(n, credential, request, body)
	if reply.Status/100 != 2 {
		r.Fatalf("%s: %v", request, reply)
	}
	return reply
}

// write sends a request with a new ID, based on the document's newest text.
func (r *rig) write(n *lab.Node, doc, path, fields string) (id string, reply labtest.Reply) {
	r.Helper()
	r.ids++
	id, base := fmt.Sprint("admin:", r.ids), r.ok(n, r.Admin, "GET /v1/docs/"+doc+"?fresh=true", "").Version
	if r.Authority != nil {
		id = r.ok(n, r.Admin, "GET /v1/me", "").Name + ":" + fmt.Sprint(r.ids)
	}
	return id, r.ok(n, r.Admin, "POST /v1/docs/"+doc+path, fmt.Sprintf(`{"id":%q,"base":%q,%s}`, id, base, fields))
}

const someWords = `"patches":[{"at":0,"insert":"Rent is due. "}]`

func (r *rig) create(n *lab.Node, docs ...string) {
	r.Helper()
	for _, doc := range docs {
		r.ok(n, r.Admin, "PUT /v1/docs/"+doc, "")
		r.write(n, doc, "/edits", someWords)
	}
}

func (r *rig) page(n *lab.Node, credential, query string) (p page) {
	r.Helper()
	if err := json.Unmarshal([]byte(r.ok(n, credential, "GET /v1/events?"+query, "").Body), &p); err != nil || p.Next == "" || len(p.Next) > 2000 || p.Events == nil {
		r.Fatalf("the page is %+v: %v", p, err)
	}
	return p
}

// drain reads all that has been acknowledged, and moves the cursor on.
func (r *rig) drain(n *lab.Node, credential string, cursor *string, query string) (events []event) {
	r.Helper()
	r.ok(n, r.Admin, "GET /v1/docs?limit=1&fresh=true", "")
	r.Eventually("the pages end", func() bool {
		p := r.page(n, credential, query+"&after="+*cursor)
		for ; p.More; p = r.page(n, credential, query+"&after="+p.Next) {
			events = append(events, p.Events...)
		}
		events, *cursor = append(events, p.Events...), p.Next
		return !p.Stale
	})
	return events
}

// stream records server-sent events.
type stream struct {
	mu     sync.Mutex
	events []event
	lastID string
	close  context.CancelFunc
	ended  chan struct{}
}

// follow returns nil if the node does not begin a stream.
func (r *rig) follow(n *lab.Node, credential, query, lastID string) *stream {
	ctx, cancel := context.WithCancel(r.Context())
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/v1/events?"+query, nil)
	request.Header = http.Header{"Accept": {"text/event-stream"}, "Last-Event-Id": {lastID}, "Authorization": {"Bearer " + credential}}
	response, err := (&http.Client{Transport: r.HTTP.Transport}).Do(request)
	if err != nil || response.StatusCode != http.StatusOK {
		cancel()
		return nil
	}
	s := &stream{lastID: lastID, close: cancel, ended: make(chan struct{})}
	go func() {
		defer close(s.ended)
		defer response.Body.Close()
		fields := map[string]string{}
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			if name, value, _ := strings.Cut(lines.Text(), ": "); name != "" {
				fields[name] = value
				continue
			}
			s.take(fields)
			clear(fields)
		}
	}()
	return s
}

func (s *stream) take(fields map[string]string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var e event
	if json.Unmarshal([]byte(fields["data"]), &e) != nil || fields["event"] != "status" && e.Kind != fields["event"] {
		e.Kind = fmt.Sprint("malformed: ", fields)
	}
	if e.Kind != "" {
		s.events = append(s.events, e)
	}
	if fields["id"] != "" {
		s.lastID = fields["id"]
	}
}

func (s *stream) told() (events []event, lastID string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.events[:len(s.events):len(s.events)], s.lastID
}
