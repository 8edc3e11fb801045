package precedence

import (
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	// boundEvery is about the longest that an edit waits for a bound, on steady links.
	boundEvery = 3 * time.Millisecond
	// tellEvery is the time between notices on a link whose bounds nobody wants.
	tellEvery = 200 * time.Millisecond
	// yieldBy is how far ahead a site that yields puts its stamps. Its last bound then lasts until a view has dropped it, if it fails.
	yieldBy = 2 * time.Second
	// maxTransit is the most that a stamp allows for the trip. Stamps never go back, so a wild estimate would slow edits for as long.
	maxTransit = time.Second
)

// Node gives its replicas their stamps, and sends all their bounds to another node in one notice, so that idle replicas need take no steps.
// It has no clock or socket, and is safe for concurrent use.
type Node struct {
	site    mesh.Site
	process uint64 // tells this run's instants from another's

	mu sync.Mutex
	// The clock by which this node's arrivals are stamped is so far ahead of its instants. It jumps to any later one
	// that it hears of. So when a shard's arbiter restarts or moves, the stamps for it go on from about where they were.
	ahead  time.Duration
	shards [mesh.Shards]*Shard
	links  []*link
	routes [mesh.Sites][mesh.Shards]*link
	tellAt mesh.Instant
	// yields is the sites whose entries would be shown here about as soon without bounds.
	yields     mesh.SiteSet
	roundTrips [mesh.Sites]time.Duration // zero until measured
}

// NewNode is called at the start of a process, which it names by a random number other than zero.
func NewNode(site mesh.Site, process uint64, now mesh.Instant) *Node {
	return &Node{site: site, process: process, ahead: -now.Sub(0)}
}

// Envelope is a notice for another node's Hear. It may be lost, repeated or overtaken.
type Envelope struct {
	Site mesh.Site
	Node string
	Data []byte
}

// Hosts names the node that hosts a shard at another site, or none.
type Hosts func(mesh.Site, mesh.Shard) string

// Due returns the notices to send now, and how soon to call again.
func (n *Node) Due(now mesh.Instant, hosts Hosts) (due []Envelope, wait time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	tellsAll := now >= n.tellAt
	if tellsAll {
		n.tellAt = now.Add(tellEvery)
		n.route(hosts)
	}
	wait = n.tellAt.Sub(now)
	for _, l := range n.links {
		untilBound := n.untilBoundIsDue(l, now)
		if tellsAll && l.shards != 0 || untilBound <= 0 {
			due = append(due, Envelope{l.site, l.node, n.noticeFor(l, now).encode()})
			untilBound = n.untilBoundIsDue(l, now)
		}
		wait = min(wait, untilBound)
	}
	return due, wait
}

func (n *Node) route(hosts Hosts) {
	for _, l := range n.links {
		l.shards = 0
	}
	for site := range n.others().All() {
		for _, s := range n.shards {
			if s == nil {
				continue
			}
			if host := hosts(site, s.id); host != "" {
				l := n.linkTo(site, host)
				n.routes[site][s.id], l.shards = l, l.shards.with(s.id)
			}
		}
	}
}

func (n *Node) linkTo(site mesh.Site, node string) *link {
	i := slices.IndexFunc(n.links, func(l *link) bool { return l.node == node })
	if i < 0 {
		i, n.links = len(n.links), append(n.links, &link{site: site, node: node})
	}
	return n.links[i]
}

// untilBoundIsDue counts the bounds that have gone with updates, so a busy shard needs few notices.
func (n *Node) untilBoundIsDue(l *link, now mesh.Instant) time.Duration {
	wait, arrival := tellEvery, l.arrival(now)
	for s := range n.each(l.shards & l.last.wanted) {
		if s.position.Writes {
			wait = min(wait, boundEvery+(time.Duration(s.floor[l.site])-time.Duration(arrival))*stampUnit)
		}
	}
	return wait
}

func (n *Node) noticeFor(l *link, now mesh.Instant) *notice {
	third := mesh.Third(n.site, l.site)
	m := &notice{
		from: n.process, sentAt: now, ahead: n.ahead, to: l.last.from, transit: l.transit(),
		toThird: n.roundTrips[third], yield: n.yields.Has(l.site), bound: l.arrival(now),
	}
	var inStep shardSet
	for s := range n.each(l.shards) {
		if s.position.InUse && n.yields == 0 {
			m.wanted = m.wanted.with(s.id)
		}
		if !s.position.Writes {
			continue
		}
		s.promise(l.site, m.bound)
		if s.position.InStep.Has(l.site) {
			inStep = inStep.with(s.id)
		} else {
			m.groups = append(m.groups, n.groupOf(shardSet(0).with(s.id), n.site))
		}
	}
	m.groups = append(m.groups, n.groupOf(inStep, n.site))
	return m
}

// Hear takes in a notice, and returns the shards whose replicas now need a cycle. It ignores one that it cannot read.
func (n *Node) Hear(now mesh.Instant, from Envelope) (woken []mesh.Shard) {
	r := wire.NewReader(from.Data)
	m := readNotice(r)
	if r.End() != nil || !n.others().Has(from.Site) {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.measure(n.linkTo(from.Site, from.Node), &m, now)
	for _, g := range m.groups {
		if g != n.groupOf(g.shards, from.Site) {
			continue
		}
		for s := range n.each(g.shards) {
			s.hear(from.Site, Bound{s.position.end(from.Site), m.bound})
			if s.needIsMet() {
				s.position.Needs, woken = Stamps{}, append(woken, s.id)
			}
		}
	}
	return woken
}

// measure learns the clocks and the links from a notice, and so which sites should yield here.
//
// Without bounds, an entry is shown when the third site's vote comes, or its own site's word of the commit. If the third site lies between,
// its vote comes with the entry. The entry's site then loses nothing by stamps that are far ahead, and neither site need send many bounds.
func (n *Node) measure(l *link, m *notice, now mesh.Instant) {
	l.hear(m, now)
	n.ahead = max(n.ahead, m.sentAt.Add(m.ahead).Sub(now))
	if m.to != n.process {
		return
	}
	l.lead, l.measured = min(m.transit+m.ahead, n.ahead+maxTransit), true
	n.roundTrips[l.site] = max(m.transit+l.transit(), 1)

	third := mesh.Third(n.site, l.site)
	if n.roundTrips[third] == 0 || m.toThird == 0 {
		return
	}
	n.yields = 0
	for site := range n.others().All() {
		direct := n.roundTrips[site]
		detour := (m.toThird + n.roundTrips[mesh.Third(n.site, site)] - direct) / 2
		if min(detour, direct) <= boundEvery {
			n.yields = n.yields.With(site)
		}
	}
}

func (n *Node) others() mesh.SiteSet { return mesh.Everyone.Without(n.site) }
