package replica

import (
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// clockLasts is how long a reading of the gate is used. A replica must bear with a far older one, since it can be paused at any time.
const clockLasts = 2 * time.Millisecond

// ClockCache is ReadClock for a node that takes thousands of steps a second. It asks the gate when that has news, and once in a while.
// Meanwhile it only adds the time that has passed.
// It is safe for concurrent use, and its zero value is ready.
type ClockCache struct{ last atomic.Pointer[clockReading] }

type clockReading struct {
	Clock
	wall    time.Time
	changes uint64
}

func (c *ClockCache) Read(gate *pool.Gate, now mesh.Instant, wall time.Time) Clock {
	shown := wall.Round(0) // Its monotonic part would hide the clock's being set.
	changes := gate.Changes()
	if last := c.last.Load(); last != nil && last.changes == changes && !last.Dawning {
		if passed := now.Sub(last.Now); passed >= 0 && passed < clockLasts && (shown.Sub(last.wall)-passed).Abs() < clockLasts {
			return last.after(passed)
		}
	}
	fresh := &clockReading{ReadClock(gate, now, wall), shown, changes}
	c.last.Store(fresh)
	return fresh.Clock
}

func (c Clock) after(passed time.Duration) Clock {
	c.Now, c.Wall, c.LatestWall, c.Stamp = c.Now.Add(passed), c.Wall.Add(passed), c.LatestWall.Add(passed), c.Stamp.Add(passed)
	if !c.EarliestWall.IsZero() {
		c.EarliestWall = c.EarliestWall.Add(passed)
	}
	return c
}
