package store

import (
	"sync"
	"time"
)

const (
	// slowSync is far beyond what a sound disk takes.
	slowSync = 50 * time.Millisecond
	// slowSyncPause is time enough for those whom a sync has answered to commit again.
	slowSyncPause = 10 * time.Millisecond
)

// CommitTime is how long the disk takes for a commit just now: as long as the last sync did, or as it has since been busy without finishing a commit.
// A commit's wait for the sync before its own is left out. With that, a steady disk would seem twice as slow whenever two commits met.
func (s *Store) CommitTime() time.Duration { return s.commits.time() }

// pauseBetweenSyncs lets the writers that a slow sync has answered join the next one.
// Otherwise any commit that came meanwhile would start that without them, and each of theirs would take two.
func (s *Store) pauseBetweenSyncs() time.Duration {
	pause := time.Duration(s.gather.Load())
	if s.commits.lastSync() >= slowSync {
		return max(pause, slowSyncPause)
	}
	return pause
}

type commitTimer struct {
	mu        sync.Mutex
	underWay  int
	busySince time.Time
	sync      time.Duration // the last of the WAL
}

func (t *commitTimer) begin() {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.underWay++; t.underWay == 1 {
		t.busySince = now
	}
}

func (t *commitTimer) end() {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.underWay, t.busySince = t.underWay-1, now
}

func (t *commitTimer) synced(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sync = took
}

func (t *commitTimer) lastSync() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sync
}

func (t *commitTimer) time() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.underWay == 0 {
		return t.sync
	}
	return max(t.sync, time.Since(t.busySince))
}
