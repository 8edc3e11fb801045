package events

import (
	"context"
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/change"
)

// Topic is any comparable value by which a follower finds its changes, such as a matter or a name.
type Topic = any

// Everything is the topic of every change.
type Everything struct{}

// Hub reads the shards once for all of a node's followers. It wakes only those who have a change's topics, so a change
// costs no more than its readers. It runs only while anybody follows, and is safe for concurrent use.
type Hub struct {
	reader   *Reader
	topicsOf func(*change.Change) []Topic

	mu        sync.Mutex
	running   bool
	followers map[*Follower]bool
	byTopic   map[Topic]map[*Follower]bool
	behind    map[*Follower]bool // those that no batch leads on, and that read pages for themselves
	batches   []*batch           // oldest first. The first only says where the second begins.
	kept      int                // the changes in those
	serial    uint64             // of the last batch
	asOf      time.Time
}

// batch is what one reading brought. It never changes.
type batch struct {
	Page
	serial  uint64
	read    time.Time
	byTopic map[Topic][]*change.Change
}

const (
	readEvery = 200 * time.Millisecond
	batchSize = 4096
	// The batches are kept for followers that are slow, or that come over from another node. Any other reads the index.
	keepFor     = time.Minute
	keptChanges = 32 << 10
)

// NewHub is told the topics of each change.
func NewHub(reader *Reader, topicsOf func(*change.Change) []Topic) *Hub {
	return &Hub{
		reader: reader, topicsOf: topicsOf,
		followers: map[*Follower]bool{}, byTopic: map[Topic]map[*Follower]bool{}, behind: map[*Follower]bool{},
	}
}

// Followers counts those that are connected.
func (h *Hub) Followers() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.followers)
}

func (h *Hub) run() {
	life, tick := h.reader.life, time.NewTicker(readEvery)
	defer tick.Stop()
	var head *Cursor
	for h.isWanted() {
		page, err := h.readOn(life, head)
		if err == nil {
			head = h.publish(page, head)
		}
		if err == nil && page.More {
			continue
		}
		h.wakeThoseBehind()
		select {
		case <-tick.C:
		case <-life.Done():
			return
		}
	}
}

func (h *Hub) readOn(ctx context.Context, head *Cursor) (Page, error) {
	if head == nil {
		return h.reader.Now(ctx)
	}
	return h.reader.Read(ctx, head, Filter{Kinds: change.Told}, batchSize)
}

func (h *Hub) isWanted() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.running = len(h.followers) > 0; !h.running {
		h.batches, h.kept, h.asOf = nil, 0, time.Time{}
	}
	return h.running
}

// publish returns the hub's new place.
func (h *Hub) publish(page Page, head *Cursor) *Cursor {
	b := &batch{Page: page, read: time.Now(), byTopic: map[Topic][]*change.Change{Everything{}: page.Changes}}
	for _, c := range page.Changes {
		for _, topic := range h.topicsOf(c) {
			if listed := b.byTopic[topic]; len(listed) == 0 || listed[len(listed)-1] != c {
				b.byTopic[topic] = append(listed, c)
			}
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !page.More {
		h.asOf = page.AsOf
	}
	if head != nil && *head == *page.Next {
		return head
	}
	h.serial++
	b.serial, h.batches, h.kept = h.serial, append(h.batches, b), h.kept+len(b.Changes)
	for len(h.batches) > 2 && (h.kept > keptChanges || b.read.Sub(h.batches[1].read) > keepFor) {
		h.kept -= len(h.batches[0].Changes)
		h.batches = slices.Delete(h.batches, 0, 1)
	}
	for topic, changes := range b.byTopic {
		if len(changes) > 0 {
			tell(h.byTopic[topic], b)
		}
	}
	if b.Reset {
		tell(h.followers, b)
	}
	return page.Next
}

func tell(followers map[*Follower]bool, b *batch) {
	for f := range followers {
		if f.due == 0 {
			f.due = b.serial
			f.signal()
		}
	}
}

func (h *Hub) wakeThoseBehind() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for f := range h.behind {
		f.signal()
	}
}

// Follower is one client's way through the changes. It is for one goroutine.
type Follower struct {
	hub    *Hub
	topics []Topic
	filter Filter
	wake   chan struct{}
	cursor *Cursor
	ahead  *Cursor // where it was when it joined the batches, until they have come as far

	due uint64 // under the hub's lock: the first batch that has something for it and is not yet taken, or 0
}

// Follow begins beyond a cursor. Every change that the filter wants must have one of the topics. Call Close at the end.
func (h *Hub) Follow(after *Cursor, topics []Topic, filter Filter) *Follower {
	f := &Follower{hub: h, topics: topics, filter: filter, wake: make(chan struct{}, 1), cursor: after}
	f.signal()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.followers[f], h.behind[f] = true, true
	for _, topic := range topics {
		if h.byTopic[topic] == nil {
			h.byTopic[topic] = map[*Follower]bool{}
		}
		h.byTopic[topic][f] = true
	}
	if !h.running {
		h.running = true
		go h.run()
	}
	return f
}

// Close must be called once.
func (f *Follower) Close() {
	h := f.hub
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.followers, f)
	delete(h.behind, f)
	for _, topic := range f.topics {
		if delete(h.byTopic[topic], f); len(h.byTopic[topic]) == 0 {
			delete(h.byTopic, topic)
		}
	}
}

// Wake is signalled when Take may have something.
func (f *Follower) Wake() <-chan struct{} { return f.wake }

func (f *Follower) signal() {
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

// pageSize is about the most that one Take gives.
const pageSize = 1000

// Take gives what has come since the last call, which may be nothing. If the hub's batches do not reach back far enough,
// it reads a page for itself, by the given function.
func (f *Follower) Take(read func(after *Cursor, limit int) (Page, error)) (page Page, err error) {
	if batches, end, isLed := f.takeBatches(); isLed {
		page = f.gather(batches, end)
	} else if page, err = read(f.cursor, pageSize); err != nil {
		return Page{Next: f.cursor}, err
	}
	if f.cursor = page.Next; page.More {
		f.signal()
	}
	return page, nil
}

// PutOff stands in for a Take that there is no time for. Its page is empty and stale, and the follower is woken again.
func (f *Follower) PutOff() Page {
	f.signal()
	return Page{Next: f.cursor}
}

// takeBatches gives those that may have something for the follower, and the end of the page that they make.
func (f *Follower) takeBatches() (batches []*batch, end Page, isLed bool) {
	h := f.hub
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.batches) == 0 {
		return nil, end, false
	}
	first := h.batches[0].serial
	if h.behind[f] || f.due != 0 && f.due <= first {
		if h.behind[f] = true; !f.join() {
			return nil, end, false
		}
	}
	end = Page{Next: h.batches[len(h.batches)-1].Next, AsOf: h.asOf}
	if f.due == 0 {
		return nil, end, true
	}
	size := 0
	for _, b := range h.batches[f.due-first:] {
		if size >= pageSize {
			f.due, end.Next, end.More = b.serial, batches[len(batches)-1].Next, true
			return batches, end, true
		}
		batches = append(batches, b)
		for _, topic := range f.topics {
			size += len(b.byTopic[topic])
		}
	}
	f.due = 0
	return batches, end, true
}

// join finds the last batch that the follower has passed, and has it go on with the next.
func (f *Follower) join() bool {
	h := f.hub
	for _, b := range slices.Backward(h.batches) {
		if f.cursor.includes(b.Next) {
			delete(h.behind, f)
			if f.due, f.ahead = b.serial+1, f.cursor; b.serial == h.serial {
				f.due = 0
			}
			return true
		}
	}
	return false
}

func (f *Follower) gather(batches []*batch, page Page) Page {
	for _, b := range batches {
		page.Reset = page.Reset || b.Reset
		var found map[*change.Change]bool
		if len(f.topics) > 1 {
			found = map[*change.Change]bool{}
		}
		for _, topic := range f.topics {
			for _, c := range b.byTopic[topic] {
				if found[c] || f.ahead != nil && f.ahead.passed(c, &b.Page) || !f.filter.wants(c) {
					continue
				}
				if page.Changes = append(page.Changes, c); found != nil {
					found[c] = true
				}
			}
		}
	}
	if f.ahead != nil {
		if joined := page.Next.joined(f.ahead); *joined == *page.Next {
			f.ahead = nil
		} else {
			page.Next = joined
		}
	}
	return page
}
