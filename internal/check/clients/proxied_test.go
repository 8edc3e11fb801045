package clients

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/standin"
)

func TestEveryClientWorksBehindNginx(t *testing.T) {
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Delays: &lab.Delays{}})
	fronts := map[string]*lab.Node{byDefault.name: startNginx(c, byDefault, c.Nodes), compressing.name: startNginx(c, compressing, c.Nodes)}
	var count atomic.Int64
	for name, makeDriver := range map[string]func(*testing.T) driver{
		"Go": func(*testing.T) driver { return goClient() }, "command": command, "tools": agentsTools, "TypeScript": typeScript, "Python": python,
	} {
		t.Run(name, func(t *testing.T) {
			d := makeDriver(t)
			var scenes errgroup.Group
			scenes.SetLimit(8)
			for _, r := range routesOf(c) {
				for setup, front := range fronts {
					if slices.Contains(d.has, r.name) {
						scenes.Go(func() error {
							t.Run(r.name+"/"+setup, func(t *testing.T) { checkThrough(newScene(t, c, r, count.Add(1)), d, front) })
							return nil
						})
					}
				}
			}
			_ = scenes.Wait()
		})
	}
}

// checkThrough holds that an operation succeeds, and that a write is made once.
func checkThrough(s *scene, d driver, front *lab.Node) {
	if lock := clusterWide[s.route.name]; lock != nil {
		lock.Lock()
		defer lock.Unlock()
	}
	w, isWrite := writes[s.route.name]
	s.prepare(w)
	// The scene was set at another site.
	s.Want(200, s.Do(s.Nodes[0], s.Admin, s.fill("GET "+text), ""))
	if isWrite {
		s.Do(s.Nodes[0], s.Admin, s.fill("GET "+w.shownBy), "")
	}
	s.facts.URLs = []string{front.URL}
	s.must(d.run(s, s.route.name))
	if isWrite {
		if shown := s.ask("GET " + w.shownBy); strings.Count(shown.Body, s.fill(w.shownAs)) != 1 {
			s.Fatalf("%s does not have %s once: %v", w.shownBy, w.shownAs, shown)
		}
	}
}

const publicURL = "http://contracts.example.com"

func TestStreamsIDsAndPagesPassThroughNginx(t *testing.T) {
	provider, err := standin.Start(nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(provider.Close)
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Sizes: [3]int{2, 1, 1}, Delays: &lab.Delays{}, Env: provider.Env(),
		Flags: append(provider.Flags(), "--public-url", publicURL, "--trusted-proxy", "127.0.0.1")})
	site, count := c.Site(lab.Varnholm), int64(0)
	play := func(name string, front *lab.Node, f func(proxied)) {
		count++
		t.Run(name, func(t *testing.T) {
			s := proxied{newScene(t, c, route{}, count), front}
			s.prepare(write{})
			s.send("GET " + text)
			f(s)
		})
	}
	var front *lab.Node
	for _, setup := range []setup{byDefault, compressing, asShipped} {
		front = startNginx(c, setup, site)
		play(setup.name+"/a watch and events", front, proxied.watchAndFollow)
		play(setup.name+"/a model's stream", front, proxied.streamFromModels)
		play(setup.name+"/MCP", front, proxied.callATool)
		play(setup.name+"/IDs with slashes", front, proxied.useSlashes)
		play(setup.name+"/IDs with dots", front, proxied.useDots)
		play(setup.name+"/downloads", front, proxied.download)
		play(setup.name+"/a page", front, proxied.loadThePage)
	}
	play("as shipped/a long edit", front, proxied.pasteAContract)
	play("as shipped/the audit log", front, proxied.beRecorded)
	play("as shipped/a node dies", front, func(s proxied) { s.outlive(site[0]) })
}

// proxied is a scene whose client knows only a proxy.
type proxied struct {
	*scene
	front *lab.Node
}

func (s proxied) send(request string) labtest.Reply {
	s.Helper()
	parts := append(strings.SplitN(s.fill(request), " ", 3), "")
	answer := s.Do(s.front, s.Admin, parts[0]+" "+parts[1], parts[2])
	if answer.Status/100 != 2 {
		s.Fatalf("%.200s gets %v", request, answer)
	}
	return answer
}

func (s proxied) context() context.Context {
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	s.Cleanup(cancel)
	return ctx
}

func (s proxied) client() *client.Client {
	c, err := client.New(client.Config{URLs: []string{s.front.URL}, CA: s.CA, Credential: s.Admin})
	s.must(err)
	s.Cleanup(c.Close)
	return c
}

// open takes headers as "Name: value". Go asks for compression by itself.
func (s proxied) open(method, path, body string, headers ...string) *http.Response {
	request, err := http.NewRequestWithContext(s.context(), method, s.front.URL+s.fill(path), strings.NewReader(body))
	s.must(err)
	request.Header.Set("Authorization", "Bearer "+s.Admin)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	response, err := s.HTTP.Do(request)
	s.must(err)
	s.Cleanup(func() { response.Body.Close() })
	return response
}

// await needs no clock: the streams that it reads stay open, and have too little to fill a proxy's buffer.
func (s proxied) await(stream *http.Response, words string) {
	s.Helper()
	lines := bufio.NewScanner(stream.Body)
	for lines.Scan() {
		if strings.Contains(lines.Text(), words) {
			return
		}
	}
	s.Fatalf("%s gives %s without %s: %v", stream.Request.URL, stream.Status, words, lines.Err())
}

func (s proxied) watchAndFollow() {
	const accept = "Accept: text/event-stream"
	zipped, plain := s.open("GET", "$doc/watch?since=$base", ""), s.open("GET", "$doc/watch?since=$base", "", "Accept-Encoding: identity")
	events := s.open("GET", "/v1/events?kinds=changed", "", accept)
	s.send(`POST $doc/edits {"id":"root:1","base":"$base","patches":[{"at":4,"insert":"promptly "}]}`)
	s.await(zipped, "promptly")
	s.await(plain, "promptly")
	s.await(events, `"`+s.Doc+`"`)
}

func (s proxied) streamFromModels() {
	call := func(prompt string) string {
		return fmt.Sprintf(`{"model":"m","max_tokens":100,"stream":true,"messages":[{"role":"user","content":%q}]}`, prompt)
	}
	slowly := call(standin.Paced(3, time.Hour))
	s.await(s.open("POST", "$doc/openai/v1/chat/completions", slowly), `"content"`)
	s.await(s.open("POST", "$doc/anthropic/v1/messages", slowly), "text_delta")
	s.await(s.open("POST", "$doc/anthropic/v1/messages", call("Hello")), "message_stop")
}

type bearer struct {
	http.RoundTripper
	credential string
}

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+b.credential)
	return b.RoundTripper.RoundTrip(r)
}

func (s proxied) callATool() {
	transport := &sdk.StreamableClientTransport{Endpoint: s.front.URL + "/mcp", HTTPClient: &http.Client{Transport: bearer{s.HTTP.Transport, s.Admin}}}
	session, err := sdk.NewClient(&sdk.Implementation{Name: "agent"}, nil).Connect(s.context(), transport, nil)
	s.must(err)
	defer session.Close()
	name, arguments, _ := strings.Cut(tools["replace"], " ")
	result, err := session.CallTool(s.context(), &sdk.CallToolParams{Name: name, Arguments: json.RawMessage(s.fill(`{"doc":"$name",` + arguments + "}"))})
	s.must(err)
	if now := s.ask("GET " + text).Text; result.IsError || now != "Pay in 60 days." {
		s.Fatalf("the tool says %v, and the text is %q", result.Content[0], now)
	}
}

// useSlashes has IDs of the form that our own clients make.
func (s proxied) useSlashes() {
	s.send(`POST $doc/comments {"id":"root/tab:1","base":"$base","from":0,"to":3,"text":"Why?"}`)
	s.send(`PATCH $doc/comments/root%2Ftab:1 {"text":"How?"}`)
	s.send(`POST $doc/comments/root%2Ftab:1/resolve`)
	s.send(`DELETE $doc/comments/root%2Ftab:1`)
	s.send(`POST $doc/replace {"id":"root/a b?%/c:2","base":"$base","old":"30","new":"60","mode":"suggest"}`)
	s.send(`POST $doc/suggestions/root%2Fa%20b%3F%25%2Fc:2/accept`)
	s.must(s.client().Release(s.context(), s.Doc, s.send(`POST $doc/reservations {"id":"root/tab:3","tokens":7,"ttl_ms":600000}`).Reservation))
	s.send(`GET /v1/pool/prices/vendor%2Fmodel`)
	for path, want := range map[string]string{text: "Pay in 60 days.", comments: `"comments":[]`, budget: `"used":0`} {
		if got := s.send("GET " + path); !strings.Contains(got.Body, want) {
			s.Errorf("%s lacks %s: %v", path, want, got)
		}
	}
}

// useDots has an ID that nginx, if it decodes the path and then resolves its dots, would turn into the document's own path.
func (s proxied) useDots() {
	id := "root/../../../" + s.Doc
	s.Want(400, s.ask(`POST $doc/comments {"id":"`+id+`","base":"$base","from":0,"to":3,"text":"Why?"}`))
	s.Want(400, s.ask(`POST $doc/reservations {"id":"`+id+`","tokens":7}`))
	s.Want(400, s.ask(`POST $doc/replace {"id":"`+id+`","base":"$base","old":"30","new":"60","mode":"suggest"}`))
	if err := s.client().DeleteComment(s.context(), s.Doc, id); client.Code(err) != "not_found" {
		s.Errorf("deleting a comment that was never made gives %v", err)
	}
	s.send("GET " + text)
}

// download relies on the client, which takes nothing that does not prove its end.
func (s proxied) download() {
	s.must(s.client().Backup(s.context(), io.Discard))
	s.must(failure(s.client().Audit(s.context(), nil, io.Discard)))
	s.must(failure(s.client().SpendCSV(s.context(), client.SpendQuery{})))
}

// loadThePage asks as a browser does over plain HTTP, where it does not say that a request is from the page's own origin.
func (s proxied) loadThePage() {
	_, script, _ := strings.Cut(s.send("GET /d/$name").Body, `src="`)
	script, _, _ = strings.Cut(script, `"`)
	for _, c := range []struct {
		method, path, origin string
		status               int
	}{
		{"GET", script, publicURL, 200},
		{"PUT", "$doc-new", publicURL, 201},
		{"GET", script, "http://unlisted.example.com", 200}, // so that the page can show the next refusal
		{"PUT", "$doc-new", "http://unlisted.example.com", 403},
	} {
		if got := s.open(c.method, c.path, "", "User-Agent: Mozilla/5.0", "Origin: "+c.origin); got.StatusCode != c.status {
			s.Errorf("%s %s from %s gets %s", c.method, c.path, c.origin, got.Status)
		}
	}
}

func (s proxied) pasteAContract() {
	s.send(`POST $doc/edits {"id":"root:1","base":"$base","patches":[{"at":0,"insert":"` + strings.Repeat("A clause. ", 120_000) + `"}]}`)
}

func (s proxied) beRecorded() {
	from := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}
	s.HTTP = &http.Client{Transport: &http.Transport{TLSClientConfig: s.TLS, DialContext: from.DialContext, DisableKeepAlives: true}}
	s.open("PUT", "$doc-new", "", "X-Forwarded-For: 192.0.2.1")
	s.Eventually("the record", func() bool {
		record := s.send("GET /v1/admin/audit?doc=$name-new").Body
		if record != "" && !strings.Contains(record, `"from":"127.0.0.9"`) {
			s.Fatalf("the record is %s", record)
		}
		return record != ""
	})
}

// outlive holds that a client with one address loses no edit, and sees them all in its watch.
func (s proxied) outlive(victim *lab.Node) {
	const edits = 12
	c, ctx, seen := s.client(), s.context(), make(chan error, 1)
	since := s.Base
	go func() {
		marks := 0
		for event, err := range c.Watch(ctx, s.Doc, since) {
			marks += strings.Count(fmt.Sprint(event.Edits), "!")
			if err != nil || marks >= edits {
				seen <- err
				return
			}
		}
	}()
	for i := range edits {
		if i == edits/2 {
			lab.Group{victim}.Kill()
		}
		s.must(failure(c.Edit(ctx, s.Doc, client.Edit{Base: s.Base, Patches: []client.Patch{{Insert: "!"}}})))
	}
	s.must(<-seen)
	if got := s.send("GET " + text).Text; strings.Count(got, "!") != edits {
		s.Fatalf("the text is %q", got)
	}
}
