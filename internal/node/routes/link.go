package routes

import (
	"cmp"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/node/liveness"
)

// Attempts to dial overlap, because a SYN or a hello sent into a cut is not repeated soon enough.
// Most are given up quickly, and one at a time waits long enough for a very slow link.
const (
	DialEvery   = 250 * time.Millisecond
	quickDial   = 2 * time.Second
	PatientDial = 8 * time.Second
	// dialsPerSecond is shared by all of a node's links, or handshakes could starve a busy machine.
	// It is enough to dial a whole site of 16 nodes at the full rate.
	dialsPerSecond = 64
	// Links that have never worked get less. When many nodes start together, haste only makes
	// handshakes time out; and a node that starts later, or knew this one before, dials promptly.
	firstDialsPerSecond = 16
)

// Transport does a link's I/O. It must not block, nor change the Router.
type Transport interface {
	// CanDial is false if only the other node has an address.
	CanDial() bool
	// Dial starts an attempt, whose handshake may take up to limit. If it connects, it goes to Attach.
	Dial(number uint64, limit time.Duration)
	// Redundant reports whether redundant connections are carrying messages, which they do while packets are lost.
	Redundant(now time.Duration) bool
	// Mended says that a link which had failed has a good connection again.
	Mended(now time.Duration)
	// Route gives the connection for messages to the node after each review: the link's own, a relay's, or nil.
	Route(route *Conn, now time.Duration)
	// Changed says that Direct or Via has changed.
	Changed()
}

// Link is this node's relation to one other.
type Link struct {
	router    *Router
	name      string
	transport Transport
	removed   bool

	conns       []*Conn
	best        *Conn // which may not work
	direct      bool  // it does, or redundant connections do
	sound       bool  // and it is not lagging
	directAt    time.Duration
	peerStarted int64 // of the last process that was reached directly
	roundTrip   time.Duration

	laggingSince time.Duration // or zero
	bypass       *Link

	via       *Link
	lastVia   *Link // outlasts via while there is no route
	reachedAt time.Duration

	dials         uint64
	nextDialAt    time.Duration
	nextPatientAt time.Duration
	expectedUntil time.Duration // see Expect
}

func (l *Link) Transport() Transport { return l.transport }

// Conns is the link's connections, until the next call that changes it.
func (l *Link) Conns() []*Conn { return l.conns }

// Best is the best of them, which may not work. It is nil if there is none.
func (l *Link) Best() *Conn { return l.best }

// Direct reports whether messages pass both ways without a relay, and DirectAt when they last did.
func (l *Link) Direct() bool            { return l.direct }
func (l *Link) DirectAt() time.Duration { return l.directAt }

// Via is the link to the relay, if one is in use.
func (l *Link) Via() *Link { return l.via }

// Reachable reports whether messages pass both ways by any route, and ReachedAt when they last did.
func (l *Link) Reachable() bool          { return l.direct || l.via != nil }
func (l *Link) ReachedAt() time.Duration { return l.reachedAt }

// RoundTrip and PeerStarted are from when the link was last direct.
func (l *Link) RoundTrip() time.Duration { return l.roundTrip }
func (l *Link) PeerStarted() int64       { return l.peerStarted }

// Attach starts to use a connection.
func (l *Link) Attach(c *Conn, now time.Duration) {
	l.conns = append(l.conns, c)
	l.Review(now)
}

// Detach forgets a connection. The caller then calls Review.
func (l *Link) Detach(c *Conn) {
	l.conns = slices.DeleteFunc(l.conns, func(other *Conn) bool { return other == c })
	if len(l.conns) == 0 {
		l.expectedUntil = 0
	}
}

// Heartbeat takes one that came on a connection.
func (l *Link) Heartbeat(c *Conn, h Heartbeat, now time.Duration) {
	if c.takeHeartbeat(h, now) {
		l.Review(now)
	}
}

// Advertisement takes one that came on a connection.
func (l *Link) Advertisement(c *Conn, names []string, now time.Duration) {
	c.reaches = make(map[string]bool, len(names))
	for _, name := range names {
		c.reaches[name] = true
	}
	l.Review(now)
}

// Review follows an event on this link. What it means for the others may wait for the next tick.
func (l *Link) Review(now time.Duration) {
	if now-l.router.reviewedAt >= l.router.pace() {
		l.router.Review(now)
	} else if !l.removed {
		l.chooseConn(now)
		l.act(now)
	}
}

// act sends the heartbeats and advertisements that are due, chooses a route, and dials if the link needs it.
func (l *Link) act(now time.Duration) {
	r := l.router
	for _, c := range l.conns {
		c.keepAlive(now)
		if c.toldEdition == r.edition {
			continue
		}
		if c.socket.SendAdvertisement(r.advertised) {
			c.toldEdition = r.edition
		}
	}
	l.chooseRoute(now)
	l.dialIfDue(now)
}

// chooseConn closes the connections that are spent, and judges the link by the best of the rest.
func (l *Link) chooseConn(now time.Duration) {
	for _, c := range slices.Backward(l.conns) {
		if l.spent(c, now) {
			l.Detach(c)
			c.socket.Drop()
		}
	}
	l.best = nil
	direct := false
	if len(l.conns) > 0 {
		l.best = slices.MaxFunc(l.conns, func(a, b *Conn) int { return l.compare(a, b, now) })
		l.best.chosenAt = now
		direct = l.best.Works(now) || l.best.worked && l.transport.Redundant(now)
	}
	if direct != l.direct {
		l.direct, l.router.advertisedStale = direct, true
		l.transport.Changed()
	}
	hadFailed := l.directAt != 0 && !l.sound
	l.sound = direct && (!l.best.lagging() || l.transport.Redundant(now))
	l.noteLag(now)
	if direct {
		l.directAt, l.peerStarted, l.roundTrip = now, l.best.peerStarted, l.best.RoundTrip()
		l.best.worked = true
	}
	if hadFailed && l.sound {
		l.transport.Mended(now)
	}
}

// spent reports whether a connection should be closed. One that was never answered is ended by its dial's time limit.
func (l *Link) spent(c *Conn, now time.Duration) bool {
	thawedAt := l.router.thawedAt
	if c.greeted && now-max(c.LastSign(), thawedAt) > CloseAfter {
		return true
	}
	spare := l.direct && c != l.best
	return spare && c.dialled && now-max(c.chosenAt, thawedAt) > spareFor
}

// compare ranks connections. Among those that work both ends come to the same order, and so share one.
// If none works, one that did may only have stalled, which makes it a better bet than a new attempt.
func (l *Link) compare(a, b *Conn, now time.Duration) int {
	if aWorks, bWorks := a.Works(now), b.Works(now); !aWorks || !bWorks {
		return cmp.Or(
			Prefer(aWorks, bWorks),
			cmp.Compare(a.peerStarted, b.peerStarted),
			Prefer(a.worked, b.worked),
			cmp.Compare(a.LastSign(), b.LastSign()),
		)
	}
	weAreFirst := l.router.self < l.name
	return cmp.Or(
		cmp.Compare(a.peerStarted, b.peerStarted),
		Prefer(!a.lagging(), !b.lagging()),
		Prefer(a.dialled == weAreFirst, b.dialled == weAreFirst),
		cmp.Compare(b.number, a.number),
	)
}

// Prefer orders true above false.
func Prefer(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// chooseRoute takes a connection that works, else a relay, else whichever might.
func (l *Link) chooseRoute(now time.Duration) {
	route, via := l.best, l.chooseRelay()
	if via != nil || l.direct {
		l.lastVia = via
	}
	if via != nil || l.lastRelayMayRecover(now) {
		route = l.lastVia.best
	}
	if l.bypass = l.chooseBypass(now); l.bypass != nil {
		route = l.bypass.best
	}
	if via != l.via {
		l.via = via
		l.transport.Changed()
	}
	if l.Reachable() {
		l.reachedAt = now
	}
	l.transport.Route(route, now)
}

// lastRelayMayRecover gives a relayed route the grace that a silent connection gets, unless the node has restarted.
func (l *Link) lastRelayMayRecover(now time.Duration) bool {
	if l.lastVia == nil || l.lastVia.best == nil || !l.lastVia.best.worked {
		return false
	}
	restarted := l.best != nil && l.best.peerStarted > l.peerStarted
	return !restarted && now-l.reachedAt < CloseAfter
}

// chooseRelay prefers the third site: when a link between sites fails, this site's other nodes
// are cut off too, though their advertisements may not say so yet. Within a site it prefers that site,
// and then the nearest, because clients wait for what a site's nodes pass to each other.
// A random start spreads the load, and keeping the present relay keeps messages in order.
func (l *Link) chooseRelay() *Link {
	if l.direct {
		return nil
	}
	here, there := SiteOf(l.router.self), SiteOf(l.name)
	able := func(r *Link) bool { return !r.removed && r.direct && r.best.reaches[l.name] }
	wellPlaced := func(r *Link) bool {
		if here == there {
			return SiteOf(r.name) == here
		}
		return SiteOf(r.name) != here && SiteOf(r.name) != there
	}
	var best *Link
	distance := func(r *Link) time.Duration { return cmp.Or(r.roundTrip, CloseAfter) }
	nearer := func(r *Link) bool { return here == there && distance(r) < distance(best)*4/5 }
	if l.via != nil && able(l.via) {
		best = l.via
	}
	links := l.router.links
	start := l.router.rand.IntN(len(links))
	for i := range links {
		if best != nil && wellPlaced(best) {
			break
		}
		r := links[(start+i)%len(links)]
		if able(r) && (best == nil || wellPlaced(r) || nearer(r)) {
			best = r
		}
	}
	return best
}

func (l *Link) dialIfDue(now time.Duration) {
	if l.sound || now < max(l.nextDialAt, l.expectedUntil) || !l.transport.CanDial() || l.mayOnlyHaveSlept(now) {
		return
	}
	budget := time.Duration(dialsPerSecond)
	if l.directAt == 0 {
		budget = firstDialsPerSecond
	}
	pause := max(DialEvery, time.Duration(l.router.unsound)*time.Second/budget)
	limit := max(quickDial, 3*pause)
	if now >= l.nextPatientAt {
		limit, l.nextPatientAt = PatientDial, now+PatientDial
	}
	l.dials++
	l.nextDialAt = now + pause - Tick/2
	l.transport.Dial(l.dials, limit)
}

// mayOnlyHaveSlept reports whether the link's silence may be due to this process's own pause. Its connection then gets time to be heard again.
// A starved node would otherwise begin a handshake on every link whenever it woke, and starve the more.
func (l *Link) mayOnlyHaveSlept(now time.Duration) bool {
	justWoke := now-l.router.thawedAt < liveness.SlowAfter
	return justWoke && l.best != nil && l.best.worked && now-l.directAt < PatientDial
}

// Expect puts off the next dial, for an attempt whose bytes have gone both ways. That one will do, unless they were slow or it breaks.
func (l *Link) Expect(began, now time.Duration) {
	l.expectedUntil = max(l.expectedUntil, min(now+liveness.SlowAfter, began+quickDial))
}

// DialAt sets the time of the next dial, after a refusal that dialling sooner will not mend.
func (l *Link) DialAt(at time.Duration) { l.nextDialAt = at }
