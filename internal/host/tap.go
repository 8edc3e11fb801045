package host

import (
	"context"
	"sync"

	"quillmesh.dev/quillmesh/internal/feed"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/replica"
	"quillmesh.dev/quillmesh/internal/text"
)

// Tap gathers one document's changes for a feed, which encodes them off the replica's goroutine.
type Tap struct {
	host *Host
	doc  string
	wake chan struct{}

	mu     sync.Mutex
	edits  []feed.Edit
	head   feed.Mark
	broken bool
}

// Drawn is what a tap had gathered.
type Drawn struct {
	Edits   []feed.Edit
	Head    feed.Mark
	FreshAt mesh.Instant // of Head
}

// Tap starts gathering a document's changes, and returns the version that they follow.
// A document has one tap: an earlier one breaks.
func (h *Host) Tap(ctx context.Context, doc string) (*Tap, Drawn, error) {
	t := &Tap{host: h, doc: doc, wake: make(chan struct{}, 1)}
	a, err := h.call(ctx, &replica.Read{Doc: doc, Bare: true}, t)
	if err != nil {
		t.Close()
		return nil, Drawn{}, err
	}
	return t, Drawn{Head: feed.Mark{Vector: a.View.At, Version: a.Version}, FreshAt: a.FreshAt}, nil
}

// Wake is signalled when there may be something to draw.
func (t *Tap) Wake() <-chan struct{} { return t.wake }

// Draw takes what has gathered, and keeps spare to gather more in.
// It is false once the tap has missed a change, or the host has stopped.
func (t *Tap) Draw(spare []feed.Edit) (Drawn, bool) {
	freshAt := t.host.FreshAt() // First: the host tells its taps of changes before it moves this on.
	clear(spare)
	t.mu.Lock()
	defer t.mu.Unlock()
	drawn := Drawn{t.edits, t.head, freshAt}
	t.edits = spare[:0]
	return drawn, !t.broken
}

// Close stops the gathering.
func (t *Tap) Close() {
	t.snap()
	t.host.Do(func(*replica.Replica) {
		if t.host.taps[t.doc] == t {
			delete(t.host.taps, t.doc)
		}
	})
}

func (t *Tap) snap() {
	t.mu.Lock()
	t.broken, t.edits = true, nil
	t.mu.Unlock()
	signal(t.wake)
}

func (h *Host) attach(t *Tap, a *replica.Answer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.broken {
		return // Its caller gave up.
	}
	if earlier := h.taps[t.doc]; earlier != nil {
		earlier.snap()
	}
	t.head, h.taps[t.doc] = feed.Mark{Vector: a.View.At, Version: a.Version}, t
}

func (h *Host) tell(jumped bool, changes []replica.Change) {
	if jumped {
		for _, t := range h.taps {
			t.snap()
		}
		clear(h.taps)
	}
	for i := range changes {
		if t := h.taps[changes[i].Doc]; t != nil {
			t.gather(&changes[i])
		}
	}
}

func (t *Tap) gather(change *replica.Change) {
	t.mu.Lock()
	for _, e := range change.Edits {
		t.edits = append(t.edits, feed.Edit{ID: e.ID, Author: e.Author, Change: text.Change{Patches: e.Patches, Overlap: e.Overlap}})
	}
	t.head = feed.Mark{Vector: change.At, Version: change.Version}
	t.mu.Unlock()
	signal(t.wake)
}
