package pool

import (
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// readingLife is how long a gate trusts a reading. A clock that was fast and
// has been put right must not team up with the next clock to run fast.
const readingLife = 2 * time.Second

// Gate says which day is open: the newest that two sites' clocks agree has
// begun. So one fast clock opens nothing, and one slow clock delays nothing.
// A node has one gate, which is safe for concurrent use.
type Gate struct {
	site   mesh.Site
	period time.Duration

	mu       sync.Mutex
	readings [mesh.Sites]reading
	day      Day
}

type reading struct {
	wall time.Time
	at   mesh.Instant
	trip time.Duration // It was taken at most so long before it came.
}

// NewGate returns a gate at the given site, for days of the given length.
func NewGate(site mesh.Site, period time.Duration) *Gate { return &Gate{site: site, period: period} }

// Heard records a wall clock's reading that has just come from a node of
// another site, and when it was asked for. Each site should be heard at least once a second.
func (g *Gate) Heard(asked, now mesh.Instant, site mesh.Site, wall time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.readings[site] = reading{wall, now, now.Sub(asked)}
}

// Opened records that a day was opened before or elsewhere. Pass it
// [Board.Day], and no day that was ever spent on reopens, even after a restart.
func (g *Gate) Opened(day Day) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.day = max(g.day, day)
}

// Today returns the open day, given this node's clocks. It never goes back.
// It is 0 until the gate knows of any day, and then accounts make requests wait.
func (g *Gate) Today(now mesh.Instant, wall time.Time) Day {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.readings[g.site] = reading{wall: wall, at: now}
	var days [mesh.Sites]Day
	for site, r := range g.readings {
		days[site] = r.day(now, 0, g.period)
	}
	slices.Sort(days[:])
	g.day = max(g.day, days[mesh.Sites-2])
	return g.day
}

// Wall is the time by which holds expire: the middle one of the sites' clocks, or of two the earlier.
// By its maker's clock alone, a hold made while that was days fast would strand its tokens.
//
// Readings are old when they come, so it is behind, by at most lag, which differs from site to site.
// A hold is made by the later end of that span and expires by the earlier, and so is never cut short.
func (g *Gate) Wall(now mesh.Instant, own time.Time) (wall time.Time, lag time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	earliest, latest, n := [mesh.Sites]time.Time{own}, [mesh.Sites]time.Time{own}, 1
	for site := range mesh.Everyone.Without(g.site).All() {
		if r := g.readings[site]; !r.wall.IsZero() && now.Sub(r.at) <= readingLife {
			earliest[n] = r.wall.Add(now.Sub(r.at))
			latest[n] = earliest[n].Add(r.trip)
			n++
		}
	}
	wall = middle(earliest[:n])
	return wall, middle(latest[:n]).Sub(wall)
}

func middle(times []time.Time) time.Time {
	slices.SortFunc(times, time.Time.Compare)
	return times[(len(times)-1)/2]
}

// readingLag is the most by which a reading is late because of its journey.
const readingLag = 250 * time.Millisecond

// Dawning reports whether today is over by this node's clock, and the next day
// will open in a moment, when word of another site's midnight arrives.
func (g *Gate) Dawning(now mesh.Instant, wall time.Time, today Day) bool {
	if DayAt(wall, g.period) <= today {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for site := range mesh.Everyone.Without(g.site).All() {
		if g.readings[site].day(now, readingLag, g.period) > today {
			return true
		}
	}
	return false
}

// day is what the clock will show after the given time, or 0 if the reading is too old to tell.
func (r reading) day(now mesh.Instant, after, period time.Duration) Day {
	age := now.Sub(r.at)
	if r.wall.IsZero() || age > readingLife {
		return 0
	}
	return DayAt(r.wall.Add(age+after), period)
}
