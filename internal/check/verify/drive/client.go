package drive

import (
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

const (
	// MeanTokens is the mean cost of an edit, counting the editors' 30%, which are free.
	MeanTokens = 180 * 0.7

	clauses = 3000
	window  = 16 // Words that a client reads around its place in the large document.
	// A client gives up on an edit this long after it first sent it, or after the load has ended.
	retryFor, retryAfterEnd = 30 * time.Second, 10 * time.Second
	holdTTL                 = 3 * time.Second
	sampleSize              = 20
)

// A client makes one edit: it reads, thinks, and sends until it has an answer.
type client struct {
	*Round
	random *rand.Rand
	doc    *document
	node   int
	agent  bool
	bulk   *bulk // If its edit is a very large one.
}

func (r *Round) newClient(stream uint64) *client {
	c := &client{Round: r, random: r.random(stream), doc: r.docs[0]}
	c.node, c.agent = c.random.IntN(len(r.Nodes)), c.chance(0.7)
	if len(r.docs) > 1 && c.chance(c.smallShare()) {
		c.doc = r.docs[1+c.zipf(len(r.docs)-1)]
	}
	return c
}

// smallShare is the share of the edits that go to small documents: a tenth, or more if there are many.
func (r *Round) smallShare() float64 { return min(0.5, 0.1+float64(len(r.docs))/200) }

func (c *client) chance(p float64) bool { return c.random.Float64() < p }

// zipf draws from 0 to n-1, each about as likely as the inverse of its rank.
func (c *client) zipf(n int) int {
	return min(n, int(math.Pow(float64(n+1), c.random.Float64()))) - 1
}

func (c *client) upTo(d time.Duration) time.Duration {
	return time.Duration(c.random.Float64() * float64(d))
}

func (c *client) work(ctx context.Context) {
	if c.chance(0.03) {
		c.readOld(ctx)
	}
	base, ok := c.readBase(ctx)
	if !ok {
		c.skipped.Add(1)
		return
	}
	if c.chance(0.3) {
		c.node = c.random.IntN(len(c.Nodes)) // A base from any site will do.
	}
	switch roll := c.random.Float64(); {
	case roll < c.Clashes/c.Rate && !base.read.Answer.Stale:
		c.sendRivals(ctx, base)
	case roll > 0.995:
		c.sendFlawed(ctx, base)
	default:
		c.sendSound(ctx, base)
	}
}

// plan describes a read of the client's document, in one of the ways that give a newest text.
func (c *client) plan() *record.Read {
	read := &record.Read{Doc: c.doc.name}
	if c.doc.words > smallDoc {
		length := int(c.doc.length.Load())
		clause := c.zipf(clauses) * 1237 % clauses // Spreads the hot clauses, and keeps the hottest at the very start.
		at := max(0, min((clause*length+c.random.IntN(length+1))/clauses, length-window+1))
		read.From, read.To = at*record.Width, (at+window)*record.Width
	}
	if c.bulk != nil {
		at := c.random.IntN(max(1, int(c.doc.length.Load())-c.bulk.span))
		read.From, read.To = at*record.Width, (at+c.bulk.span)*record.Width
	}
	switch roll := c.random.Float64(); {
	case roll < 0.05:
		read.Fresh = true
	case roll < 0.06:
		read.After = c.doc.founded
	case roll < 0.2:
		latest := c.doc.acked.Load()
		read.After, read.Needs = latest.version, latest.serial
	}
	return read
}

// planOld describes a read at a version that another node gave.
func (c *client) planOld() *record.Read {
	read, at := c.plan(), c.doc.watched.Load()
	if c.chance(0.5) {
		at = c.doc.acked.Load()
	}
	return &record.Read{Doc: read.Doc, From: read.From, To: read.To, At: at.version, Needs: at.serial}
}

func (c *client) readOld(ctx context.Context) {
	read := c.planOld()
	if read.At == c.doc.founded {
		return // Its words may be from before this round's record.
	}
	if c.chance(0.2) {
		sleep(ctx, c.upTo(min(time.Minute, c.Duration-c.Now())))
	}
	c.record(ctx, read)
}

func (c *client) record(ctx context.Context, read *record.Read) {
	c.maybeSearch(read)
	node, release := c.take(c.node, reading)
	c.read(ctx, node, read)
	release()
	c.Write(record.Event{Read: read})
}

func (c *client) readBase(ctx context.Context) (*base, bool) {
	for range 3 {
		read := c.plan()
		if c.record(ctx, read); !read.OK() {
			c.node = c.elsewhere(read.Node, c.random)
			continue
		}
		c.node = read.Node
		c.doc.length.Store(int64(read.Answer.Length / record.Width))
		if b, ok := newBase(read); ok {
			return b, true
		}
	}
	return nil, false
}

// think ages the base, as a model's call does. Old bases would swamp a small document with rewrites of the same words.
func (c *client) think(ctx context.Context) {
	longest := 200 * time.Millisecond
	switch {
	case !c.agent:
		return
	case c.bulk != nil:
		longest = 3 * time.Second
	case c.doc.words > smallDoc && c.chance(0.02):
		longest = 4 * time.Minute // To the edge of what is kept, and over it.
	case c.chance(0.02), c.doc.words > smallDoc && c.chance(0.2):
		longest = time.Minute
	case c.doc.words > smallDoc:
		longest = 3 * time.Second
	}
	sleep(ctx, c.upTo(min(longest, c.Duration-c.Now())))
}

func (c *client) sendSound(ctx context.Context, b *base) {
	c.think(ctx)
	e := c.compose(b, c.newID())
	c.maybeQuote(e, b)
	if c.agent && c.chance(0.03) {
		e.Reservation = c.reserve(ctx, e.Tokens+c.random.Int64N(300)-30)
	}
	often := 1.0
	if c.bulk != nil {
		often = 8 // There are few of these, and each way to retry must be met.
	}
	switch roll := c.random.Float64() / often; {
	case roll < 0.02:
		c.race(ctx, e, e, e)
	case roll < 0.03: // It hangs up before the answer can have come.
		impatient, cancel := context.WithTimeout(ctx, c.upTo(80*time.Millisecond))
		c.attempt(impatient, e)
		cancel()
	}
	c.deliver(ctx, e)
	last := e.Attempts[len(e.Attempts)-1]
	refused := last.Status == http.StatusTooManyRequests
	if last.OK() && c.chance(0.02*often) || refused && c.chance(0.1) {
		sleep(ctx, c.upTo(time.Second))
		if c.chance(0.8) {
			c.node = c.elsewhere(last.Node, c.random)
		}
		c.attempt(ctx, e)
	}
	c.finish(e)
	if c.chance(0.05) {
		c.reuse(ctx, b, e)
	}
}

// sendFlawed sends an edit that must be refused.
func (c *client) sendFlawed(ctx context.Context, b *base) {
	e := c.compose(b, c.newID())
	c.spoil(e, b)
	c.attempt(ctx, e)
	c.finish(e)
	c.reuse(ctx, b, e)
}

// reuse sends new content under the ID of an edit that was refused every time, which must have left the ID free.
func (c *client) reuse(ctx context.Context, b *base, old *record.Edit) {
	for _, a := range old.Attempts {
		if !a.Refused() {
			return
		}
	}
	e := c.composeAnother(b, old.ID)
	e.Tokens = max(old.Tokens, 0) + 1
	c.deliver(ctx, e)
	c.finish(e)
}

// sendRivals sends two contents under one ID: at once, or the second after the first has its answer.
func (c *client) sendRivals(ctx context.Context, b *base) {
	first, second := c.compose(b, c.newID()), c.composeAnother(b, "")
	first.Rival, second.Rival, second.ID, second.Tokens = true, true, first.ID, first.Tokens+1
	if c.chance(0.7) {
		c.race(ctx, first, second)
	}
	for _, e := range []*record.Edit{first, second} {
		c.deliver(ctx, e)
		c.finish(e)
		c.node = c.random.IntN(len(c.Nodes))
	}
}

// race sends edits at the same instant, each to another site than the one before.
func (c *client) race(ctx context.Context, edits ...*record.Edit) {
	attempts := make([]record.Attempt, len(edits))
	var wg sync.WaitGroup
	for i, e := range edits {
		wanted := c.node
		wg.Go(func() {
			node, release := c.take(wanted, editing)
			defer release()
			attempts[i] = c.post(ctx, node, e.Doc, e.Request)
		})
		c.node = c.elsewhere(wanted, c.random)
	}
	wg.Wait()
	for i, e := range edits {
		c.note(e, attempts[i])
	}
}

// deliver sends an edit until some attempt has a clear answer. A few clients give up early and never learn.
func (c *client) deliver(ctx context.Context, e *record.Edit) {
	deadline := min(c.Now()+retryFor, c.Duration+retryAfterEnd)
	for pause := 100 * time.Millisecond; !answered(e); pause = min(2*pause, 2*time.Second) {
		if n := len(e.Attempts); n > 0 {
			if c.chance(0.05) || c.Now() > deadline || !sleep(ctx, c.upTo(pause)) {
				return
			}
			c.node = c.elsewhere(e.Attempts[n-1].Node, c.random)
		}
		c.attempt(ctx, e)
	}
}

func answered(e *record.Edit) bool {
	for _, a := range e.Attempts {
		if a.OK() || a.Refused() {
			return true
		}
	}
	return false
}

func (c *client) attempt(ctx context.Context, e *record.Edit) {
	node, release := c.take(c.node, editing)
	defer release()
	c.note(e, c.post(ctx, node, e.Doc, e.Request))
}

func (c *client) note(e *record.Edit, a record.Attempt) {
	e.Attempts = append(e.Attempts, a)
	if a.OK() {
		c.doc.acked.Store(&position{a.Version, e.Serial})
	}
}

// finish records an edit, and keeps a fair sample of the acknowledged ones to send again later.
func (c *client) finish(e *record.Edit) {
	c.Write(record.Event{Edit: e})
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range e.Attempts {
		if !a.OK() || a.Duplicate {
			continue
		}
		c.days[a.Day] = true
		if c.acks++; len(c.sample) < sampleSize {
			c.sample = append(c.sample, e)
		} else if i := c.random.IntN(c.acks); i < sampleSize {
			c.sample[i] = e
		}
	}
}

// reserve holds tokens, and returns the handle to settle with. Some holds are released or abandoned instead.
func (c *client) reserve(ctx context.Context, tokens int64) string {
	path := "/v1/docs/" + c.doc.name + "/reservations"
	node, release := c.take(c.node, editing)
	defer release()
	hold := c.hold(ctx, c.Credential, node, c.doc.name, c.newID(), max(tokens, 1), holdTTL)
	c.node = node
	switch roll := c.random.Float64(); {
	case !hold.OK() || roll < 0.05:
		return ""
	case roll < 0.15:
		c.call(ctx, node, http.MethodDelete, path+"/"+hold.Reservation, nil, nil)
		return ""
	}
	sleep(ctx, c.upTo(min(time.Second, c.Duration-c.Now())))
	if c.chance(0.2) {
		c.node = c.elsewhere(node, c.random) // Any site can settle a hold.
	}
	return hold.Reservation
}
