package loop

import (
	"context"
	"slices"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/feed"
)

// Subscription gathers one document's changes for a feed, which encodes them away from the loop.
type Subscription struct {
	host *Host
	doc  string
	wake chan struct{}

	mu     sync.Mutex
	news   func() // if set, it is called in place of signalling wake
	edits  []feed.Edit
	bytes  int // about what the edits would take in an event
	head   feed.Position
	broken bool
	// While the document's edits wait to be merged, it is less fresh than its shard.
	lags    bool
	freshAt mesh.Instant
}

// Drawn is what a subscription had gathered.
type Drawn struct {
	Edits   []feed.Edit
	Head    feed.Position
	FreshAt mesh.Instant // of Head
}

// Subscribe starts gathering a document's changes, and returns the version that they follow.
// A document has one subscription: an earlier one breaks.
func (h *Host) Subscribe(ctx context.Context, doc string) (*Subscription, Drawn, error) {
	s := &Subscription{host: h, doc: doc, wake: make(chan struct{}, 1)}
	a, err := h.call(ctx, &replica.Read{Doc: doc, Bare: true}, s)
	if err != nil {
		s.Close()
		return nil, Drawn{}, err
	}
	return s, Drawn{Head: feed.Position{Vector: a.Reading.At, Version: a.Version}, FreshAt: a.FreshAt}, nil
}

// Wake is signalled when there may be something to draw.
func (s *Subscription) Wake() <-chan struct{} { return s.wake }

// Notify has news called in place of Wake's signal, with a lock held. Nil ends that.
func (s *Subscription) Notify(news func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.news = news; news == nil {
		s.announce()
	}
}

// announce needs the lock.
func (s *Subscription) announce() {
	if s.news != nil {
		s.news()
	} else {
		signal(s.wake)
	}
}

// Gathered is about how many bytes there are to draw.
func (s *Subscription) Gathered() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// Draw takes what has gathered, and keeps spare to gather more in.
// It is false once the subscription has missed a change, or the host has stopped. It then has no edits, but Head and FreshAt still hold.
func (s *Subscription) Draw(spare []feed.Edit) (Drawn, bool) {
	freshAt := s.host.FreshAt() // First: the host tells its subscriptions of changes before it moves this on.
	clear(spare)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lags {
		freshAt = min(freshAt, s.freshAt)
	}
	drawn := Drawn{s.edits, s.head, freshAt}
	s.edits, s.bytes = spare[:0], 0
	return drawn, !s.broken
}

// Close stops the gathering.
func (s *Subscription) Close() {
	s.interrupt()
	s.host.Do(func(*replica.Replica) {
		if s.host.owner.subscriptions[s.doc] == s {
			delete(s.host.owner.subscriptions, s.doc)
		}
	})
}

func (s *Subscription) interrupt() {
	freshAt := s.host.FreshAt()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lags {
		freshAt = min(freshAt, s.freshAt)
	}
	s.broken, s.edits, s.lags, s.freshAt = true, nil, true, freshAt // Its head grows no fresher.
	s.announce()
}

func (o *owner) attach(s *Subscription, a *replica.Answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.broken {
		return // Its caller gave up.
	}
	if earlier := o.subscriptions[s.doc]; earlier != nil {
		earlier.interrupt()
	}
	s.head, o.subscriptions[s.doc] = feed.Position{Vector: a.Reading.At, Version: a.Version}, s
	s.lags, s.freshAt, o.lagging = true, a.FreshAt, append(o.lagging, s) // until the next step says otherwise
}

// noteLags is called after a step's changes have been gathered, and before the host's FreshAt moves on.
func (o *owner) noteLags(lags []replica.Lag) {
	before := o.lagging
	o.lagging = nil
	for _, lag := range lags {
		if s := o.subscriptions[lag.Doc]; s != nil {
			s.setLag(true, lag.FreshAt)
			o.lagging = append(o.lagging, s)
		}
	}
	for _, s := range before {
		if !slices.Contains(o.lagging, s) {
			s.setLag(false, 0)
		}
	}
}

func (s *Subscription) setLag(lags bool, freshAt mesh.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.broken {
		s.lags, s.freshAt = lags, freshAt
	}
}

func (o *owner) notify(jumped bool, changes []replica.Change) {
	if jumped {
		for _, s := range o.subscriptions {
			s.interrupt()
		}
		clear(o.subscriptions)
	}
	for i := range changes {
		if s := o.subscriptions[changes[i].Doc]; s != nil && changes[i].Skipped {
			s.interrupt()
			delete(o.subscriptions, s.doc)
		} else if s != nil {
			s.gather(&changes[i])
		}
	}
}

func (s *Subscription) gather(change *replica.Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range change.Edits {
		s.edits = append(s.edits, feed.Edit{ID: e.ID, Author: e.Author, Change: text.Change{Patches: e.Patches, Overlap: e.Overlap, PinKinds: e.PinKinds, SetsValues: e.SetsValues}})
		s.bytes += s.edits[len(s.edits)-1].Size()
	}
	s.head = feed.Position{Vector: change.At, Version: change.Version}
	s.announce()
}
