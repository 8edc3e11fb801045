package store

import (
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
)

// Follow has observe see every later batch, just before it is committed. What that returns is called as the batch takes its place
// in the order of commits, and holds up all others meanwhile. Call it at most once, before the store has another user.
func (s *Store) Follow(observe func(kv.Batch) (inOrder func())) { s.observe = observe }

// ViewBetweenCommits calls inOrder between two commits, and gives the state there and the earlier one's number.
// It returns once that commit is durable, so no crash can undo what the view shows.
func (s *Store) ViewBetweenCommits(inOrder func()) (kv.View, uint64) {
	s.chain.mu.Lock()
	view, last := s.View(), s.chain.last
	inOrder()
	s.chain.mu.Unlock()
	for last > s.chain.found && s.chain.durable.Load() < last {
		time.Sleep(time.Millisecond)
	}
	return view, last
}
