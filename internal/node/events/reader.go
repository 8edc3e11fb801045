package events

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Question asks some shards each for a page.
type Question struct {
	Shards placement.Set
	After  *Cursor // nil asks for no changes, but for the present place
	Kinds  change.Kinds
	Limit  int // for each shard
	First  mesh.Site
}

// Answer is one shard's.
type Answer struct {
	Shard mesh.Shard
	change.Page
	Age time.Duration // at most, of anything acknowledged that its replica lacked when the question was sent
	Key *Key          `json:",omitempty"` // only KeyShard gives it, with its present place
}

// KeyShard is the shard whose secret protects all cursors.
const KeyShard mesh.Shard = 0

// Source puts a question to replicas that can answer it. It leaves out the shards that have none, and then gives the reason.
type Source func(context.Context, Question) ([]Answer, error)

// Reader reads all shards' changes in pages. It is safe for concurrent use, and does nothing by itself.
type Reader struct {
	life   context.Context
	ask    Source
	sealer atomic.Pointer[sealer]

	mu      sync.Mutex
	finding bool     // somebody is asking for the present
	waiting *present // for those who came since
}

// NewReader reads until life ends.
func NewReader(life context.Context, ask Source) *Reader { return &Reader{life: life, ask: ask} }

// Page is some changes, and the cursor that has passed them.
type Page struct {
	// Reset says that history may have been wound back since the cursor that was given.
	Reset   bool
	Changes []*change.Change
	Next    *Cursor
	// More says that the page is full, or that its time ran out.
	More bool
	// AsOf is a time before which all that was acknowledged has been passed, unless there is More. It is zero if a shard gave no answer.
	AsOf time.Time

	// standsFor has the changes that were left out, by the listed one that looks the same to a client.
	standsFor map[*change.Change][]change.Change
}

// Filter chooses changes.
type Filter struct {
	Kinds  change.Kinds
	Wanted func(*change.Change) bool // nil wants all of those kinds
}

func (f Filter) wants(c *change.Change) bool {
	return f.Kinds.Has(c.Kind) && (f.Wanted == nil || f.Wanted(c))
}

// Seal spells a cursor for a client. It may be called once Now or Open has succeeded.
func (r *Reader) Seal(c *Cursor) string { return r.sealer.Load().seal(c) }

// Open undoes Seal, whichever node did that.
func (r *Reader) Open(ctx context.Context, spelt string) (*Cursor, error) {
	if r.sealer.Load() == nil {
		if _, err := r.askPresent(ctx, placement.Set(0).With(KeyShard)); err != nil {
			return nil, err
		}
	}
	return r.sealer.Load().open(spelt)
}

type present struct {
	done chan struct{}
	page Page
	err  error
}

// Now gives an empty page that ends at the present. Callers who come together share one question, which is sent after they came.
func (r *Reader) Now(ctx context.Context) (Page, error) {
	r.mu.Lock()
	if r.waiting == nil {
		r.waiting = &present{done: make(chan struct{})}
	}
	p := r.waiting
	if !r.finding {
		r.finding = true
		go r.findPresents()
	}
	r.mu.Unlock()
	select {
	case <-p.done:
		return p.page, p.err
	case <-ctx.Done():
		return Page{}, ctx.Err()
	}
}

func (r *Reader) findPresents() {
	for {
		r.mu.Lock()
		p := r.waiting
		r.waiting, r.finding = nil, p != nil
		r.mu.Unlock()
		if p == nil {
			return
		}
		p.page, p.err = r.askPresent(r.life, placement.All)
		close(p.done)
	}
}

var errNoAnswer = problem.New(problem.Recovering, "this site cannot yet say what has changed: try again, or at another site")

func (r *Reader) askPresent(ctx context.Context, shards placement.Set) (Page, error) {
	asked := time.Now()
	answers, err := r.ask(ctx, Question{Shards: shards, Limit: 1})
	page := Page{Next: new(Cursor), AsOf: asked}
	for _, a := range answers {
		page.Next[a.Shard], shards = a.Through, shards.Without(a.Shard)
		page.restsOn(asked.Add(-a.Age))
		if a.Key != nil {
			r.sealer.CompareAndSwap(nil, newSealer(*a.Key))
		}
	}
	if shards != 0 {
		return Page{}, cmp.Or[error](err, errNoAnswer)
	}
	return page, nil
}

func (p *Page) restsOn(asOf time.Time) {
	if asOf.Before(p.AsOf) {
		p.AsOf = asOf
	}
}

const (
	// searchFor is how long a page goes on looking, if few changes are wanted.
	searchFor = 2 * time.Second
	// mostFromShard bounds one answer.
	mostFromShard = 256
)

// Read gives up to limit of the changes beyond a cursor. It goes on until the page is full or no shard has more,
// so a short page says nothing of the changes that were not wanted. A shard that gives no answer keeps its place.
func (r *Reader) Read(ctx context.Context, after *Cursor, filter Filter, limit int) (Page, error) {
	began := time.Now()
	g := gathering{Page: Page{Next: new(*after), AsOf: began, standsFor: map[*change.Change][]change.Change{}}, filter: filter, limit: limit, listed: map[sameEvent]*change.Change{}}
	share, before := 0, 0
	for unread := placement.All; unread != 0; {
		if g.isFull() || time.Since(began) > searchFor {
			g.More = true
			break
		}
		if yield := len(g.Changes) - before; yield >= (limit-len(g.Changes))/2 {
			share /= 2 // Another round like the last should fill the page.
		}
		share, before = min(max(2*share, (limit-len(g.Changes))/unread.Len()+1), mostFromShard), len(g.Changes)
		asked := time.Now()
		answers, err := r.ask(ctx, Question{unread, g.Next, filter.Kinds, share, mesh.Site(rand.N(mesh.Sites))})
		if len(answers) == 0 && unread == placement.All {
			return Page{}, cmp.Or[error](err, errNoAnswer)
		}
		if len(answers) < unread.Len() {
			g.AsOf = time.Time{}
		}
		unread, g.Reset = 0, g.Reset || slices.ContainsFunc(answers, func(a Answer) bool { return a.Reset })
		for _, i := range rand.Perm(len(answers)) { // No busy shard keeps another waiting.
			g.restsOn(asked.Add(-answers[i].Age))
			if !g.take(&answers[i]) {
				unread = unread.With(answers[i].Shard)
			}
		}
	}
	g.More = g.More || g.isFull() // whatever follows, since that may be behind a wall
	return g.Page, nil
}

type gathering struct {
	Page
	filter Filter
	limit  int
	listed map[sameEvent]*change.Change
}

// isFull counts a reset too, since a client gets it as an event.
func (g *gathering) isFull() bool {
	return len(g.Changes) >= g.limit || g.Reset && len(g.Changes) == g.limit-1
}

// sameEvent is what a client sees of a change. A document that was edited at three sites has three changes, and needs one event.
type sameEvent struct {
	doc, version string
	kind         change.Kind
}

// take passes as many of an answer's changes as the page has room for, and reports whether the shard has no more.
func (g *gathering) take(a *Answer) (isAll bool) {
	place := &g.Next[a.Shard]
	*place = a.From
	for i := range a.Changes {
		c := &a.Changes[i]
		same := sameEvent{c.Doc, c.Version, c.Kind}
		switch listed := g.listed[same]; {
		case !g.filter.wants(c):
		case listed != nil && slices.Equal(listed.Mentions, c.Mentions):
			g.standsFor[listed] = append(g.standsFor[listed], *c)
		case g.isFull():
			return false
		default:
			g.listed[same] = new(*c) // The rest of its shard's answer need not be kept.
			g.Changes = append(g.Changes, g.listed[same])
		}
		place.Steps[c.Site] = c.Step()
	}
	*place = a.Through
	return !a.More
}
