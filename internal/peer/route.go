package peer

import (
	"cmp"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/wire"
)

// advert lists the nodes that this one reaches directly, and so can relay to.
type advert struct {
	edition int
	record  wire.Writer
	madeAt  time.Duration
	stale   bool
}

// review brings every route up to date. It runs on each tick, and derives everything from the
// state of the trunks, so an event that only prompts it can never be lost.
func (m *Mesh) review() {
	now := m.now()
	if now-m.reviewedAt > suspectAfter {
		m.thawedAt = now // this process was frozen, so the silence was its own
	}
	m.reviewedAt, m.cut = now, 0
	for _, l := range m.links {
		if l.learned && now-l.reachedAt > forgetAfter {
			l.remove()
		} else if l.chooseTrunk(now); !l.sound {
			m.cut++
		}
	}
	if m.advert.stale && now-m.advert.madeAt >= 8*m.pace() {
		m.advertise(now)
	}
	for _, l := range m.links {
		l.speak(now)
		l.chooseRoute(now)
		l.dialIfDue(now)
	}
}

// pace spaces out the work that touches every link. When 48 nodes start together each sees hundreds
// of events, and doing it all for each one kept them too busy to hold their links up.
func (m *Mesh) pace() time.Duration { return time.Duration(len(m.links)) * time.Millisecond }

// review follows an event on this link. What it means for the others may wait for the tick.
func (l *link) review() {
	if now := l.mesh.now(); now-l.mesh.reviewedAt >= l.mesh.pace() {
		l.mesh.review()
	} else if !l.removed {
		l.chooseTrunk(now)
		l.speak(now)
		l.chooseRoute(now)
		l.dialIfDue(now)
	}
}

// speak sends the beats and adverts that are due.
func (l *link) speak(now time.Duration) {
	advert := &l.mesh.advert
	for _, c := range l.trunks {
		c.keepAlive(now)
		if c.toldAdvert != advert.edition && c.enqueue(advert.record, nil) {
			c.toldAdvert = advert.edition
		}
	}
}

func (m *Mesh) advertise(now time.Duration) {
	var names []string
	for _, l := range m.links {
		if l.direct {
			names = append(names, l.name)
		}
	}
	w := wire.Writer{kindAdvert}
	w.Count(len(names))
	for _, name := range names {
		w.Text(name)
	}
	m.advert = advert{edition: m.advert.edition + 1, record: w, madeAt: now}
}

func (l *link) chooseTrunk(now time.Duration) {
	for i := len(l.trunks) - 1; i >= 0; i-- {
		if c := l.trunks[i]; c.spent(now) {
			l.drop(c)
		}
	}
	if l.trunk = nil; len(l.trunks) > 0 {
		l.trunk = slices.MaxFunc(l.trunks, func(a, b *conn) int { return l.compare(a, b, now) })
		l.trunk.chosenAt = now
	}
	if direct := l.trunk != nil && (l.trunk.works(now) || l.trunk.worked && l.braidWorks(now)); direct != l.direct {
		l.direct, l.mesh.advert.stale = direct, true
		nudge(l.mesh.changed)
	}
	mended := l.directAt != 0 && !l.sound
	if l.sound = l.direct && (!l.trunk.slow() || l.braidWorks(now)); l.direct {
		l.directAt, l.peerBorn, l.trunk.worked = now, l.trunk.peerBorn, true
		l.roundTrip = time.Duration(l.trunk.roundTrip.Load())
	}
	if mended && l.sound {
		l.renewLanes(now)
	}
}

// compare ranks trunks. Among those that work both ends come to the same order, and so share one.
// If none works, one that did may only have stalled, which makes it a better bet than a new attempt.
func (l *link) compare(a, b *conn, now time.Duration) int {
	if aWorks, bWorks := a.works(now), b.works(now); !aWorks || !bWorks {
		return cmp.Or(
			prefer(aWorks, bWorks),
			cmp.Compare(a.peerBorn, b.peerBorn),
			prefer(a.worked, b.worked),
			cmp.Compare(a.lastSign(), b.lastSign()),
		)
	}
	weAreFirst := l.mesh.config.Self < l.name
	return cmp.Or(
		cmp.Compare(a.peerBorn, b.peerBorn),
		prefer(!a.slow(), !b.slow()),
		prefer(a.dialled == weAreFirst, b.dialled == weAreFirst),
		cmp.Compare(b.number, a.number),
	)
}

func prefer(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// chooseRoute takes a trunk that works, else a relay, else whichever might.
func (l *link) chooseRoute(now time.Duration) {
	route, via := l.trunk, l.chooseRelay()
	if via != nil || l.direct {
		l.lastVia = via
	}
	if via != nil || l.lastRelayMayRecover(now) {
		route = l.lastVia.trunk
	}
	if via != l.via {
		l.via = via
		nudge(l.mesh.changed)
	}
	l.setRoute(route, now)
	l.reachable.Store(l.direct || via != nil)
	if l.direct || via != nil {
		l.reachedAt = now
	}
}

// lastRelayMayRecover gives a relayed route the grace that a silent trunk gets, unless the node has restarted.
func (l *link) lastRelayMayRecover(now time.Duration) bool {
	restarted := l.trunk != nil && l.trunk.peerBorn > l.peerBorn
	return l.lastVia != nil && l.lastVia.trunk != nil && l.lastVia.trunk.worked && now-l.reachedAt < closeAfter && !restarted
}

// chooseRelay prefers the third site: when a link between sites fails, this site's other nodes
// are cut off too, though their adverts may not say so yet. Within a site it prefers that site,
// and then the nearest, because clients wait for what a site's nodes pass to each other.
// Map order spreads the load, and keeping the present relay keeps messages in order.
func (l *link) chooseRelay() *link {
	if l.direct {
		return nil
	}
	here, there := siteOf(l.mesh.config.Self), siteOf(l.name)
	able := func(r *link) bool { return r != nil && !r.removed && r.direct && r.trunk.reaches[l.name] }
	wellPlaced := func(r *link) bool {
		if here == there {
			return siteOf(r.name) == here
		}
		return siteOf(r.name) != here && siteOf(r.name) != there
	}
	var best *link
	distance := func(r *link) time.Duration { return cmp.Or(r.roundTrip, closeAfter) }
	nearer := func(r *link) bool { return here == there && distance(r) < distance(best)*4/5 }
	if able(l.via) {
		best = l.via
	}
	for _, r := range l.mesh.links {
		if best != nil && wellPlaced(best) {
			break
		}
		if able(r) && (best == nil || wellPlaced(r) || nearer(r)) {
			best = r
		}
	}
	return best
}
