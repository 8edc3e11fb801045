package api

import (
	"sync"
	"sync/atomic"
)

// budget is the memory left for large bodies. It is taken as their bytes arrive,
// so that declaring a large body and sending nothing takes none of it.
//
// A caller may hold no more than it leaves free. So one alone gets half of the budget,
// and however many requests it keeps open, there is room for the others' bodies.
type budget struct {
	left atomic.Int64

	mu   sync.Mutex
	held map[string]int64 // by the caller's name
}

func newBudget(bytes int64) *budget {
	b := &budget{held: map[string]int64{}}
	b.left.Store(bytes)
	return b
}

// take reports whether there was room. Without security all callers are one, which may take it all.
func (b *budget) take(who caller, bytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	held, left := b.held[who.name()]+int64(bytes), b.left.Load()-int64(bytes)
	if left < 0 || who.credential != nil && held > left {
		return false
	}
	b.held[who.name()] = held
	b.left.Store(left)
	return true
}

func (b *budget) give(who caller, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.left.Add(int64(bytes))
	b.held[who.name()] -= int64(bytes)
	if b.held[who.name()] == 0 {
		delete(b.held, who.name())
	}
}
