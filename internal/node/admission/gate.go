package admission

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	// Patience is how long an edit may take, in the queue and behind the gate together. It is a little less than its caller waits.
	Patience = 2500 * time.Millisecond
	// longestQueued is how long an edit may stay in a queue that moves, if no other wants its turn. Its caller waits for one round trip more.
	longestQueued = 3 * time.Second
	// overtakenFor is how long lighter edits may go ahead of one, while there is room for all.
	overtakenFor = 500 * time.Millisecond
	// prompt is how long an edit may queue at a gate that sheds.
	prompt = 300 * time.Millisecond
	// shedFor is how long after its last refusal a gate keeps its queue short. It outlasts a client's pause.
	shedFor = 3 * time.Second
	// A flood is floodTimes what a gate has lately passed, and has queued at least floodQueue edits. A site that takes over another's clients gets twice.
	floodTimes, floodQueue = 3, 4 * burst
)

// kind is what differs between a loop's gate and a document's.
type kind struct {
	narrowest, widest int // of the window
	busy              *problem.Error
}

// gate is a window, and the edits that queue for it.
type gate struct {
	window
	queue     queue
	shedUntil time.Time
	heavy     float32 // the median weight in the queue as this interval began, or zero if the gate is not shedding
	// offered has the edits that came in this interval and those before, whichever gate they are at.
	offered [prompt / interval]int
	// passed has those that were acknowledged, in as many of the last intervals that had any. The smoothed rate takes seconds to follow a rise.
	passed [prompt / interval]int

	// A document's gate has these too.
	tickets int // that refer to it
	merged  uint64
}

type refusal struct {
	ticket *Ticket
	why    *problem.Error
}

func newGate(k *kind) gate { return gate{window: newWindow(k)} }

func (g *gate) placeOf(t *Ticket) *place {
	if g == t.document {
		return &t.ofDoc
	}
	return &t.ofLoop
}

// pass gives an edit a place, or else has it queue.
func (g *gate) pass(t *Ticket) bool {
	if g.take(g.placeOf(t), t.weight) {
		return true
	}
	t.rank = t.weight
	heap.Push(&g.queue, t)
	return false
}

// next lets the first in the queue pass, or returns nil.
func (g *gate) next() *Ticket {
	if len(g.queue) == 0 || !g.take(g.placeOf(g.queue[0]), g.queue[0].weight) {
		return nil
	}
	return heap.Pop(&g.queue).(*Ticket)
}

func (g *gate) isShedding(now time.Time) bool { return now.Before(g.shedUntil) }

// tick ends an interval, and appends those that have lost their places in the queue.
func (g *gate) tick(now time.Time, elapsed time.Duration, weights *weights, refused []refusal) []refusal {
	if g.latest.acknowledged > 0 {
		copy(g.passed[1:], g.passed[:])
		g.passed[0] = g.latest.acknowledged
	}
	if g.isOverloaded(now) || g.isFlooded(now) {
		g.shedUntil = now.Add(shedFor)
	}
	copy(g.offered[1:], g.offered[:])
	g.offered[0] = 0
	shedding := g.isShedding(now)
	g.resize(elapsed, shedding)
	room, patience := len(g.queue), Patience
	if shedding {
		room, patience = g.shortQueue(), prompt
	} else if !g.isStalled() {
		patience = longestQueued
	}
	g.heaviest = 0
	for _, t := range g.queue {
		// A heavy writer who has just come from another site was light at first.
		t.weight = weights.of(t.names)
		t.rank, g.heaviest = t.weight, max(g.heaviest, t.weight)
		if waited := now.Sub(t.enteredAt); !shedding && waited >= overtakenFor {
			t.rank = -float32(waited)
		}
	}
	slices.SortFunc(g.queue, byRank) // That makes a heap, and so does any part of it.
	kept := g.queue[:0]
	for _, t := range g.queue {
		if len(kept) < room && now.Sub(t.enteredAt) <= patience {
			kept = append(kept, t)
		} else {
			refused = append(refused, refusal{t, g.busy})
		}
	}
	if shedding && len(kept) < len(g.queue) {
		g.shedUntil = now.Add(shedFor)
	}
	clear(g.queue[len(kept):])
	if g.queue, g.heavy = kept, 0; shedding && len(kept) > 0 {
		g.heavy = kept[len(kept)/2].weight
	}
	return refused
}

// isOverloaded reports whether edits are being done, and yet those in the queue would be answered too late. A stall is no overload.
// Nor is a burst that has ended: to refuse the old edits gains nothing, unless new ones come quickly enough to take their turns.
func (g *gate) isOverloaded(now time.Time) bool {
	return g.latest.done > 0 && g.isOfferedMoreThan(g.ownRate) && g.hasQueuedFor(max(prompt, Patience-g.standing()), now)
}

// isFlooded tells an overload by the queue's length, before any edit is late. The edits that a flood would queue meanwhile
// can by themselves stop all work, and it would then pass for a stall.
func (g *gate) isFlooded(now time.Time) bool {
	longest := max(floodQueue, int(g.ownRate*Patience.Seconds()))
	if slices.Contains(g.passed[:], 0) {
		longest = g.widest // It cannot yet know what is usual.
	}
	return len(g.queue) > longest && g.isOfferedMoreThan(floodTimes*max(g.ownRate, rateOf(g.passed))) && g.hasQueuedFor(prompt, now)
}

func (g *gate) isOfferedMoreThan(rate float64) bool { return rateOf(g.offered) > rate }

func rateOf(counts [prompt / interval]int) float64 {
	all := 0
	for _, edits := range counts {
		all += edits
	}
	return float64(all) / prompt.Seconds()
}

func (g *gate) hasQueuedFor(wait time.Duration, now time.Time) bool {
	return slices.ContainsFunc(g.queue, func(t *Ticket) bool { return now.Sub(t.enteredAt) > wait })
}

// shortQueue is enough to keep the window full, and has room for more than the first edits of heavy writers who are new here.
func (g *gate) shortQueue() int { return max(g.size/4, 64) }

// sheds refuses an edit that finds the queue full, unless it is far lighter than those in it. To swap like for like would only cost time. The gate may be nil.
func (g *gate) sheds(weight float32, now time.Time) *problem.Error {
	if g == nil || g.heavy == 0 || weight < g.heavy/2 || len(g.queue) < g.shortQueue() {
		return nil
	}
	g.shedUntil = now.Add(shedFor)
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
