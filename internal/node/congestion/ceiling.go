package congestion

import (
	"cmp"
	"time"
)

const (
	// A piece may take so many round trips, or else leastPatience. Both are well short of the time after which it is sent again.
	patientTrips  = 3
	leastPatience = 100 * time.Millisecond
)

// Ceiling bounds what is in flight of the messages that someone waits for. Unlike a Window, it does not yield to a short queue.
// It only keeps a line from being given more than it has shown that it can deliver in time.
type Ceiling struct {
	size, first int
	delivered   int
	base        time.Duration // what a piece takes with no queue of our making
}

// NewCeiling takes an estimate of the round trip, or zero.
func NewCeiling(roundTrip time.Duration) *Ceiling {
	roundTrip = cmp.Or(roundTrip, longestRoundTrip)
	first := int(firstSize(roundTrip))
	return &Ceiling{size: first, first: first, base: roundTrip}
}

// HasRoom reports whether more may be sent beside so many bytes.
func (c *Ceiling) HasRoom(inFlight int) bool { return inFlight < c.size }

// Ticket is how things stood when a piece left.
type Ticket struct{ inFlight, delivered int }

// Sending is for a piece that leaves behind so many bytes.
func (c *Ceiling) Sending(inFlight int) Ticket { return Ticket{inFlight, c.delivered} }

// Delivered counts a piece that was answered after so long. The line's rate is what it has delivered meanwhile.
func (c *Ceiling) Delivered(bytes int, sent Ticket, took time.Duration) {
	c.delivered += bytes
	if took = max(took, 1); took < c.base || sent.inFlight == 0 { // The route may have grown longer.
		c.base = took
	}
	patience := max(patientTrips*c.base, leastPatience)
	inTime := int(min(float64(c.delivered-sent.delivered)*float64(patience)/float64(took), maxSize))
	if took <= patience {
		c.size = max(c.size, min(inTime, c.size+patientTrips*bytes))
	} else { // One late piece may only have lost a packet, so it takes a round trip of them to halve the size.
		c.size = min(c.size, max(inTime, c.size-bytes/2, 1))
	}
	// The first flight left at once, so its last piece has waited for all of it. That shows the line's rate, which growing would take round trips to find.
	if sent.delivered == 0 && c.delivered >= c.first {
		c.size = max(c.size, int(min(float64(c.first)*float64(patience)/float64(max(took-c.base, leastEvidence)), maxSize)))
	}
}
