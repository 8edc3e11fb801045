package api

import (
	"context"
	"sync"
)

// turns lets only so many pieces of heavy work run at once, and shares them among callers. A caller has
// no more requests in the common queue than there are turns, so however many it sends, another
// caller waits for only one round of them.
type turns struct {
	common chan struct{}

	mu       sync.Mutex
	byCaller map[string]*callerQueue
}

type callerQueue struct {
	places   chan struct{}
	requests int
}

func newTurns(atOnce int) *turns {
	return &turns{common: make(chan struct{}, atOnce), byCaller: map[string]*callerQueue{}}
}

// take runs work that takes milliseconds of a core or more, unless ctx ends first.
func (ts *turns) take(ctx context.Context, who caller, work func() error) error {
	own := ts.join(who.name())
	defer ts.leave(who.name())
	for _, queue := range []chan struct{}{own.places, ts.common} {
		select {
		case queue <- struct{}{}:
			defer func() { <-queue }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return work()
}

func (ts *turns) join(name string) *callerQueue {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.byCaller[name] == nil {
		ts.byCaller[name] = &callerQueue{places: make(chan struct{}, cap(ts.common))}
	}
	ts.byCaller[name].requests++
	return ts.byCaller[name]
}

func (ts *turns) leave(name string) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.byCaller[name].requests--
	if ts.byCaller[name].requests == 0 {
		delete(ts.byCaller, name)
	}
}
