package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/ops/watch"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// fakeNode is one site with no peers, for testing what the API itself does. It keeps every
// version whole, and does not merge: an edit applies to the text at its base.
type fakeNode struct {
	mu         sync.Mutex
	docs       map[string]*fakeDoc
	edits      []docs.Edit
	ledger     []tokens.Charge
	holds      map[string]tokens.Reservation
	limit      int64
	staleness  time.Duration
	fullReads  int
	rangeWatch watch.RangeWatch // the last one
	fault      error            // for reads, edits and the end of the ledger
	listeners  []func([]byte)

	audit       fakeAudit
	access      access.Table
	revocations []auth.Revocation
	byCallers   auth.RevocationSet
	enforcers   []policy.Enforcer
}

type fakeDoc struct {
	texts   []string // version "vN" is texts[N]
	horizon int
	ids     map[string]string
}

var fakeDay = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)

func newFakeNode() *fakeNode {
	return &fakeNode{docs: map[string]*fakeDoc{}, holds: map[string]tokens.Reservation{}, limit: 1_000_000}
}

func (n *fakeNode) with(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
}

func (d *fakeDoc) newest() string { return "v" + strconv.Itoa(len(d.texts)-1) }

func (d *fakeDoc) at(version string) (string, error) {
	i, err := strconv.Atoi(strings.TrimPrefix(version, "v"))
	switch {
	case err != nil || i < 0:
		return "", problem.New(problem.BadRequest, "forged version")
	case i >= len(d.texts):
		return "", problem.New(problem.Behind, "not here yet")
	case i < d.horizon:
		return "", problem.New(problem.VersionTooOld, "read again")
	}
	return d.texts[i], nil
}

func (n *fakeNode) find(doc string) (*fakeDoc, error) {
	if n.fault == nil && n.docs[doc] == nil {
		return nil, problem.New(problem.NoSuchDocument, "create it")
	}
	return n.docs[doc], n.fault
}

func (n *fakeNode) Staleness(_ context.Context, _ string, fresh bool) (time.Duration, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if fresh && n.staleness > node.StaleAfter {
		return 0, problem.New(problem.Behind, "not sure")
	}
	return n.staleness, nil
}

func (n *fakeNode) Create(_ context.Context, doc string) (docs.Created, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.fault != nil {
		return docs.Created{}, n.fault
	}
	isNew := n.docs[doc] == nil
	if isNew {
		n.docs[doc] = &fakeDoc{texts: []string{""}, ids: map[string]string{}}
	}
	return docs.Created{Version: n.docs[doc].newest(), New: isNew}, nil
}

func (n *fakeNode) Edit(_ context.Context, e docs.Edit) (docs.Ack, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	d, err := n.find(e.Doc)
	if err != nil {
		return docs.Ack{}, err
	}
	content := fmt.Sprint(e.Base, e.Tokens, e.Patches)
	if known, ok := d.ids[e.ID]; ok && known == content {
		return docs.Ack{Version: d.newest(), Duplicate: true}, nil
	} else if ok {
		return docs.Ack{}, problem.New(problem.IDReused, "use a new ID")
	}
	text, err := d.at(e.Base)
	if err != nil {
		return docs.Ack{}, err
	}
	var patches []client.Patch
	for _, p := range e.Patches {
		patches = append(patches, client.Patch(p))
	}
	text, fits := client.Apply(text, patches)
	if !fits {
		return docs.Ack{}, problem.New(problem.OutOfRange, "count again")
	}
	if n.spent()+e.Tokens > n.limit {
		return docs.Ack{}, problem.New(problem.NoHeadroom, "wait")
	}
	d.texts, d.ids[e.ID], n.edits = append(d.texts, text), content, append(n.edits, e)
	if e.Tokens > 0 {
		n.ledger = append(n.ledger, tokens.Charge{Doc: e.Doc, ID: e.ID, Tokens: e.Tokens})
	}
	delete(n.holds, e.Hold)
	return docs.Ack{Version: d.newest(), Tokens: e.Tokens, Day: fakeDay, Overlap: e.Base != "v"+strconv.Itoa(len(d.texts)-2)}, nil
}

func (n *fakeNode) Edits(_ context.Context, edits []docs.Edit) []docs.Outcome {
	outcomes := make([]docs.Outcome, len(edits))
	for i, e := range edits {
		outcomes[i].Ack, outcomes[i].Err = n.Edit(context.Background(), e)
	}
	return outcomes
}

func (n *fakeNode) Read(_ context.Context, r docs.Read) (docs.Text, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	d, err := n.find(r.Doc)
	if err != nil {
		return docs.Text{}, err
	}
	t := docs.Text{Version: d.newest(), Staleness: n.staleness}
	if r.At != "" {
		t.Version = r.At
	}
	if t.Text, err = d.at(t.Version); err != nil {
		return docs.Text{}, err
	}
	t.Length = utf8.RuneCountInString(t.Text)
	if r.Range == nil {
		n.fullReads++
	} else if r.Range.From == r.Range.To {
		t.Text = ""
	} else {
		t.Text = string([]rune(t.Text)[min(r.Range.From, t.Length):min(r.Range.To, t.Length)])
	}
	if r.Passages {
		t.Passages = []docs.Passage{{To: t.Length, Author: n.edits[len(n.edits)-1].Author}}
	}
	return t, nil
}

func (n *fakeNode) Inspect(_ context.Context, q docs.Inspection) (docs.Inspected, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	d, err := n.find(q.Doc)
	if err != nil {
		return docs.Inspected{}, err
	}
	version := cmp.Or(q.At, d.newest())
	whole, err := d.at(version)
	if err != nil {
		return docs.Inspected{}, err
	}
	doc := text.New()
	doc.Apply(&text.Edit{Patches: []text.Patch{{Insert: whole}}})
	reader := doc.Freeze().Reader(doc.Version())
	answer, err := clause.Ask(reader, nil, q.Question, func() error { return nil })
	return docs.Inspected{Of: docs.Text{Version: version, Length: reader.Len(), Staleness: n.staleness}, Answer: answer}, err
}

func (n *fakeNode) Watch(ctx context.Context, doc, _ string) (Watcher, error) {
	_, err := n.Read(ctx, docs.Read{Doc: doc, Range: &docs.Range{}})
	return &fakeWatcher{node: n, doc: doc}, err
}

func (n *fakeNode) WatchRange(ctx context.Context, doc string, watch watch.RangeWatch) (Watcher, error) {
	n.with(func() { n.rangeWatch = watch })
	return n.Watch(ctx, doc, "")
}

// fakeWatcher sends a reset, again and again.
type fakeWatcher struct {
	node *fakeNode
	doc  string
	wait time.Duration
}

func (w *fakeWatcher) Next(ctx context.Context) ([]feed.Chunk, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(w.wait):
	}
	w.wait = 20 * time.Millisecond
	t, err := w.node.Read(ctx, docs.Read{Doc: w.doc})
	data, _ := json.Marshal(map[string]string{"version": t.Version, "text": t.Text})
	return []feed.Chunk{{Bytes: fmt.Appendf(nil, "event: reset\ndata: %s\n\n", data)}}, err
}

func (n *fakeNode) Starved() bool { return false }

func (w *fakeWatcher) WriteBy(feed.DirectWriter) {}

func (w *fakeWatcher) Close() {}

func (n *fakeNode) List(_ context.Context, prefix, after string, limit int) (page []string, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, doc := range slices.Sorted(maps.Keys(n.docs)) {
		visible := strings.Contains(prefix, "~") || !strings.Contains(doc, "~")
		if visible && strings.HasPrefix(doc, prefix) && doc > after && len(page) < limit {
			page = append(page, doc)
		}
	}
	return page, n.fault
}

func (n *fakeNode) spent() (tokens int64) {
	for _, charge := range n.ledger {
		tokens += charge.Tokens
	}
	return tokens
}

func (n *fakeNode) Pool(_ context.Context, day time.Time) (tokens.Pool, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !day.IsZero() && !day.Equal(fakeDay) {
		return tokens.Pool{Day: day, Limit: n.limit}, nil
	}
	pool := tokens.Pool{Day: fakeDay, Limit: n.limit, Spent: n.spent(), SpentBySite: map[string]int64{"east": n.spent()}}
	for _, hold := range n.holds {
		pool.Held += hold.Tokens
	}
	return pool, nil
}

func (n *fakeNode) Charges(_ context.Context, _ time.Time, visit func(tokens.Charge) error) error {
	n.mu.Lock()
	ledger, fault := n.ledger, n.fault
	n.mu.Unlock()
	for _, charge := range ledger {
		if err := visit(charge); err != nil {
			return err
		}
	}
	return fault
}

func (n *fakeNode) Reserve(_ context.Context, r tokens.Reservation) (tokens.Hold, error) {
	handle := fmt.Sprintf("%x", r.ID)
	n.with(func() { n.holds[handle] = r })
	return tokens.Hold{Handle: handle, Tokens: r.Tokens, Day: fakeDay, Expires: fakeDay.Add(r.For)}, nil
}

func (n *fakeNode) Release(_ context.Context, _, hold, owner string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if held, ok := n.holds[hold]; ok && held.Owner != owner {
		return problem.New(problem.Forbidden, "not yours")
	}
	delete(n.holds, hold)
	return nil
}

// Holds are listed, and released after a revocation, in the tests of real nodes.
func (n *fakeNode) Holds(context.Context, tokens.HoldQuery) (tokens.HoldPage, error) {
	return tokens.HoldPage{}, nil
}

func (n *fakeNode) ReleaseHoldsOf(context.Context, func(tokens.Holder) bool) {}

func (n *fakeNode) SetLimit(_ context.Context, limit int64) (err error) {
	n.with(func() { n.limit, err = limit, n.fault })
	return err
}

func (n *fakeNode) Listen(hear func([]byte)) {
	n.with(func() { n.listeners = append(n.listeners, hear) })
}

func (n *fakeNode) Broadcast(message []byte) {
	n.with(func() {
		for _, hear := range n.listeners {
			hear(message)
		}
	})
}

// fakePolicy is one list for all the servers on a fake node. While that has a fault the list is
// incomplete, and a server that starts then is told nothing, as if its disk were empty.
type fakePolicy struct{ *fakeNode }

func (n *fakeNode) Format() wire.Format { return wire.NewestFormat }

func (n *fakeNode) Require(wire.Feature) *problem.Error { return nil }

func (n *fakeNode) Policy() Policy { return fakePolicy{n} }

func (l fakePolicy) Revoke(ctx context.Context, r auth.Revocation) (seen bool, err error) {
	l.with(func() {
		l.revocations = append(l.revocations, r)
		if access.CallerIn(ctx) != nil {
			l.byCallers.Add(r)
		}
		l.tellEnforcers()
		seen = slices.ContainsFunc(l.enforcers, func(e policy.Enforcer) bool { return e.HasSeen(r) })
	})
	return seen, nil
}

func (l fakePolicy) Revocations() (all []auth.Revocation) {
	l.with(func() { all = slices.Clone(l.revocations) })
	return all
}

func (l fakePolicy) RevokedSinceVersion01(name string) bool {
	return l.byCallers.Has("", name, time.Time{})
}

func (l fakePolicy) Version(policy.Subject) string { return "0" }

// Matter finds every one, with nobody on its team.
func (l fakePolicy) Matter(string) (*policy.MatterState, error) {
	return &policy.MatterState{Version: "1"}, nil
}

func (l fakePolicy) Access() *access.Table { return &l.access }

func (l fakePolicy) Change(_ context.Context, c access.Change) error {
	l.access.Apply(c)
	return nil
}

func (l fakePolicy) Complete() (complete bool) {
	l.with(func() {
		complete = l.fault == nil
		if complete {
			l.tellEnforcers()
		}
	})
	return complete
}

func (l fakePolicy) Current() bool                      { return l.Complete() }
func (l fakePolicy) AwaitCurrent(context.Context) error { return nil }
func (l fakePolicy) AwaitFresh(context.Context) error   { return nil }
func (l fakePolicy) GivenUp() policy.GivenUp            { return policy.GivenUp{} }
func (l fakePolicy) UnconfirmedRestores() []string      { return nil }
func (l fakePolicy) AsOf() time.Time                    { return time.Time{} }
func (l fakePolicy) DoubtfulUntil() (time.Time, error)  { return time.Time{}, nil }

func (l fakePolicy) Enforce(e policy.Enforcer) {
	l.with(func() { l.enforcers = append(l.enforcers, e) })
}

func (l fakePolicy) tellEnforcers() {
	for _, e := range l.enforcers {
		e.SetRevocations(auth.NewRevocationSet(l.revocations...))
	}
}

func (n *fakeNode) Status(context.Context) node.Status {
	return node.Status{Site: "east", Node: "e1", Ready: true, Sites: []string{"east", "north", "west"},
		Nodes: []node.NodeStatus{
			{Site: "north", Node: "n1", URL: "http://127.0.0.1:7402", Up: true, RoundTripMS: 80},
			{Site: "east", Node: "e1", URL: "http://east.example.com:7401", Up: true},
			{Site: "west", Node: "w1"},
		},
		Shards: []node.ShardStatus{{Roster: []string{"east", "north"}, Lag: map[string]int64{"west": 7}, StalenessMS: 90}},
	}
}

func (n *fakeNode) Site() string                              { return "east" }
func (n *fakeNode) Name() string                              { return "e1" }
func (n *fakeNode) IsPrompt() bool                            { return true }
func (n *fakeNode) KeepsUp() bool                             { return true }
func (n *fakeNode) Ready() bool                               { return true }
func (n *fakeNode) StampMS() int64                            { return time.Now().UnixMilli() }
func (n *fakeNode) Period() time.Duration                     { return 24 * time.Hour }
func (n *fakeNode) Owner(string) node.Owner                   { return node.Owner{Node: "e1"} }
func (n *fakeNode) Retire(context.Context, string) error      { return nil }
func (n *fakeNode) Override(context.Context, string) error    { return nil }
func (n *fakeNode) CopyDisk(context.Context, io.Writer) error { return nil }
func (n *fakeNode) Drain(context.Context, bool) error         { return nil }

func (*fakeNode) Bodies() *memory.Pool { return memory.NewPool(128 << 20) }

// Erasing is tested on real nodes. Here only its guard is.
func (f *fakeNode) Erase(context.Context, string) error { return nil }
