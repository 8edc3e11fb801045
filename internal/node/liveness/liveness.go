// Package liveness is a node's failure detector. It grades whatever should be heard from
// several times a second, which is another node or one connection to it, as up, slow or down.
//
// Links, the routing of requests and placement all read these grades, and keep no timeouts of their own for silence.
// Only progress depends on a grade. A wrong one can cost time, but can never lose an edit.
package liveness

import (
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Grade is a verdict on a silence.
type Grade uint8

const (
	// Down is silent for longer than a broken link would explain, or never heard. Nothing waits for it.
	Down Grade = iota
	// Slow is silent for so long that another way to it is tried. What can be repeated waits for that.
	Slow
	// Up was heard lately.
	Up
)

const (
	// SlowAfter is over four heartbeats, and outlasts the retransmission of one lost packet between any two sites.
	SlowAfter = 700 * time.Millisecond
	// DownAfter leaves time to turn to a relay, and for a round trip by way of the third site.
	DownAfter = 1800 * time.Millisecond
)

// Detector grades one node or connection. Its zero value has heard nothing. It is safe for concurrent use.
type Detector struct{ heardAt atomic.Int64 }

// Heard records a sign of life. Now must not be zero.
func (d *Detector) Heard(now mesh.Instant) { d.heardAt.Store(int64(now)) }

// HeardAt is the time of the last sign of life, or zero if there has been none.
func (d *Detector) HeardAt() mesh.Instant { return mesh.Instant(d.heardAt.Load()) }

// Grade judges the silence since the last sign of life.
func (d *Detector) Grade(now mesh.Instant) Grade { return GradeOf(d.HeardAt(), now) }

// GradeOf judges a sign of life from a given time, which is zero for never.
func GradeOf(heardAt, now mesh.Instant) Grade {
	switch silence := now.Sub(heardAt); {
	case heardAt == 0 || silence >= DownAfter:
		return Down
	case silence >= SlowAfter:
		return Slow
	}
	return Up
}
