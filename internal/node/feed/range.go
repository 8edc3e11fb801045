package feed

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/node/memory"
)

// Range is the code points in [From, To).
type Range struct{ From, To int }

// RangeWatch asks to follow a range as the text moves.
type RangeWatch struct {
	Range
	At    string        // the version that the offsets refer to; the newest if empty
	Every time.Duration // the least time between two change events
	// Bookmarks has a status follow every reset and change. The ID of each status is then a Bookmark.
	Bookmarks bool
}

// Excerpt is a range of the text at one version.
type Excerpt struct {
	Range
	Text string
}

const (
	// maxPending is the most that a watcher of a range gathers for its next change event. More stays in the backlog.
	maxPending = 256 << 10
	// smallChange is an event so quick to write that a status can follow it in the same write.
	smallChange = 4 << 10
	// excerptsAtOnce keeps thousands of watchers, who all lose their place with a snapshot, from filling the shard's queue.
	excerptsAtOnce = 4
)

// view is the state of a watcher that follows a range.
type view struct {
	Range   // at the watcher's position
	every   time.Duration
	pending []byte    // the edits that lead from what was delivered to the watcher's position, as a JSON list
	dueAt   time.Time // of the next change event

	delivered place
	bookmarks bool

	owner   string
	unread  *unread
	uncount func() // set while pending is counted as unread
}

// place is what a status says of a range.
type place struct {
	Bookmark
	asOf time.Time
}

// held reports whether a change is waiting for its time.
func (v *view) held() bool { return len(v.pending) > 0 && time.Now().Before(v.dueAt) }

// WatchRange returns a watcher whose first event is a reset with the range's text, at a version
// that includes whatever the source had when WatchRange was called.
func (h *Hub) WatchRange(ctx context.Context, doc string, watch RangeWatch) (*Watcher, error) {
	if h.unread.isFull(memory.Owner(ctx)) { // Spare the node the making of a text that it would refuse.
		return nil, errUnread
	}
	f := h.join(doc)
	first := f.excerpt(ctx, watch.At, watch.Range, &h.unread)
	if first.err != nil {
		f.count(-1)
		return nil, first.err
	}
	w := h.newWatcher(ctx, f, &f.ranges)
	w.view = &view{every: watch.Every, bookmarks: watch.Bookmarks, owner: memory.Owner(ctx), unread: &h.unread}
	w.begin(w.uncountAtClose(first), "")
	return w, nil
}

// excerpt makes the reset that takes a range of the text at since to the feed's head.
func (f *Feed) excerpt(ctx context.Context, since string, r Range, unread *unread) (b bridge) {
	var newest Position
	b.err = f.askForExcerpt(ctx, func() (err error) {
		newest, err = f.source.Newest(ctx, since)
		return err
	})
	if b.err == nil {
		_, b.err = f.reach(ctx, newest.Vector)
	}
	if b.err != nil {
		return b
	}
	b.err = f.askForExcerpt(ctx, func() (err error) {
		b.to, err = f.reach(ctx, newest.Vector) // The head has moved on during the wait.
		if err != nil {
			return err
		}
		excerpt, err := f.source.Excerpt(ctx, since, r, b.to)
		if err != nil {
			return err
		}
		b.written = unread.take(memory.Owner(ctx), EscapedLength(excerpt.Text))
		if b.written == nil {
			return errUnread
		}
		b.event, b.moved = Chunk{Bytes: rangeResetEvent(b.to.Version, excerpt)}, excerpt.Range
		return nil
	})
	return b
}

// uncountAtClose sees to it that a reset which is never written does not stay counted.
func (w *Watcher) uncountAtClose(b bridge) bridge {
	if b.written != nil {
		b.written = w.orAtClose(b.written)
	}
	return b
}

// orAtClose returns a function that calls give. If the watcher is closed first, that calls it.
func (w *Watcher) orAtClose(give func()) func() {
	forget := context.AfterFunc(w.life, give)
	return func() {
		forget()
		give()
	}
}

func (f *Feed) askForExcerpt(ctx context.Context, ask func() error) error {
	select {
	case f.excerpts <- struct{}{}:
		defer func() { <-f.excerpts }()
		return ask()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// moveRange takes the watcher through the batches of a glance, as far as it has room for their edits.
func (w *Watcher) moveRange(g *glance) {
	if g.gap || w.catching != nil {
		return
	}
	v := w.view
	for len(g.batches) > 0 && len(v.pending) <= maxPending {
		step, err := g.batches[0].step()
		if err != nil {
			g.gap = true // A reset does not need these events.
			return
		}
		if !w.makeRoomFor(g.batches[0], step) {
			break
		}
		v.Range, v.pending = step.follow(v.Range, v.pending)
		w.at, g.batches = g.batches[0].to, g.batches[1:]
	}
	if len(g.batches) == 0 {
		w.asOf = later(w.asOf, g.asOf)
	}
}

// makeRoomFor counts the next change event as unread, if a batch would make that large.
// While the watcher's owner has no room, the batch stays in the backlog.
func (w *Watcher) makeRoomFor(b *batch, step *step) bool {
	const copies = 2 // what is pending, and the event
	v := w.view
	if copies*(len(v.pending)+len(b.events.Bytes)) < largeCatchUp {
		return true
	}
	bytes := copies * (len(v.pending) + step.bytesWithin(v.Range))
	if bytes < largeCatchUp {
		return true
	}
	give := v.unread.take(v.owner, bytes)
	if give == nil {
		return false
	}
	v.stopCounting()
	v.uncount = w.orAtClose(give)
	return true
}

func (v *view) stopCounting() {
	if v.uncount != nil {
		v.uncount()
		v.uncount = nil
	}
}

// takeRange is take for a watcher of a range.
func (w *Watcher) takeRange(g *glance) []Chunk {
	w.moveRange(g)
	v := w.view
	events := w.own[:0]
	if len(v.pending) > 0 && !v.held() {
		events = appendRangeChange(events, w.at.Version, v.From, v.pending)
		v.pending, v.dueAt = keepIfSmall(v.pending), time.Now().Add(v.every)
		w.written, v.uncount = v.uncount, nil
		w.statusDue = w.statusDue || v.bookmarks
	}
	if len(v.pending) == 0 { // The range has the text that was delivered, wherever it now lies.
		v.delivered = place{Bookmark{w.at.Version, v.Range}, w.asOf}
	}
	if w.statusDue && v.delivered.Version != "" && len(events) <= smallChange {
		w.statusDue = false
		if v.bookmarks {
			events = v.delivered.appendID(events)
		}
		events = appendRangeStatus(events, v.delivered)
	}
	if len(events) == 0 {
		return nil
	}
	w.own = keepIfSmall(events)
	return w.only(Chunk{Bytes: events})
}

// keepIfSmall empties a buffer for its next use. With tens of thousands of watchers, their events would otherwise be most of a node's garbage.
func keepIfSmall(buffer []byte) []byte {
	if cap(buffer) > smallChange {
		return nil
	}
	return buffer[:0]
}
