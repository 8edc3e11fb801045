package mesh

import (
	"math"
	"time"
)

// Moment is when something last happened. The zero Moment means never.
type Moment struct {
	at       Instant
	happened bool
}

// At is the Moment of something that happens at t.
func At(t Instant) Moment { return Moment{t, true} }

// IsZero reports whether the thing has never happened.
func (m Moment) IsZero() bool { return !m.happened }

// Instant is zero if the thing has never happened.
func (m Moment) Instant() Instant { return m.at }

// Since is how long before t something happened. What never happened is older than any timeout.
func (t Instant) Since(m Moment) time.Duration {
	if m.IsZero() {
		return math.MaxInt64
	}
	return t.Sub(m.at)
}
