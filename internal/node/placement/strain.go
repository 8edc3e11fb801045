package placement

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

const (
	// Each step of a handicap makes a node's shards count for a quarter more, up to double.
	handicapSteps = 4
	// A handicap rises once a node has been late for lateFor more than it has been on time, and falls after onTimeFor without a rise.
	lateFor   = 15 * time.Second
	onTimeFor = 30 * time.Minute
)

// Strain gives a node its handicap. Counts of entries cannot tell that its machine is slower than its neighbours', or that its edits are dearer.
// So a node that stays late, while a neighbour is not, has Spread give it less, a step at a time.
type Strain struct {
	Handicap int

	at, lateAt mesh.Instant
	late       time.Duration
}

// Observe says whether the node is late now, and whether it could be relieved: a neighbour is on time, and no move is under way.
// A copy makes a node late too, and when all are late a move would only add to their work.
func (s *Strain) Observe(now mesh.Instant, isLate, mayBeRelieved bool) {
	elapsed := min(now.Sub(s.at), time.Second) // A pause says nothing.
	if s.at = now; isLate && mayBeRelieved {
		s.late += elapsed
	} else {
		s.late = max(0, s.late-elapsed)
	}
	switch {
	case s.late >= lateFor:
		s.Handicap, s.late, s.lateAt = min(s.Handicap+1, handicapSteps), 0, now
	case s.Handicap > 0 && now.Sub(s.lateAt) >= onTimeFor:
		s.Handicap, s.lateAt = s.Handicap-1, now
	}
}
