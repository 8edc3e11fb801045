package admission

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	// Patience is how long an edit may queue. It leaves a request most of its time to be committed in.
	Patience = time.Second
	// shedFor is how long after its last refusal a gate keeps its queue short. It outlasts a client's pause.
	shedFor = 3 * time.Second
	// hopeless is the standing wait from which few edits would be answered in time.
	hopeless = 2 * time.Second
)

var errFarBehind = problem.New(problem.Overloaded, "this node is too far behind with its edits to answer in time: send this one again, to another site")

// kind is what differs between a loop's gate and a document's.
type kind struct {
	narrowest, widest float64 // of the window, though one that is in use grows beyond that
	busy              *problem.Error
}

// gate is a window, and the edits that queue for it.
type gate struct {
	window
	queue     queue
	shedUntil time.Time
	light     float32 // half the mean weight in the queue, when an interval last ended with one
	heavy     float32 // the median weight in the queue as this interval began, or zero if the gate is not shedding
}

type refusal struct {
	ticket *Ticket
	why    *problem.Error
}

func newGate(k *kind) gate { return gate{window: window{kind: k, size: k.widest}} }

// pass reports whether a new edit may go past the queue.
func (g *gate) pass(t *Ticket, weights *weights) bool {
	if g.take(false) {
		return true
	}
	t.rank = weights.of(t.names)
	return t.rank < g.light && g.take(true)
}

func (g *gate) join(t *Ticket) { heap.Push(&g.queue, t) }

// next lets the first in the queue pass, or returns nil.
func (g *gate) next() *Ticket {
	if len(g.queue) == 0 || !g.take(false) {
		return nil
	}
	return heap.Pop(&g.queue).(*Ticket)
}

// tick ends an interval, and appends those that have lost their places in the queue.
func (g *gate) tick(now time.Time, weights *weights, refused []refusal) []refusal {
	overdue := func(t *Ticket) bool { return now.Sub(t.queuedAt) >= Patience }
	begins := !now.Before(g.shedUntil) && slices.ContainsFunc(g.queue, overdue)
	if begins {
		g.shedUntil = now.Add(shedFor)
	}
	shedding := now.Before(g.shedUntil)
	g.resize(shedding)
	if len(g.queue) > 0 {
		g.light = 0
	}
	for _, t := range g.queue {
		t.rank = weights.of(t.names)
		g.light += t.rank / float32(2*len(g.queue))
		// After a burst, its writer would otherwise be overtaken until it was overdue, though there is room for all.
		if waited := now.Sub(t.queuedAt); !shedding && waited >= Patience/2 {
			t.rank = -float32(waited)
		}
	}
	slices.SortFunc(g.queue, byRank) // That makes a heap, and so does any part of it.
	if g.heavy = 0; !shedding {
		return refused
	}
	kept := g.queue[:0]
	for _, t := range g.queue {
		if len(kept) < g.shortQueue() && (begins || !overdue(t)) { // Until now, light edits had to wait behind old ones.
			kept = append(kept, t)
		} else {
			refused, g.shedUntil = append(refused, refusal{t, g.why()}), now.Add(shedFor)
		}
	}
	clear(g.queue[len(kept):])
	if g.queue = kept; len(kept) > 0 {
		g.heavy = kept[len(kept)/2].rank
	}
	return refused
}

// shortQueue is enough to keep the window full, and has room for more than the first edits of heavy writers who are new here.
func (g *gate) shortQueue() int { return max(int(g.size/4), 64) }

// sheds refuses an edit that would only be refused at the end of the interval. The gate may be nil.
func (g *gate) sheds(weight float32, now time.Time) *problem.Error {
	if g == nil || g.heavy == 0 || weight < g.heavy || len(g.queue) < g.shortQueue() {
		return nil
	}
	g.shedUntil = now.Add(shedFor)
	return g.why()
}

func (g *gate) why() *problem.Error {
	if g.standing >= hopeless {
		return errFarBehind
	}
	return g.busy
}

func byRank(a, b *Ticket) int { return cmp.Compare(a.rank, b.rank) }

// queue is a heap with the lowest rank on top.
type queue []*Ticket

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].rank < q[j].rank }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(t any)        { *q = append(*q, t.(*Ticket)) }

func (q *queue) Pop() any {
	last := len(*q) - 1
	t := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return t
}
