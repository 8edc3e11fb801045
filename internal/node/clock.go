package node

import (
	"context"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// instantsStart keeps the zero Instant, which means never, far in the past.
const instantsStart = mesh.Instant(24 * time.Hour)

// clock is a node's time: its monotonic clock, its wall clock, and the day that the sites agree on.
type clock struct {
	started time.Time
	offset  time.Duration // of the wall clock, for tests of skew
	gate    *pool.Gate
	cache   replica.ClockCache

	replacedAt, arrivingAt, arrivingBytes, sendingSince, answersFrom [mesh.Sites]atomic.Int64 // as in a health.Link
	arrivingSubject                                                  [mesh.Sites]atomic.Uint64
}

func (c *clock) Now() mesh.Instant { return instantsStart.Add(time.Since(c.started)) }
func (c *clock) Wall() time.Time   { return time.Now().Add(c.offset) }
func (c *clock) Today() pool.Day   { return c.Clock().Today }

// StampMS is the time that people are shown for what is done now. It is the other sites' if only this node's clock is wrong.
func (c *clock) StampMS() int64 { return c.gate.Stamp(c.Now(), c.Wall()).UnixMilli() }

// Clock is all that a replica needs to know of the time.
func (c *clock) Clock() replica.Clock {
	var links [mesh.Sites]health.Link // These are read first, so that none is later than now.
	for site := range links {
		links[site] = health.Link{
			ReplacedAt: mesh.Instant(c.replacedAt[site].Load()), ArrivingAt: mesh.Instant(c.arrivingAt[site].Load()),
			AnswersFrom: mesh.Instant(c.answersFrom[site].Load()), ArrivingSubject: c.arrivingSubject[site].Load(),
			ArrivingBytes: int(c.arrivingBytes[site].Load()), SendingSince: mesh.Instant(c.sendingSince[site].Load()),
		}
	}
	t := time.Now()
	now, wall := instantsStart.Add(t.Sub(c.started)), t.Add(c.offset)
	reading := c.cache.Read(c.gate, now, wall)
	reading.Links = links
	return reading
}

// noteLengthened takes the round trip of a node's own link, when its relay is lost.
func (n *Node) noteLengthened(to string, roundTrip time.Duration) {
	if c := n.directory.Find(to); c != nil {
		n.clock.answersFrom[c.Site].Store(int64(n.clock.Now().Add(roundTrip)))
	}
}

// noteArriving takes a piece of a large message of so many bytes.
func (n *Node) noteArriving(from string, bytes int, subject uint64) {
	if c := n.directory.Find(from); c != nil {
		n.clock.arrivingBytes[c.Site].Store(int64(bytes))
		n.clock.arrivingSubject[c.Site].Store(subject)
		n.clock.arrivingAt[c.Site].Store(int64(n.clock.Now()))
	}
}

// HeardClock takes another node's wall clock, as it was at some time between asked and now.
func (c *clock) HeardClock(asked, now mesh.Instant, site mesh.Site, wall time.Time) {
	c.gate.Heard(asked, now, site, wall)
}

// timeOf turns an instant into a reading of the monotonic clock.
func (c *clock) timeOf(t mesh.Instant) time.Time {
	if t == 0 {
		return time.Unix(0, 0)
	}
	return c.started.Add(t.Sub(instantsStart))
}

// every calls f at once, and then at intervals until ctx ends.
func every(ctx context.Context, interval time.Duration, f func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		f()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// Period is the length of a pool day.
func (n *Runtime) Period() time.Duration { return n.config.Cluster.PoolPeriod }
