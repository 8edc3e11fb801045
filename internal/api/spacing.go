package api

import (
	"sync"
	"time"
)

// Every watcher needs a paste at the same moment, and 50 copies of 16 MiB would take all of a
// node's cores from its edits. So huge events share a rate that about one core can keep up.
const (
	hugeEvent      = 2 << 20
	hugePiece      = 256 << 10
	hugePieceEvery = 125 * time.Microsecond // 2 GB/s
)

// spacing hands out moments at least hugePieceEvery apart. Nothing is held meanwhile, so a slow client delays nobody.
type spacing struct {
	mu   sync.Mutex
	next time.Time
}

// take returns how long to wait for the next free moment.
func (s *spacing) take(now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := max(0, s.next.Sub(now))
	s.next = now.Add(wait + hugePieceEvery)
	return wait
}
