// Package slots bounds how much heavy work runs at once, so that one caller cannot take every core from the others.
// Heavy work is any that takes milliseconds of a core or more. All its types are safe for concurrent use.
package slots

import (
	"context"
	"sync"
)

// PerCaller lets each caller run only so many pieces of work at once. No caller waits for another's.
type PerCaller struct {
	atOnce int

	mu       sync.Mutex
	byCaller map[string]*caller // only those that have work running or waiting
}

type caller struct {
	running  chan struct{}
	requests int
}

// NewPerCaller gives every caller atOnce slots.
func NewPerCaller(atOnce int) *PerCaller {
	return &PerCaller{atOnce: atOnce, byCaller: map[string]*caller{}}
}

// Take waits for one of the named caller's slots, unless ctx ends first. After an error, end does nothing.
func (p *PerCaller) Take(ctx context.Context, name string) (end func(), err error) {
	own := p.join(name)
	select {
	case own.running <- struct{}{}:
		return func() { <-own.running; p.leave(name) }, nil
	case <-ctx.Done():
		p.leave(name)
		return func() {}, ctx.Err()
	}
}

func (p *PerCaller) join(name string) *caller {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byCaller[name] == nil {
		p.byCaller[name] = &caller{running: make(chan struct{}, p.atOnce)}
	}
	p.byCaller[name].requests++
	return p.byCaller[name]
}

func (p *PerCaller) leave(name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.byCaller[name].requests--
	if p.byCaller[name].requests == 0 {
		delete(p.byCaller, name)
	}
}

// FairQueue lets only so many pieces of work run at once in all, and shares them among callers. A caller has
// no more requests in the common queue than may run at once, so however many it sends, another
// caller waits for only that many of them.
type FairQueue struct {
	own    *PerCaller
	common chan struct{}
}

// NewFairQueue gives atOnce slots to all callers together.
func NewFairQueue(atOnce int) *FairQueue {
	return &FairQueue{own: NewPerCaller(atOnce), common: make(chan struct{}, atOnce)}
}

// Run does work for the named caller in its slot, unless ctx ends first.
func (q *FairQueue) Run(ctx context.Context, name string, work func() error) error {
	end, err := q.own.Take(ctx, name)
	if err != nil {
		return err
	}
	defer end()
	select {
	case q.common <- struct{}{}:
		defer func() { <-q.common }()
		return work()
	case <-ctx.Done():
		return ctx.Err()
	}
}
