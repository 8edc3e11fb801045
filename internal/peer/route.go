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
}

// review brings every route up to date. It runs on each tick and after each event,
// and derives everything from the state of the trunks.
func (m *Mesh) review() {
	now := m.now()
	if now-m.reviewedAt > suspectAfter {
		m.thawedAt = now // this process was frozen, so the silence was its own
	}
	m.reviewedAt = now
	changed := false
	for _, l := range m.links {
		if l.learned && now-l.reachedAt > forgetAfter {
			l.remove()
			continue
		}
		wasDirect := l.direct
		l.chooseTrunk(now)
		changed = changed || l.direct != wasDirect
	}
	if changed {
		m.advertise()
		nudge(m.changed)
	}
	for _, l := range m.links {
		for _, c := range l.trunks {
			c.keepAlive(now)
			if c.toldAdvert != m.advert.edition && c.enqueue(m.advert.record, nil) {
				c.toldAdvert = m.advert.edition
			}
		}
	}
	for _, l := range m.links {
		l.chooseRoute(now)
		l.dialIfDue(now)
	}
}

func (m *Mesh) advertise() {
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
	m.advert = advert{m.advert.edition + 1, w}
}

func (l *link) chooseTrunk(now time.Duration) {
	for i := len(l.trunks) - 1; i >= 0; i-- {
		if c := l.trunks[i]; c.spent(now) {
			l.drop(c)
		}
	}
	l.trunk, l.direct = nil, false
	if len(l.trunks) == 0 {
		return
	}
	l.trunk = slices.MaxFunc(l.trunks, func(a, b *conn) int { return l.compare(a, b, now) })
	l.trunk.chosenAt = now
	if l.direct = l.trunk.works(now); l.direct {
		l.directAt = now
	}
}

// compare ranks trunks. Among those that work both ends come to the same order, and so share one.
// If none works, the best bet is the one with the latest sign of life.
func (l *link) compare(a, b *conn, now time.Duration) int {
	if aWorks, bWorks := a.works(now), b.works(now); !aWorks || !bWorks {
		return cmp.Or(prefer(aWorks, bWorks), prefer(a.hearing(now), b.hearing(now)), cmp.Compare(a.lastSign(), b.lastSign()))
	}
	weAreFirst := l.mesh.config.Self < l.name
	return cmp.Or(
		cmp.Compare(a.peerBorn, b.peerBorn),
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

// chooseRoute takes a trunk that works, else a relay, else a trunk that might.
func (l *link) chooseRoute(now time.Duration) {
	route, via := l.trunk, l.chooseRelay()
	if via != nil {
		route = via.trunk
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

// chooseRelay prefers the third site: when a link between sites fails, this site's other nodes
// are cut off too, though their adverts may not say so yet. Within a site it prefers that site.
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
	if able(l.via) {
		best = l.via
	}
	for _, r := range l.mesh.links {
		if best != nil && wellPlaced(best) {
			break
		}
		if able(r) && (best == nil || wellPlaced(r)) {
			best = r
		}
	}
	return best
}
