package checkpoint

import "sync/atomic"

// ReplayBudget counts the bytes of log that a start of the node would replay, so that a start takes
// about the same time at any age. It is safe for concurrent use.
type ReplayBudget struct{ bytes, replicas atomic.Int64 }

// replayShare is one replica's part of a ReplayBudget.
type replayShare struct {
	budget  *ReplayBudget
	bytes   int64
	counted bool // among the replicas
}

func (s *replayShare) set(bytes int) {
	if !s.counted {
		s.counted = true
		s.budget.replicas.Add(1)
	}
	s.budget.bytes.Add(int64(bytes) - s.bytes)
	s.bytes = int64(bytes)
}

// mustShrink reports whether the node is over a limit, and this log is no shorter than the mean of the node's. One always is.
// A checkpoint costs about the same however little log it frees, so the shorter logs wait.
func (s *replayShare) mustShrink(limit int) bool {
	all := s.budget.bytes.Load()
	return all >= int64(limit) && s.bytes*s.budget.replicas.Load() >= all
}

func (s *replayShare) close() {
	if s.counted {
		s.budget.bytes.Add(-s.bytes)
		s.budget.replicas.Add(-1)
	}
	s.bytes, s.counted = 0, false
}
