package api

import (
	"context"
	"sync"
)

// fairQueue lets only so many pieces of heavy work run at once, and shares them among callers. A caller has
// no more requests in the common queue than may run at once, so however many it sends, another
// caller waits for only that many of them.
type fairQueue struct {
	common chan struct{}

	mu       sync.Mutex
	byCaller map[string]*callerQueue
}

type callerQueue struct {
	slots    chan struct{}
	requests int
}

func newFairQueue(atOnce int) *fairQueue {
	return &fairQueue{common: make(chan struct{}, atOnce), byCaller: map[string]*callerQueue{}}
}

// run does work that takes milliseconds of a core or more, unless ctx ends first.
func (q *fairQueue) run(ctx context.Context, who caller, work func() error) error {
	own := q.join(who.name())
	defer q.leave(who.name())
	for _, queue := range []chan struct{}{own.slots, q.common} {
		select {
		case queue <- struct{}{}:
			defer func() { <-queue }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return work()
}

func (q *fairQueue) join(name string) *callerQueue {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.byCaller[name] == nil {
		q.byCaller[name] = &callerQueue{slots: make(chan struct{}, cap(q.common))}
	}
	q.byCaller[name].requests++
	return q.byCaller[name]
}

func (q *fairQueue) leave(name string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.byCaller[name].requests--
	if q.byCaller[name].requests == 0 {
		delete(q.byCaller, name)
	}
}
