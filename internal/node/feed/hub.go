package feed

import (
	"context"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/node/memory"
)

// Hub keeps one feed for each document that is being watched at this node.
type Hub struct {
	ctx    context.Context
	open   func(doc string) Source
	slots  catchUpSlots
	unread unread
	memory *memory.Pool
	rounds rounds

	mu    sync.Mutex
	feeds map[string]*Feed
}

// NewHub returns a hub whose feeds and watchers end with ctx. Their backlogs are counted in a pool. Open must not block.
func NewHub(ctx context.Context, backlogs *memory.Pool, open func(doc string) Source) *Hub {
	return &Hub{
		ctx: ctx, open: open, rounds: rounds{life: ctx, began: time.Now()},
		memory: backlogs, slots: make(catchUpSlots, catchUpsAtOnce), feeds: map[string]*Feed{},
	}
}

// Watch returns a watcher whose first event leads from since, or from nothing, to a
// version that includes whatever the source had when Watch was called.
func (h *Hub) Watch(ctx context.Context, doc, since string) (*Watcher, error) {
	f := h.join(doc)
	first := f.catchUp(ctx, since)
	if first.err != nil {
		f.count(-1)
		return nil, first.err
	}
	w := h.newWatcher(ctx, f, &f.whole)
	w.begin(first, since)
	return w, nil
}

func (h *Hub) newWatcher(ctx context.Context, f *Feed, all *watcherSet) *Watcher {
	w := &Watcher{feed: f, set: all, group: f.joinGroup(all), slots: h.slots, statusDue: true}
	w.life, w.end = context.WithCancel(memory.WithOwner(h.ctx, memory.Owner(ctx)))
	return w
}

// Pull lets another node's feed use this node's as its source.
func (h *Hub) Pull(ctx context.Context, doc string, from Position) (Update, error) {
	f := h.join(doc)
	defer f.count(-1)
	return f.pull(ctx, from)
}

// Audience counts the feeds and their readers.
func (h *Hub) Audience() (feeds, readers int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range h.feeds {
		f.mu.RLock()
		readers += f.audience
		f.mu.RUnlock()
	}
	return len(h.feeds), readers
}

func (h *Hub) join(doc string) *Feed {
	h.mu.Lock()
	defer h.mu.Unlock()
	f := h.feeds[doc]
	if f == nil {
		f = newFeed(doc, h.open(doc), h.memory)
		h.feeds[doc] = f
		go f.pump(h.ctx, &h.rounds, func() bool { return h.keep(doc, f) })
	}
	f.count(+1)
	return f
}

// keep forgets a feed that nobody reads.
func (h *Hub) keep(doc string, f *Feed) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if f.deserted() {
		delete(h.feeds, doc)
		return false
	}
	return true
}
