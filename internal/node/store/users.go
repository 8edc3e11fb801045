package store

import (
	"context"
	"sync"
	"time"
)

// An era is a span of time between two sweeps. A file found unused during one era
// may be removed once every user that entered in that era, or before, has left.
type era uint64

// users counts the calls and Views in progress, by the era in which they began.
type users struct {
	mu     sync.Mutex
	now    era
	inside map[era]int
	closed bool
	all    sync.WaitGroup
}

func (u *users) enter() (era, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.closed {
		return 0, ErrClosed
	}
	if u.inside == nil {
		u.inside = map[era]int{}
	}
	u.inside[u.now]++
	u.all.Add(1)
	return u.now, nil
}

func (u *users) leave(e era) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.inside[e]--; u.inside[e] == 0 {
		delete(u.inside, e)
	}
	u.all.Done()
}

// endEra returns the era that it ended.
func (u *users) endEra() era {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.now++
	return u.now - 1
}

// oldest is the earliest era that still has a user, or the present one.
func (u *users) oldest() era {
	u.mu.Lock()
	defer u.mu.Unlock()
	oldest := u.now
	for e := range u.inside {
		oldest = min(oldest, e)
	}
	return oldest
}

// await returns once the present users have left.
func (u *users) await(ctx context.Context) error {
	for ended := u.endEra(); u.oldest() <= ended; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(10 * time.Millisecond):
		}
	}
	return nil
}

// drain turns new users away and waits for the rest.
func (u *users) drain() {
	u.mu.Lock()
	u.closed = true
	u.mu.Unlock()
	u.all.Wait()
}
