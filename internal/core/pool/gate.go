package pool

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// readingLife is how long a gate trusts a reading. A clock that was fast and
// has been put right must not team up with the next clock to run fast.
const readingLife = 2 * time.Second

// rewindMargin is how far before the open day's start two sites' clocks must be for the day to go back.
// Clocks that are set back by less, just after midnight, soon reach that day again by themselves.
const rewindMargin = 2 * time.Second

// Gate says which day is open. It follows two sites' clocks, forwards at once and backwards
// after a second or two. So one fast clock opens nothing, and one slow clock delays nothing.
// Safety never rests on it: accounts keep every date within its limit, whichever days it opens.
// A node has one gate, which is safe for concurrent use.
type Gate struct {
	site    mesh.Site
	period  time.Duration
	changes atomic.Uint64

	mu       sync.Mutex
	readings [mesh.Sites]reading
	peaks    [mesh.Sites]peak
	day      Day
	toldAt   mesh.Instant // When it last learned of a newer day from elsewhere.
	first    reading      // Of the middle clock, when all three had first been heard.
	past     []pastRun    // Oldest first.
}

type reading struct {
	wall time.Time
	at   mesh.Instant
	trip time.Duration // It was taken at most so long before it came.
}

// A peak is the latest of a site's clocks, over the last one to two seconds in which it was heard. A site
// has a clock on each node, and if the day went back for one that is slow, the next would bring it forward again.
type peak struct {
	first, since      mesh.Instant // When its first reading came, and the first of this second.
	current, previous time.Time    // What the latest clock showed at the zero Instant, in this second and the one before.
}

func (p *peak) note(r reading) {
	if age := r.at.Sub(p.since); age > readingLife || p.current.IsZero() {
		*p = peak{first: r.at, since: r.at}
	} else if age >= readingLife/2 {
		*p = peak{first: p.since, since: r.at, previous: p.current}
	}
	if origin := r.wall.Add(r.trip - r.at.Sub(0)); origin.After(p.current) {
		p.current = origin
	}
}

func (p *peak) before(now mesh.Instant, t time.Time) bool {
	origin := t.Add(-now.Sub(0))
	return p.current.Before(origin) && p.previous.Before(origin)
}

// NewGate returns a gate at the given site, for days of the given length.
func NewGate(site mesh.Site, period time.Duration) *Gate { return &Gate{site: site, period: period} }

// Period is the length of a pool day.
func (g *Gate) Period() time.Duration { return g.period }

// Heard records a wall clock's reading that has just come from another node,
// and when it was asked for. Each site should be heard at least once a second.
func (g *Gate) Heard(asked, now mesh.Instant, site mesh.Site, wall time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.note(site, reading{wall, now, now.Sub(asked)})
	g.changes.Add(1)
}

// Changes counts the times that the gate has been told something new, or has opened a day.
func (g *Gate) Changes() uint64 { return g.changes.Load() }

func (g *Gate) note(site mesh.Site, r reading) {
	r.wall = r.wall.Round(0) // Drops the monotonic part, which would hide a clock's being set.
	g.readings[site] = r
	g.peaks[site].note(r)
}

// Opened records that a day was opened before or elsewhere. Pass it
// [Board.Day], so that the gate knows of every rewind, even after a restart.
func (g *Gate) Opened(day Day) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if day > g.day {
		g.day, g.toldAt = day, g.readings[g.site].at
		g.changes.Add(1)
	}
}

// Today returns the open day, given this node's clocks. It never falls, though its date may.
// It is 0 until the gate knows of any day, and then accounts make requests wait.
func (g *Gate) Today(now mesh.Instant, wall time.Time) Day {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.note(g.site, reading{wall: wall, at: now})
	var dates [mesh.Sites]Date
	for site, r := range g.readings {
		if g.counts(r, now) {
			dates[site] = r.date(now, 0, g.period)
		}
	}
	slices.Sort(dates[:])
	agreed := dates[mesh.Sites-2]
	switch {
	case agreed > g.day.Date():
		g.day = g.day.On(agreed)
	case 0 < agreed && agreed < g.day.Date() && g.mayRewind(now):
		g.day = dayOf(g.day.Rewinds()+1, agreed)
	default:
		return g.day
	}
	g.changes.Add(1)
	return g.day
}

// counts reports whether a reading may move the day. One from before the gate was told of that day may not:
// the gate that opened it may have seen that clock jump since, and the two would undo each other's work.
func (g *Gate) counts(r reading, now mesh.Instant) bool {
	return r.recent(now) && r.at.Add(-r.trip) >= g.toldAt
}

// mayRewind reports whether all the clocks of two sites have lately been well before the open day, at the same time.
// A clock that was last heard before the other was set back may have been put right by then.
func (g *Gate) mayRewind(now mesh.Instant) bool {
	bound := g.day.Start(g.period).Add(-rewindMargin)
	behind := func(site mesh.Site) bool { return g.counts(g.readings[site], now) && g.peaks[site].before(now, bound) }
	for spared := range mesh.Everyone.All() {
		a, b := (spared+1)%mesh.Sites, (spared+2)%mesh.Sites
		if behind(a) && behind(b) && g.readSince(a, b) && g.readSince(b, a) {
			return g.day.Rewinds() < maxRewinds
		}
	}
	return false
}

// readSince reports whether a site's clock has been read since the other's peak began.
func (g *Gate) readSince(site, other mesh.Site) bool {
	r := g.readings[site]
	return r.at.Add(-r.trip) >= g.peaks[other].first
}

// Wall is the time by which holds expire: the middle one of the sites' clocks, or of two the earlier.
// By its maker's clock alone, a hold made while that was days fast would strand its tokens.
//
// Readings are old when they come, and the wall jumps ahead if a third site returns beside a slow one. So it is behind,
// by at most lag. A hold is made by the later end of that span and expires by the earlier, and so is never cut short.
//
// If no other site's clock has been heard lately, as just after a pause, it is this node's own, and unconfirmed.
func (g *Gate) Wall(now mesh.Instant, own time.Time) (wall time.Time, lag time.Duration, unconfirmed bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.wall(now, own)
}

func (g *Gate) wall(now mesh.Instant, own time.Time) (wall time.Time, lag time.Duration, unconfirmed bool) {
	earliest, latest := append(make([]time.Time, 0, mesh.Sites), own), append(make([]time.Time, 0, mesh.Sites), own)
	for site := range mesh.Everyone.Without(g.site).All() {
		r := g.readings[site]
		theirs := r.wall.Add(now.Sub(r.at))
		if r.recent(now) {
			earliest = append(earliest, theirs)
		}
		if !r.wall.IsZero() { // A site that is away has most likely kept its time.
			latest = append(latest, theirs.Add(r.trip))
		}
	}
	slices.SortFunc(earliest, time.Time.Compare)
	slices.SortFunc(latest, time.Time.Compare)
	wall = earliest[(len(earliest)-1)/2]
	return wall, max(latest[len(latest)/2].Sub(wall), 0), len(earliest) == 1
}

// Stamp is the time that history gives an edit. It is this node's own, unless both other sites agree on another.
// Of two clocks either may be the wrong one, and one site's fault must not date the edits of a site that has none.
func (g *Gate) Stamp(now mesh.Instant, own time.Time) time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	var others []time.Time
	for site := range mesh.Everyone.Without(g.site).All() {
		if r := g.readings[site]; r.recent(now) {
			others = append(others, r.wall.Add(now.Sub(r.at)))
		}
	}
	agree := func(a, b time.Time) bool { return a.Sub(b).Abs() <= slowTrip }
	if len(others) == 2 && agree(others[0], others[1]) && !agree(own, others[0]) && !agree(own, others[1]) {
		return others[0]
	}
	return own
}

// Latest is the time by the fastest of the sites' clocks, however long ago each was heard.
func (g *Gate) Latest(now mesh.Instant, own time.Time) time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	latest := own
	for _, r := range g.readings {
		if theirs := r.wall.Add(now.Sub(r.at) + r.trip); !r.wall.IsZero() && theirs.After(latest) {
			latest = theirs
		}
	}
	return latest
}

// Behind reports whether this node's clock is surely more than a second behind another site's, or no other has been heard.
func (g *Gate) Behind(now mesh.Instant, own time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	var latest time.Time
	for site := range mesh.Everyone.Without(g.site).All() {
		r := g.readings[site]
		if theirs := r.wall.Add(now.Sub(r.at)); !r.wall.IsZero() && theirs.After(latest) {
			latest = theirs
		}
	}
	return latest.IsZero() || latest.Sub(own) > time.Second
}

// Earliest is the time by the slowest of the sites' clocks, however long ago each was heard. It is zero until all have been.
// Data is deleted by it, so from then on it runs no faster than this process, even if all the clocks jump ahead together.
func (g *Gate) Earliest(now mesh.Instant, own time.Time) time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	earliest := own
	for site := range mesh.Everyone.Without(g.site).All() {
		r := g.readings[site]
		if r.wall.IsZero() {
			return time.Time{}
		}
		if theirs := r.wall.Add(now.Sub(r.at)); theirs.Before(earliest) {
			earliest = theirs
		}
	}
	if g.first.wall.IsZero() {
		wall, lag, _ := g.wall(now, own)
		g.first = reading{wall: wall.Add(lag).Round(0), at: now}
	}
	if run := g.first.wall.Add(now.Sub(g.first.at)); run.Before(earliest) {
		return run
	}
	return earliest
}

const (
	// readingLag is the most by which a reading is late because of its journey, on sound links.
	readingLag = 250 * time.Millisecond
	// slowTrip is longer than any round trip on such links.
	slowTrip = 2 * readingLag
)

// Dawning reports whether another day may open in a moment. Either two sites' clocks may be past midnight,
// and word of that is on its way, or two have just been set back to before today.
func (g *Gate) Dawning(now mesh.Instant, wall time.Time, today Day) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	setBack := 0
	for _, r := range g.readings {
		if r.recent(now) && r.date(now, r.trip+rewindMargin, g.period) < today.Date() {
			setBack++
		}
	}
	return g.mayBePast(now, wall, today) >= 2 || setBack >= 2
}

// Overdue reports whether today may have ended long ago. A reading that was slow to come, as through
// a pause of this node, shows a time that is long past. Nothing should be spent until there is a better one.
// One such is enough, so that two sites that hear each other never wait for the third.
func (g *Gate) Overdue(now mesh.Instant, wall time.Time, today Day) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for site := range mesh.Everyone.Without(g.site).All() {
		if r := g.readings[site]; r.recent(now) && r.trip <= slowTrip {
			return false
		}
	}
	return g.mayBePast(now, wall, today) >= 2
}

// mayBePast counts the sites whose clocks may be past the end of today.
func (g *Gate) mayBePast(now mesh.Instant, wall time.Time, today Day) (sites int) {
	var leastLag time.Duration
	if DateAt(wall, g.period) > today.Date() {
		sites, leastLag = 1, readingLag // A clock that is nearly there will follow in a moment.
	}
	for site := range mesh.Everyone.Without(g.site).All() {
		if r := g.readings[site]; r.date(now, max(leastLag, r.trip), g.period) > today.Date() {
			sites++
		}
	}
	return sites
}

func (r reading) recent(now mesh.Instant) bool {
	return !r.wall.IsZero() && now.Sub(r.at) <= readingLife
}

// date is what the clock will show after the given time, or 0 if the reading is too old to tell.
func (r reading) date(now mesh.Instant, after, period time.Duration) Date {
	if !r.recent(now) {
		return 0
	}
	return DateAt(r.wall.Add(now.Sub(r.at)+after), period)
}
