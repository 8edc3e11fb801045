// Package admission decides which edits reach a loop when more are offered than it can carry.
//
// An edit passes two gates, its document's and then the loop's. Each gate has a window: the number of edits that may be
// past it and unanswered. An edit that finds a window full joins a queue, in which the lightest writer goes first (weights.go).
//
// There are four laws:
//
//   - A window holds what was lately acknowledged in a second, so the edits in it are answered in time, whatever they cost (window.go).
//   - A gate refuses nothing while those who queue at it can still be answered in time, as their wait or their number shows. From then on it keeps its queue short
//     by refusing the heaviest writers' edits, until it has had no need to for a while (gate.go).
//   - Meanwhile its window narrows, so that edits wait less, but only as far as that costs no work.
//   - An edit keeps no place while it waits for something else than what the gate guards (SetAside).
package admission

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Ticket is one edit's way through the gates. Its exported fields are set before Enter.
type Ticket struct {
	Doc    string
	Writer Writer
	Bytes  int // that it inserts
	Holder Holder

	names         names
	weight        float32
	rank          float32 // in a queue: as a rule its weight
	enteredAt     time.Time
	admitted      bool
	document      *gate
	ofDoc, ofLoop place
}

// Holder hears what becomes of a ticket that had to queue. One of its methods is called, once, and must not block.
type Holder interface {
	// Admitted passes the edit on, after which Leave must follow. If it cannot, it says why, and Refused is called too.
	Admitted() *problem.Error
	Refused(*problem.Error)
}

// The widest windows bound the memory of the edits behind them. They are wider than the quickest node needs for a round trip.
var (
	ofLoop = kind{
		narrowest: 32, widest: 32768,
		busy: problem.New(problem.Overloaded, "this node is offered more edits than it can carry, and takes the lightest writers' first: wait, and send this one again"),
	}
	ofDocument = kind{
		narrowest: 8, widest: 12288,
		busy: problem.New(problem.Overloaded, "this document is offered more edits than it can take, and takes the lightest writers' first: wait, and send this one again"),
	}
)

// Gates is the admission to one loop. It is safe for concurrent use.
type Gates struct {
	shedding atomic.Bool // at some gate

	mu        sync.Mutex
	weights   weights
	loop      gate
	documents map[string]*gate // those that have lately had edits
	spare     []*gate
	ticking   bool
	now       time.Time // when this interval began, which is exact enough for all that is timed here
}

func New() *Gates { return &Gates{loop: newGate(&ofLoop), documents: map[string]*gate{}} }

// Shedding reports whether it is worth asking Sheds.
func (g *Gates) Shedding() bool { return g.shedding.Load() }

// Sheds refuses at once an edit that stands no chance, which spares the node all work on it. Otherwise it counts nothing, and returns nil.
func (g *Gates) Sheds(t *Ticket) *problem.Error {
	names := t.Writer.names(t.Doc)
	g.mu.Lock()
	defer g.mu.Unlock()
	weight := g.weights.of(names)
	why := cmp.Or(g.documents[t.Doc].sheds(weight, g.now), g.loop.sheds(weight, g.now))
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
		g.ticking, g.now, g.loop = true, time.Now(), newGate(&ofLoop)
		time.AfterFunc(interval, g.tick)
	}
	g.weights.add(t.names, t.Bytes)
	t.weight, t.enteredAt, t.document = g.weights.of(t.names), g.now, g.gateOf(t.Doc)
	t.document.tickets++
	t.document.offered[0]++
	g.loop.offered[0]++
	t.admitted = t.document.pass(t) && g.loop.pass(t)
	t.ofDoc.since, t.ofLoop.since = g.now, g.now
	return t.admitted
}

// Leave says that an admitted edit has been answered, and whether it was applied for this very request.
// A refusal or a duplicate is quick, and says nothing of what the node can carry.
func (g *Gates) Leave(t *Ticket, applied bool) {
	if t.admitted {
		var room [2]*Ticket
		g.tell(g.leave(t, applied, room[:0]))
	}
}

// leave appends the tickets that are admitted in its place.
func (g *Gates) leave(t *Ticket, applied bool, admitted []*Ticket) []*Ticket {
	g.mu.Lock()
	defer g.mu.Unlock()
	t.admitted = false
	t.document.tickets--
	t.document.answered(&t.ofDoc, applied, g.now)
	g.loop.answered(&t.ofLoop, applied, g.now)
	return g.advance(t.document, admitted)
}

// SetAside says what an admitted edit now waits for. When it goes on, it takes its places again even if the windows are full.
func (g *Gates) SetAside(t *Ticket, awaits service.Awaited) {
	if !t.admitted {
		return
	}
	g.mu.Lock()
	t.document.setAside(&t.ofDoc, awaits == service.Elsewhere, g.now)
	g.loop.setAside(&t.ofLoop, awaits != service.Loop, g.now)
	var room [2]*Ticket
	admitted := g.advance(t.document, room[:0])
	g.mu.Unlock()
	g.tell(admitted)
}

// Applied is told how many entries of any site the loop has applied.
func (g *Gates) Applied(entries int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.loop.latest.done += entries
}

// Merged is told how many edits of any site a document's text now has in all.
func (g *Gates) Merged(doc string, edits uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if d := g.documents[doc]; d != nil {
		if d.merged != 0 && edits > d.merged {
			d.latest.done += int(edits - d.merged)
		}
		d.merged = edits
	}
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

// advance fills the free places of the loop and of one document, and appends the tickets that are so admitted.
func (g *Gates) advance(d *gate, admitted []*Ticket) []*Ticket {
	admit := func(t *Ticket) {
		t.admitted, t.ofDoc.since, t.ofLoop.since, admitted = true, g.now, g.now, append(admitted, t)
	}
	for t := g.loop.next(); t != nil; t = g.loop.next() {
		admit(t)
	}
	for t := d.next(); t != nil; t = d.next() {
		if g.loop.pass(t) {
			admit(t)
		}
	}
	return admitted
}

// tell is called without the lock.
func (g *Gates) tell(admitted []*Ticket) {
	for i := 0; i < len(admitted); i++ {
		t := admitted[i]
		if why := t.Holder.Admitted(); why != nil {
			admitted = g.leave(t, false, admitted)
			t.Holder.Refused(why)
		}
	}
}

// tick ends an interval.
func (g *Gates) tick() {
	admitted, refused := g.endInterval()
	g.tell(admitted)
	for _, r := range refused {
		r.ticket.Holder.Refused(r.why)
	}
}

func (g *Gates) endInterval() (admitted []*Ticket, refused []refusal) {
	g.mu.Lock()
	defer g.mu.Unlock()
	elapsed := time.Since(g.now)
	g.now = g.now.Add(elapsed)
	g.weights.age()
	refused = g.loop.tick(g.now, elapsed, &g.weights, nil)
	for _, d := range g.documents {
		d.beyond = g.loop.standing()
		refused = d.tick(g.now, elapsed, &g.weights, refused)
		g.loop.heaviest = max(g.loop.heaviest, d.heaviest)
	}
	for _, r := range refused {
		r.ticket.document.tickets--
		r.ticket.document.release(&r.ticket.ofDoc, g.now)
	}
	shedding := g.loop.isShedding(g.now)
	for doc, d := range g.documents {
		admitted = g.advance(d, admitted)
		if d.isShedding(g.now) {
			shedding = true
		} else if d.tickets == 0 {
			delete(g.documents, doc)
			d.queue, g.spare = nil, append(g.spare, d)
		}
	}
	g.shedding.Store(shedding)
	if g.ticking = shedding || len(g.documents) > 0 || !g.weights.empty(); g.ticking {
		time.AfterFunc(interval, g.tick)
	} else {
		g.spare = nil
	}
	return admitted, refused
}
