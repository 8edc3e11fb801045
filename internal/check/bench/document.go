package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/prose"
)

// watchedAfar is how many of the hottest documents a load machine also follows at the sites that are not its own.
const watchedAfar = 100

// A cast is the documents and clients of a load.
type cast struct {
	sizes                     []int // of each document, hottest first
	active                    int   // how many are edited
	even                      bool  // each of those as often as any other, and not by Zipf's law
	agents, editors, watchers int   // in the whole cluster; watchers only drain, apart from the mirrors
	moreWatchers              int   // that the scenario will add itself
	sameWriters               bool  // each writes in all the documents
	lightWriters              bool  // each site has one
	unwatched                 int   // the last so many documents, whose edits are all made on the version first read
}

// A document is one that is being edited.
type document struct {
	index           int
	name, post      string
	formatted       bool // it is the real contract
	agents, editors [3][]*writer
	mirrors         [3]*mirror                // nil where it is not followed
	unwatched       *mirror                   // in their place: it follows nothing, and has one view
	owners          [3]atomic.Pointer[sender] // nil where any node will do
	nextSender      atomic.Uint32
}

// route returns the site for an edit's nth attempt: the nearest that seems well, then each other in turn.
func (d *document) route(home *site, attempt int, now time.Duration) *site {
	first := slices.IndexFunc(home.nearest, func(s *site) bool { return d.mirrors[s.index] == nil || d.mirrors[s.index].lively(now) })
	return home.nearest[(max(0, first)+attempt)%3]
}

// source returns the mirror to take bases from for an edit that goes to a site: that site's if it is lively,
// or else the one heard from last. A long-dead site's newest version is too old to be a base.
func (d *document) source(s *site, now time.Duration) *mirror {
	best := cmp.Or(d.mirrors[s.index], d.unwatched)
	if best != nil && best.lively(now) {
		return best
	}
	for _, m := range d.mirrors {
		if m != nil && (best == nil || m.heard.Load() > best.heard.Load()) {
			best = m
		}
	}
	return best
}

// sender returns the document's owner at a site, or else takes turns among the nodes that have not just failed.
func (d *document) sender(s *site) *sender {
	l := d.owners[s.index].Load()
	for tries := 0; tries < len(s.senders) && (l == nil || l.failedLately()); tries++ {
		l = s.senders[int(d.nextSender.Add(1))%len(s.senders)]
	}
	return l
}

// open writes the documents that are not there yet, starts the watchers, and waits until all can be edited.
func (r *run) open(ctx context.Context, c cast) error {
	clauseLength := prose.ClauseLength
	if r.Formatted {
		clauseLength = shortestClause
	}
	r.zipf = newZipf(max(c.active, slices.Max(c.sizes)/clauseLength))
	r.even = c.even
	followers := 0
	for i := range c.active {
		doc := r.newDocument(i, c)
		r.docs = append(r.docs, doc)
		followers += len(doc.followers())
	}
	if c.lightWriters {
		for _, s := range r.homes {
			s.light = r.newLightWriter(s)
		}
	}
	if err := r.shareConnections(followers + c.watchers + c.moreWatchers); err != nil {
		return err
	}
	r.stage("writing the first drafts")
	if err := r.seedAll(ctx, c.sizes); err != nil {
		return err
	}
	r.stage("starting watchers")
	if err := each(ctx, len(r.docs), func(ctx context.Context, i int) error { return r.attach(ctx, r.docs[i]) }); err != nil {
		return err
	}
	for _, s := range r.homes {
		r.load.Go(func() { r.drive(r.loading, s) })
	}
	return nil
}

func (r *run) docName(i int) string {
	if i == 0 {
		return r.Doc
	}
	return fmt.Sprintf("%s-%d", r.Doc, i)
}

// plays reports whether a document falls to this one of its site's load machines.
func (r *run) plays(doc int) bool { return doc%max(r.Parts, 1) == r.Part }

func (r *run) newDocument(i int, c cast) *document {
	doc := &document{index: i, name: r.docName(i), post: "POST /v1/docs/" + r.docName(i) + "/edits"}
	if !r.plays(i) {
		return doc
	}
	doc.formatted = i == 0 && r.Formatted
	share := r.zipf.share(i, c.active)
	if c.sameWriters {
		share = 1
	} else if c.even {
		share = 1 / float64(c.active)
	}
	hire := func(s *site, kind string, inCluster int) (writers []*writer) {
		for range max(1, int(math.Round(float64(inCluster)*share/3))) {
			writers = append(writers, r.hire(s, kind))
		}
		return writers
	}
	if i >= c.active-c.unwatched {
		doc.unwatched = new(mirror)
	}
	for _, s := range r.sites {
		home := slices.Contains(r.homes, s)
		if first := r.Part; c.sameWriters && i > first {
			doc.agents, doc.editors = r.docs[first].agents, r.docs[first].editors
		} else if home {
			doc.agents[s.index], doc.editors[s.index] = hire(s, "a", c.agents), hire(s, "e", c.editors)
		}
		if doc.unwatched == nil && (home || i < watchedAfar) {
			doc.mirrors[s.index] = &mirror{run: r, doc: doc, site: s}
		}
	}
	return doc
}

func (r *run) hire(s *site, kind string) *writer {
	role := auth.Editor
	if kind == "a" {
		role = auth.Agent
	}
	name := fmt.Sprintf("%s-%s%d", r.id, kind, len(r.writers))
	who := r.newIdentity(name, role)
	w := &writer{name: who.prefix + name, credential: who.credential, index: len(r.hired), site: s}
	r.writers[w.name], r.hired = w, append(r.hired, w)
	return w
}

func (d *document) followers() []*mirror {
	return slices.DeleteFunc(slices.Clone(d.mirrors[:]), func(m *mirror) bool { return m == nil })
}

// seedAll splits the documents among the sites, and so among load machines too.
func (r *run) seedAll(ctx context.Context, sizes []int) error {
	return each(ctx, len(sizes), func(ctx context.Context, i int) error {
		s := r.sites[i/r.Parts%3]
		if !slices.Contains(r.homes, s) || !r.plays(i) {
			return nil
		}
		if err := r.seed(ctx, s, i, sizes[i]); err != nil {
			return fmt.Errorf("writing %s: %w", r.docName(i), err)
		}
		return nil
	})
}

func (r *run) seed(ctx context.Context, s *site, i, size int) error {
	// All the drafts share one credential, so a large one may be refused until the small ones are done.
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	c, err := r.clientOf(s.senders[i/r.Parts/3%len(s.senders)], i)
	if err != nil {
		return err
	}
	if i == 0 && r.Formatted {
		return importContract(ctx, c, r.Doc, size)
	}
	version, err := c.Create(ctx, r.docName(i))
	if err != nil {
		return err
	}
	doc, err := c.Read(ctx, r.docName(i), client.ReadOptions{Range: &client.Range{}, After: version})
	if err != nil || doc.Length > 0 {
		return err
	}
	_, err = c.Edit(ctx, r.docName(i), client.Edit{ID: r.prefix + "first-draft:1", Base: doc.Version, Patches: []client.Patch{{Insert: firstDraft(i, size)}}})
	return err
}

func firstDraft(doc, size int) string { return prose.New(uint64(doc + 1)).Contract(size) }

// clientOf returns a client that prefers one node, and stays at its site. Clients with different turns fall back on different neighbours.
func (r *run) clientOf(l *sender, turn int) (*client.Client, error) {
	urls := []string{l.url}
	others := slices.DeleteFunc(slices.Clone(l.site.senders), func(other *sender) bool { return other == l })
	for i := range others {
		urls = append(urls, others[(turn+i)%len(others)].url)
	}
	return client.New(client.Config{URLs: urls, Credential: r.Credential, HTTP: r.http})
}

// attach finds a document's nodes and starts its mirrors. It may have to wait for another load machine to write it.
func (r *run) attach(ctx context.Context, doc *document) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	if doc.unwatched != nil {
		return until(ctx, 100*time.Millisecond, func() error { return r.readOnce(ctx, doc) })
	}
	for _, m := range doc.followers() {
		if err := until(ctx, 100*time.Millisecond, func() error { return r.hasText(ctx, m) }); err != nil {
			return err
		}
		if !r.AnyNode {
			doc.owners[m.site.index].Store(r.ownerOf(ctx, doc, m.site))
		}
		c, err := r.clientOf(doc.sender(m.site), doc.index/r.Parts)
		if err != nil {
			return err
		}
		r.watchers.Go(func() { m.follow(r.watching, c) })
	}
	return until(ctx, 10*time.Millisecond, func() error {
		if slices.ContainsFunc(doc.followers(), func(m *mirror) bool { return m.newest.Load() == nil }) {
			return fmt.Errorf("no watch has shown numbered clauses in %s", doc.name)
		}
		return nil
	})
}

// readOnce gives an unwatched document its one view.
func (r *run) readOnce(ctx context.Context, doc *document) error {
	read, err := r.homes[0].client.Read(ctx, doc.name, client.ReadOptions{Fresh: true})
	if err != nil {
		return err
	}
	doc.unwatched.take(client.Event{Kind: client.Reset, Version: read.Version, Text: read.Text}, r.now())
	if doc.unwatched.newest.Load() == nil {
		return fmt.Errorf("%s has no numbered clauses", doc.name)
	}
	return nil
}

func (r *run) hasText(ctx context.Context, m *mirror) error {
	doc, err := m.site.client.Read(ctx, m.doc.name, client.ReadOptions{Range: &client.Range{}})
	if err == nil && doc.Length == 0 {
		return fmt.Errorf("%s is empty at %s", m.doc.name, m.site.name)
	}
	return err
}

// ownerOf returns the node that hosts a document at a site, or nil if the site does not say.
func (r *run) ownerOf(ctx context.Context, doc *document, s *site) *sender {
	var owner struct{ URL string }
	if len(s.senders) == 1 || r.getJSON(ctx, doc.sender(s).url+"/v1/docs/"+doc.name+"/owner", &owner) != nil {
		return nil
	}
	return s.senderAt(owner.URL)
}

func (s *site) senderAt(url string) *sender {
	if i := slices.IndexFunc(s.senders, func(l *sender) bool { return l.url == url }); i >= 0 {
		return s.senders[i]
	}
	return nil
}

// followOwner has a document's edits follow its shard to another node, as those of our clients do. Its watchers stay.
func (r *run) followOwner(doc *document, url string) {
	for _, s := range r.sites {
		if l := s.senderAt(url); l != nil && doc.owners[s.index].Load() != nil {
			doc.owners[s.index].Store(l)
		}
	}
}

// atOnce is how many documents are written or checked at a time. Each keeps its connection for the next, which spares a handshake between sites.
const atOnce = 768

// each calls f for every number below n, many at a time, and stops at the first error.
func each(ctx context.Context, n int, f func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := 0; i < n && ctx.Err() == nil; i++ {
		group.Go(func() error { return f(ctx, i) })
	}
	return group.Wait()
}

// until repeats try until it succeeds, or returns its last error once ctx ends.
func until(ctx context.Context, every time.Duration, try func() error) error {
	for {
		err := try()
		if err == nil || sleep(ctx, every) != nil {
			return err
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}
