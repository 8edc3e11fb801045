package feed

import (
	"context"
	"slices"
	"sync"

	"quillmesh.dev/quillmesh/internal/problem"
)

// Waking a watcher's goroutine costs more than its write. So one that keeps up stays parked, and the goroutine that would
// have woken it writes for it. That goroutine never waits for a client: whatever is large, late or unusual goes back to the watcher's own.

// longestDirect is the most that is written for a parked watcher at once, and so the most that is copied for one that has stopped reading.
const longestDirect = 16 << 10

// A DirectWriter writes events to a client, and must not wait for it. Unless the client keeps up,
// the watcher's own goroutine takes over: Next returns the events that are left, which may be none.
type DirectWriter func(events []Chunk) (left []Chunk, keepsUp bool)

// WriteBy lets the feed write for this watcher while it is in Next, which may then last for any time. It does nothing for a watcher of a range.
func (w *Watcher) WriteBy(write DirectWriter) {
	if w.view == nil {
		w.direct, w.unparked = write, make(chan handover, 1)
	}
}

// handover is what a watcher finds when it is unparked. Unless it is to write, it only looks at the feed again.
type handover struct {
	write bool
	left  []Chunk
	err   error
}

// parking holds the parked watchers that one goroutine writes for.
type parking struct {
	mu       sync.Mutex // held while it writes
	watchers []*Watcher
}

// park waits until the watcher's own goroutine is needed. Changed is from its last look, and is closed before each pass over its parking.
func (w *Watcher) park(ctx context.Context, changed <-chan struct{}) (h handover) {
	p := &w.set.parking
	if w.group != nil {
		p = &w.group.parking
	}
	if !p.add(w, changed) {
		return h
	}
	select {
	case h = <-w.unparked:
		return h
	case <-ctx.Done():
		h.err = ctx.Err()
	case <-w.life.Done():
		h.err = errStopping
	}
	p.remove(w)
	return h
}

func (p *parking) add(w *Watcher, changed <-chan struct{}) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-changed:
		return false
	default:
		p.watchers = append(p.watchers, w)
		return true
	}
}

func (p *parking) remove(w *Watcher) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watchers = slices.DeleteFunc(p.watchers, func(other *Watcher) bool { return other == w })
}

// writeAll brings every parked watcher to the feed's head, or unparks it.
func (p *parking) writeAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watchers = slices.DeleteFunc(p.watchers, func(w *Watcher) bool {
		h, stays := w.writeDirectly()
		if !stays {
			w.unparked <- h
		}
		return !stays
	})
}

func (w *Watcher) writeDirectly() (h handover, stays bool) {
	defer problem.Survive(&h.err)
	for {
		g := w.look()
		if g.gap || g.gone != nil || size(g.batches) > longestDirect {
			return handover{}, false
		}
		events := w.take(&g)
		if events == nil {
			w.forget()
			return handover{}, true
		}
		if left, keepsUp := w.direct(events); !keepsUp {
			return handover{write: true, left: left}, false
		}
	}
}
