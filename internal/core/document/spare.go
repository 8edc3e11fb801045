package document

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// SpareTime is a node's time for work that nobody waits for. It allows one such job at once, and then a rest
// as long as the job, so they take at most half a core between them. They take nothing from a busy node.
type SpareTime struct {
	// Busy, if it is set, reports whether the node needs all its time for its clients.
	Busy func() bool

	inUse     bool
	restUntil mesh.Instant
}

// Available reports whether a job may begin.
func (s *SpareTime) Available(now mesh.Instant) bool {
	return !s.inUse && now >= s.restUntil && (s.Busy == nil || !s.Busy())
}

// Begin must be followed by End.
func (s *SpareTime) Begin() { s.inUse = true }

func (s *SpareTime) End(took time.Duration, now mesh.Instant) {
	s.inUse, s.restUntil = false, now.Add(took)
}
