// Package routes is a node's link policy. For each other node it decides which connection carries
// small messages, when to dial and to close one, and which third node relays while none works.
//
// It does no I/O, so the simulator runs it too. Package peer gives it sockets, a clock and a lock.
// Times are readings of one monotonic clock that is far above zero, so that zero can mean never.
package routes

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/node/liveness"
)

// Tick is how often Router.Review must be called. One timer for all lets heartbeats share a wake-up.
const Tick = 50 * time.Millisecond

// Router holds one node's links. It, its links and their connections are for one goroutine at a time.
type Router struct {
	self  string
	rand  *rand.Rand
	links []*Link

	unsound    int // how many links want a new connection
	reviewedAt time.Duration
	thawedAt   time.Duration

	advertised      []string // the nodes that this one reaches directly
	edition         int      // of that list
	advertisedAt    time.Duration
	advertisedStale bool
}

// New returns a router with no links. Every name has the form SITE/NODE.
func New(self string, source rand.Source) *Router { return &Router{self: self, rand: rand.New(source)} }

// Add makes a link to another node.
func (r *Router) Add(name string, transport Transport, now time.Duration) *Link {
	l := &Link{router: r, name: name, transport: transport, reachedAt: now}
	r.links = append(r.links, l)
	r.unsound++
	return l
}

// Remove forgets a link. The caller closes its connections.
func (r *Router) Remove(l *Link) {
	l.removed, r.advertisedStale = true, true
	r.links = slices.DeleteFunc(r.links, func(other *Link) bool { return other == l })
}

// ThawedAt is when this process last woke from a pause. The silence before that was its own.
func (r *Router) ThawedAt() time.Duration { return r.thawedAt }

// Review brings every route up to date. It derives everything from the state of
// the connections, so an event that only prompts it can never be lost.
func (r *Router) Review(now time.Duration) {
	if now-r.reviewedAt > liveness.SlowAfter {
		r.thawedAt = now
	}
	r.reviewedAt, r.unsound = now, 0
	for _, l := range r.links {
		l.chooseConn(now)
		if !l.sound {
			r.unsound++
		}
	}
	if r.advertisedStale && now-r.advertisedAt >= 8*r.pace() {
		r.advertise(now)
	}
	for _, l := range r.links {
		l.act(now)
	}
}

// pace spaces out the work that touches every link. When 48 nodes start together each sees hundreds
// of events, and doing it all for each one kept them too busy to hold their links up.
func (r *Router) pace() time.Duration { return time.Duration(len(r.links)) * time.Millisecond }

func (r *Router) advertise(now time.Duration) {
	r.advertised = nil
	for _, l := range r.links {
		if l.direct {
			r.advertised = append(r.advertised, l.name)
		}
		if l.lags() {
			r.advertised = append(r.advertised, laggingPrefix+l.name)
		}
	}
	r.edition++
	r.advertisedAt, r.advertisedStale = now, false
}

// SiteOf is the first part of a node's name.
func SiteOf(name string) string {
	site, _, _ := strings.Cut(name, "/")
	return site
}
