package store

import (
	"sync"
	"time"
)

// CommitTime is how long a commit takes just now: as long as the last one did, or as the disk has since been busy without finishing another.
func (s *Store) CommitTime() time.Duration { return s.commits.time() }

type commitTimer struct {
	mu        sync.Mutex
	underWay  int
	busySince time.Time
	last      time.Duration
}

func (t *commitTimer) begin() time.Time {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.underWay++; t.underWay == 1 {
		t.busySince = now
	}
	return now
}

func (t *commitTimer) end(began time.Time) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.underWay, t.busySince, t.last = t.underWay-1, now, now.Sub(began)
}

func (t *commitTimer) time() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.underWay == 0 {
		return t.last
	}
	return max(t.last, time.Since(t.busySince))
}
