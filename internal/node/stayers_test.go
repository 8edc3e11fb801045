package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/standin"
)

// stayers are clients of a secure cluster who never go to another node. At each node they edit, read and watch several
// documents, and make most other kinds of request. Every edit inserts its own ID, so a text shows which edits it has.
type stayers struct {
	labtest.Client
	provider *standin.Provider
	docs     []string
	working  context.Context
	stop     context.CancelFunc
	workers  sync.WaitGroup
	// upsets counts up as a node is stopped or made to fail, and again once it is well. So it is even while the node must serve.
	upsets map[*lab.Node]*atomic.Int64

	mu       sync.Mutex
	acked    map[string][]string // by document
	texts    map[string]uint64   // the hash of each version's
	watched  map[place]string
	longest  map[string]time.Duration // by kind of request, with its retries
	refusals map[refusal]int
}

type place struct {
	node *lab.Node
	doc  string
}

type refusal struct{ kind, reply string }

var textSeed = maphash.MakeSeed()

func stay(t *testing.T, config lab.Config) *stayers {
	provider, err := standin.Start(func(string) standin.Conduct { return standin.Conduct{} })
	must(t, err)
	t.Cleanup(provider.Close)
	config.Secure, config.Flags, config.Env = true, append(config.Flags, provider.Flags()...), append(config.Env, provider.Env()...)
	s := &stayers{
		Client: labtest.StartWithClient(t, config), provider: provider, upsets: map[*lab.Node]*atomic.Int64{},
		acked: map[string][]string{}, texts: map[string]uint64{}, watched: map[place]string{}, longest: map[string]time.Duration{}, refusals: map[refusal]int{},
	}
	s.working, s.stop = context.WithCancel(t.Context())
	for _, n := range s.Nodes {
		s.upsets[n] = new(atomic.Int64)
		settleAt(s.Client, s.Site(n.Site)...)
	}
	var watchers sync.WaitGroup
	t.Cleanup(func() {
		s.workers.Wait()
		watchers.Wait()
		t.Logf("the longest waits at nodes that were well: %v", s.longest)
		for r, times := range s.refusals {
			t.Logf("%d of the kind %q got %s", times, r.kind, r.reply)
		}
	})
	for i := range 6 {
		s.docs = append(s.docs, fmt.Sprint("deed-", i))
	}
	for _, doc := range s.docs {
		s.Want(http.StatusCreated, s.Do(s.Nodes[0], s.Admin, "PUT /v1/docs/"+doc, ""))
		for _, n := range s.Nodes {
			s.workers.Go(func() { s.editAndRead(place{n, doc}) })
			watchers.Go(func() { s.watch(place{n, doc}) })
		}
	}
	for _, n := range s.Nodes {
		for _, work := range []func(place, string){s.review, s.spend, s.survey} {
			s.workers.Go(func() {
				for i := 1; s.working.Err() == nil; i++ {
					work(place{n, s.docs[i%len(s.docs)]}, fmt.Sprint(n.Name, ":", i))
					time.Sleep(50 * time.Millisecond)
				}
			})
		}
	}
	s.progress()
	return s
}

// whileWell returns a function that reports whether a node has been well ever since this call.
func (s *stayers) whileWell(n *lab.Node) func() bool {
	before := s.upsets[n].Load()
	return func() bool { return before%2 == 0 && s.upsets[n].Load() == before }
}

// insist sends a request until its outcome is known, and notes what a node that was well made it suffer.
func (s *stayers) insist(kind string, n *lab.Node, credential, request, body string) (reply labtest.Reply) {
	well, began := s.whileWell(n), time.Now()
	for first := true; s.Context().Err() == nil; first = false {
		wellThisTime := s.whileWell(n)
		if reply = s.Once(n, credential, request, body); request == postBatch {
			reply = onlyResult(reply)
		}
		if first && reply.Duplicate {
			s.Errorf("%s %s was sent once, and is called a duplicate", request, body)
		}
		if reply.Status/100 == 4 {
			s.Errorf("%s %s at %s got %v", request, body, n, reply)
		}
		if reply.BrokenOff {
			reply = labtest.Reply{Body: "the answer was broken off"}
		}
		if reply.Status != 0 && reply.Status < http.StatusInternalServerError {
			break
		}
		if wellThisTime() && s.Context().Err() == nil {
			s.mu.Lock()
			s.refusals[refusal{kind, reply.String()}]++
			s.mu.Unlock()
		}
		time.Sleep(50 * time.Millisecond)
	}
	if well() {
		s.waited(kind, began)
	}
	return reply
}

func (s *stayers) waited(kind string, since time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.longest[kind] = max(s.longest[kind], time.Since(since).Round(time.Millisecond))
}

func (s *stayers) acknowledged(doc, id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.acked[doc] = append(s.acked[doc], id)
}

// saw checks that one version means one text.
func (s *stayers) saw(at place, version, text string) {
	hash := maphash.String(textSeed, text)
	s.mu.Lock()
	defer s.mu.Unlock()
	if known, ok := s.texts[version]; ok && known != hash {
		s.Errorf("%s gives another text for version %s of %s", at.node, version, at.doc)
	}
	s.texts[version] = hash
}

func (s *stayers) read(at place) (version, text string) {
	var read struct{ Version, Text string }
	reply := s.insist("read", at.node, s.Admin, "GET /v1/docs/"+at.doc, "")
	if json.Unmarshal([]byte(reply.Body), &read) == nil {
		s.saw(at, read.Version, read.Text)
	}
	return read.Version, read.Text
}

func insertion(doc, id, base, more string) string {
	return fmt.Sprintf(`{"doc":%q,"id":%q,"base":%q,%s"patches":[{"at":0,"delete":0,"insert":"%[2]s "}]}`, doc, id, base, more)
}

// editAndRead checks that plain reads never go backwards, and have what their site has acknowledged.
func (s *stayers) editAndRead(at place) {
	base, last := s.read(at)
	site, ran := s.Site(at.node.Site), at.node.PID()
	for i := 1; s.working.Err() == nil; i++ {
		id := fmt.Sprint("root/", at.node.Name, ":", i)
		request, body := "POST /v1/docs/"+at.doc+"/edits", insertion(at.doc, id, base, fmt.Sprintf(`"tokens":%d,`, cost))
		if i%2 == 0 {
			request, body = postBatch, `{"edits":[`+body+`]}`
		}
		beside := site[i%len(site)]
		well, besideWell := s.whileWell(at.node), s.whileWell(beside)
		s.insist("edit", at.node, s.Admin, request, body)
		s.acknowledged(at.doc, id)
		if besideWell() {
			s.workers.Go(func() { // That node may fail meanwhile.
				if _, text := s.read(place{beside, at.doc}); !strings.Contains(text, id+" ") && well() && besideWell() && s.Context().Err() == nil {
					s.Errorf("%s has acknowledged %s of %s, and a read at %s lacks it", at.node, id, at.doc, beside)
				}
			})
		}
		version, text := s.read(at)
		if (len(text) < len(last) || !strings.Contains(text, id+" ")) && ran == at.node.PID() && s.Context().Err() == nil {
			s.Errorf("a read of %s at %s went from %d to %d bytes, or lacks %s", at.doc, at.node, len(last), len(text), id)
		}
		base, last, ran = version, text, at.node.PID()
		time.Sleep(100 * time.Millisecond)
	}
}

func (s *stayers) watch(at place) {
	c, err := client.New(client.Config{URLs: []string{at.node.URL}, CA: s.CA, Credential: s.Admin})
	if err != nil {
		s.Error(err)
		return
	}
	defer c.Close()
	text, well, changed := "", s.whileWell(at.node), time.Now()
	for event, err := range c.Watch(s.Context(), at.doc, "") {
		if err != nil {
			if s.Context().Err() == nil {
				s.Errorf("watching %s at %s: %v", at.doc, at.node, err)
			}
			return
		}
		before := len(text)
		if event.Kind == client.Reset {
			text = event.Text
		}
		for _, edit := range event.Edits {
			text, _ = client.Apply(text, edit.Patches)
		}
		if s.saw(at, event.Version, text); len(text) < before {
			s.Errorf("a watch of %s at %s went from %d to %d bytes", at.doc, at.node, before, len(text))
		}
		if len(text) == before {
			continue
		}
		if well() && s.working.Err() == nil {
			s.waited("watch", changed)
		}
		well, changed = s.whileWell(at.node), time.Now()
		s.mu.Lock()
		s.watched[at] = text
		s.mu.Unlock()
	}
}

// review checks that each step finds the one before it.
func (s *stayers) review(at place, name string) {
	path, id := "/v1/docs/"+at.doc, "root:suggestion-"+name
	do := func(kind, request, body string) labtest.Reply { return s.insist(kind, at.node, s.Admin, request, body) }
	lists := func(kind, query string) {
		if list := do(kind, "GET "+path+"/"+kind+query, ""); !strings.Contains(list.Body, id) && s.Context().Err() == nil {
			s.Errorf("the %s of %s at %s lack %s: %v", kind, at.doc, at.node, id, list)
		}
	}
	base, _ := s.read(at)
	do("suggest", "POST "+path+"/edits", insertion(at.doc, id, base, `"mode":"suggest",`))
	lists("suggestions", "")
	do("reject", "POST "+path+"/suggestions/"+id+"/reject", "")
	id = "root:comment-" + name
	base = do("edit", "POST "+path+"/edits", insertion(at.doc, "root:words-"+name, base, "")).Version
	s.acknowledged(at.doc, "root:words-"+name)
	do("comment", "POST "+path+"/comments", fmt.Sprintf(`{"id":%q,"base":%q,"from":0,"to":4,"text":"why?"}`, id, base))
	lists("comments", "?limit=1000")
	id = "root:words-" + name
	lists("search", "?q="+id)
	lists("history", "?limit=1000")
}

// spend is an agent with the usual bounds on its holds.
func (s *stayers) spend(at place, name string) {
	path, agent := "/v1/docs/"+at.doc, s.Issue(auth.Grant{Name: "agent-" + at.node.Name, Role: auth.Agent, Docs: []string{"*"}})
	hold := s.insist("reserve", at.node, agent, "POST "+path+"/reservations", fmt.Sprintf(`{"id":"agent-%s","tokens":50}`, name))
	s.insist("release", at.node, agent, "DELETE "+path+"/reservations/"+hold.Reservation, "")
	call := s.insist("call", at.node, agent, "POST "+path+"/openai/v1/chat/completions", `{"model":"m","max_tokens":500,"messages":[{"role":"user","content":"draft"}]}`)
	if call.Receipt == "" {
		return
	}
	base, _ := s.read(at)
	s.insist("settle", at.node, agent, "POST "+path+"/edits", insertion(at.doc, "agent-"+name, base, fmt.Sprintf(`"reservation":%q,`, call.Receipt)))
	s.acknowledged(at.doc, "agent-"+name)
}

// survey asks about all the shards at once.
func (s *stayers) survey(at place, _ string) {
	for _, path := range []string{"docs", "pool", "pool/holds", "pool/spend", "pool/charges", "pool/limit"} {
		s.insist(path, at.node, s.Admin, "GET /v1/"+path, "")
	}
	time.Sleep(250 * time.Millisecond)
}

// progress waits until every document has had several more edits acknowledged at each node that is well.
func (s *stayers) progress() {
	s.Helper()
	s.mu.Lock()
	before := maps.Clone(s.acked)
	s.mu.Unlock()
	s.Eventually("more edits", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, doc := range s.docs {
			since := strings.Join(s.acked[doc][len(before[doc]):], " ")
			for _, n := range s.Nodes {
				if s.whileWell(n)() && strings.Count(since, "root/"+n.Name+":") < 3 {
					return false
				}
			}
		}
		return true
	})
}

// upset does something to a node, and starts it again if that has ended it. It returns once the node has its shards back.
func (s *stayers) upset(n *lab.Node, fault func()) {
	s.Helper()
	s.upsets[n].Add(1)
	fault()
	s.progress()
	n.Resume()
	must(s.T, n.Start())
	labtest.WaitReady(s.T, lab.Group{n})
	s.upsets[n].Add(1)
	settleAt(s.Client, s.Site(n.Site)...)
	s.progress()
}

// audit ends the work, and checks that every node and watcher has each acknowledged edit once, and that it was charged once.
func (s *stayers) audit() {
	s.Helper()
	s.stop()
	s.workers.Wait()
	for _, n := range s.Nodes {
		for _, doc := range s.docs {
			s.insist("read", n, s.Admin, "GET /v1/docs/"+doc+"?fresh=true", "")
			_, text := s.read(place{n, doc})
			if got, want := slices.Sorted(strings.FieldsSeq(text)), slices.Sorted(slices.Values(s.acked[doc])); !slices.Equal(got, want) {
				s.Fatalf("%s at %s holds %d edits, and %d were acknowledged", doc, n, len(got), len(want))
			}
			s.Eventually(fmt.Sprint("the watcher of ", doc, " at ", n), func() bool {
				s.mu.Lock()
				defer s.mu.Unlock()
				return s.watched[place{n, doc}] == text
			})
		}
	}
	charged := map[string]int{}
	for line := range strings.Lines(s.insist("pool/charges", s.Nodes[0], s.Admin, "GET /v1/pool/charges", "").Body) {
		var row labtest.Reply
		must(s.T, json.Unmarshal([]byte(line), &row))
		charged[row.Doc+" "+row.ID]++
	}
	for doc, ids := range s.acked {
		for _, id := range ids {
			if times := charged[doc+" "+id]; times != 1 && !strings.HasPrefix(id, "root:words-") {
				s.Errorf("%s of %s was charged %d times", id, doc, times)
			}
		}
	}
}
