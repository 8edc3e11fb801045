package feed

import (
	"context"
	"sync"
)

// maxOffer is the most that a round writes to one watcher at a time. More is for the watcher's own goroutine.
const maxOffer = 128 << 10

// A round writes to the watchers of one cohort in turn, on one goroutine.
// Waking a goroutine for each would cost as much again as the writes, and would occupy every core.
type round struct {
	mu    sync.Mutex
	loans map[*Watcher]loan
}

type loan struct {
	offer func([]Chunk) bool
	ended chan struct{}
}

// Lend has the feed pass on what Next would return, to offer, which must write it without ever blocking.
// It returns once offer says false, or there is something that only Next can do, such as to catch up or to fail.
func (w *Watcher) Lend(ctx context.Context, offer func([]Chunk) bool) {
	r, l := &w.crowd.round, loan{offer, make(chan struct{})}
	if w.cohort != nil {
		r = &w.cohort.round
	}
	if !r.borrow(w, l) {
		return
	}
	select {
	case <-l.ended:
		return
	case <-w.life.Done():
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.loans, w)
}

func (r *round) borrow(w *Watcher, l loan) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !w.deliver(l.offer) { // The last round may have just gone by.
		return false
	}
	if r.loans == nil {
		r.loans = map[*Watcher]loan{}
	}
	r.loans[w] = l
	return true
}

func (r *round) make() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for w, l := range r.loans {
		if !w.deliver(l.offer) {
			delete(r.loans, w)
			close(l.ended)
		}
	}
}

// deliver offers a status if one is due, and then the changes. It reports whether the loan may go on.
func (w *Watcher) deliver(offer func([]Chunk) bool) bool {
	defer w.forget()
	for {
		g := w.look()
		if !w.suitsRound(&g) {
			return false
		}
		chunks := w.take(&g)
		if chunks != nil && !offer(chunks) {
			return false
		}
		if w.at == g.head && !w.statusDue || chunks == nil {
			return true
		}
	}
}

// suitsRound reports whether what the watcher has to write is small, and can be written now.
func (w *Watcher) suitsRound(g *glance) bool {
	if w.view == nil {
		return !g.gap && w.catching == nil && size(g.batches) <= maxOffer
	}
	w.moveRange(g)
	return !g.gap && w.catching == nil && len(w.view.pending) <= maxOffer && !w.view.held()
}

func size(batches []*batch) (bytes int) {
	for _, b := range batches {
		bytes += len(b.events.Bytes)
	}
	return bytes
}
