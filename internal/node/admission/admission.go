// Package admission decides which edits reach a loop when more are offered than it can carry.
//
// An edit passes two gates, its document's and then the loop's. Each gate has a window: the number of edits that may be
// past it and unanswered. A window follows how long work waits behind its gate, other sites' edits included (window.go).
// An edit that finds a window full joins a queue, in which the lightest writer goes first (weights.go).
//
// The law: a gate refuses nothing until some edit has queued at it for Patience. From then on it keeps its queue short
// by refusing the heaviest writers' edits, until it has had no need to for a while (gate.go).
package admission

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/problem"
)

// Ticket is one edit's place. Its exported fields are set before Enter.
type Ticket struct {
	Doc    string
	Writer Writer
	Bytes  int // that it inserts
	Holder Holder

	names      names
	rank       float32 // in a queue: as a rule its weight
	queuedAt   time.Time
	document   *gate // once it has passed that
	admitted   bool
	admittedAt time.Time // when that interval began
}

// Holder hears what becomes of a ticket that had to queue. One of its methods is called, once, and must not block.
type Holder interface {
	// Admitted reports whether the edit has gone on. If so, Leave must follow.
	Admitted() bool
	Refused(*problem.Error)
}

var (
	ofLoop = kind{
		// A loop is never so slow that the narrowest window would matter to it. The widest is the burst that it takes at once.
		narrowest: 64, widest: 4096,
		busy: problem.NewBusy(problem.BusyNode, "this node is offered more edits than it can carry, and takes the lightest writers' first: wait, and send this one again"),
	}
	ofDocument = kind{
		narrowest: 8, widest: math.MaxInt32,
		busy: problem.NewBusy(problem.BusyDocument, "this document is offered more edits than it can take, and takes the lightest writers' first: wait, and send this one again"),
	}
)

// Gates is the admission to one loop. It is safe for concurrent use.
type Gates struct {
	shedding atomic.Bool // at some gate

	mu        sync.Mutex
	weights   weights
	loop      gate
	documents map[string]*gate // those that have edits, or are measured
	measured  map[string]*gate // those whose edits have lately had to wait
	spare     []*gate
	ticking   bool
	tickedAt  time.Time
	cores     coreWait
}

func New() *Gates {
	return &Gates{loop: newGate(&ofLoop), documents: map[string]*gate{}, measured: map[string]*gate{}}
}

// Shedding reports whether it is worth asking Sheds.
func (g *Gates) Shedding() bool { return g.shedding.Load() }

// Sheds refuses at once an edit that stands no chance, which spares the node all work on it. Otherwise it counts nothing, and returns nil.
func (g *Gates) Sheds(t *Ticket) *problem.Error {
	names := t.Writer.names(t.Doc)
	g.mu.Lock()
	defer g.mu.Unlock()
	weight := g.weights.of(names)
	why := cmp.Or(g.documents[t.Doc].sheds(weight, g.tickedAt), g.loop.sheds(weight, g.tickedAt))
	if why != nil {
		g.weights.add(names, t.Bytes)
	}
	return why
}

// Enter reports whether an edit may go on at once, in which case Leave must follow. Otherwise its Holder will be told.
func (g *Gates) Enter(t *Ticket) bool {
	t.names = t.Writer.names(t.Doc)
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.ticking {
		g.ticking, g.tickedAt, g.loop = true, time.Now(), newGate(&ofLoop)
		time.AfterFunc(interval, g.tick)
	}
	g.weights.add(t.names, t.Bytes)
	at := g.gateOf(t.Doc)
	if at.pass(t, &g.weights) {
		t.document, at = at, &g.loop
		t.admitted, t.admittedAt = at.pass(t, &g.weights), g.tickedAt
	}
	if !t.admitted {
		t.queuedAt = time.Now()
		at.join(t)
	}
	return t.admitted
}

// Leave says that an edit has been answered. It does nothing for one that was not admitted.
func (g *Gates) Leave(t *Ticket) {
	if !t.admitted {
		return
	}
	var room [2]*Ticket
	g.tell(g.leave(t, room[:0]))
}

// leave appends the tickets that are admitted in its place.
func (g *Gates) leave(t *Ticket, admitted []*Ticket) []*Ticket {
	g.mu.Lock()
	defer g.mu.Unlock()
	t.admitted = false
	g.cores.answered(t.admittedAt)
	g.loop.leave()
	g.leaveDocument(t)
	return g.advanceLoop(admitted)
}

// tell is called without the lock.
func (g *Gates) tell(admitted []*Ticket) {
	for i := 0; i < len(admitted); i++ {
		t := admitted[i]
		place := Ticket{Doc: t.Doc, document: t.document} // The ticket is not ours once its holder has been told.
		if !t.Holder.Admitted() {
			admitted = g.leave(&place, admitted)
		}
	}
}

// LoopWaited is told of each step of the loop: how long its work had waited, and how many entries of any site it applied.
func (g *Gates) LoopWaited(wait time.Duration, entries int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.loop.waited(wait, entries)
}

// DocumentWaited is told how long some edits of any site, now merged, had waited for their document.
func (g *Gates) DocumentWaited(doc string, wait time.Duration, edits int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	d := g.documents[doc]
	if d == nil {
		return
	}
	if g.measured[doc] == nil {
		g.measured[doc], d.latest = d, usage{peak: d.open}
	}
	d.waited(wait, edits)
}

func (g *Gates) gateOf(doc string) *gate {
	d := g.documents[doc]
	if d != nil {
		return d
	}
	if last := len(g.spare) - 1; last >= 0 {
		d, g.spare = g.spare[last], g.spare[:last]
	} else {
		d = new(gate)
	}
	*d, g.documents[doc] = newGate(&ofDocument), d
	return d
}

func (g *Gates) leaveDocument(t *Ticket) {
	t.document.leave()
	g.advanceDocument(t.Doc, t.document)
}

// advanceDocument moves edits from a document's queue to the loop's, and forgets a gate that has no more use.
func (g *Gates) advanceDocument(doc string, d *gate) {
	for t := d.next(); t != nil; t = d.next() {
		t.document = d
		g.loop.join(t)
	}
	if d.open == 0 && g.measured[doc] == nil {
		delete(g.documents, doc)
		g.spare = append(g.spare, d)
	}
}

func (g *Gates) advanceLoop(admitted []*Ticket) []*Ticket {
	for t := g.loop.next(); t != nil; t = g.loop.next() {
		t.admitted, t.admittedAt, admitted = true, g.tickedAt, append(admitted, t)
	}
	return admitted
}

// tick ends an interval.
func (g *Gates) tick() {
	g.mu.Lock()
	now := time.Now()
	if g.loop.open == 0 {
		g.cores.answered(now)
	}
	g.tickedAt, g.loop.latest.unseen = now, g.cores.estimate(now)
	g.weights.age()
	refused := g.loop.tick(now, &g.weights, nil)
	for _, r := range refused {
		g.leaveDocument(r.ticket)
	}
	shedding := g.loop.heavy > 0
	for doc, d := range g.measured {
		refused = d.tick(now, &g.weights, refused)
		shedding = shedding || d.heavy > 0
		if d.atRest() {
			delete(g.measured, doc)
		}
		g.advanceDocument(doc, d)
	}
	g.shedding.Store(shedding)
	admitted := g.advanceLoop(nil)
	if g.ticking = len(g.documents) > 0 || !g.weights.empty(); g.ticking {
		time.AfterFunc(interval, g.tick)
	}
	g.mu.Unlock()

	g.tell(admitted)
	for _, r := range refused {
		r.ticket.Holder.Refused(r.why)
	}
	g.cores.sample()
}
