package peer

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/node/routes"
)

const (
	// A message may wait this long for a route, behind at most this many bytes.
	maxWait    = time.Second
	maxWaiting = 1 << 20
	// forgetAfter is how long a node that only dialled in is remembered once it is unreachable.
	forgetAfter = time.Minute
)

// link is this node's relation to one other.
type link struct {
	mesh    *Mesh
	name    string
	addr    string
	learned bool
	removed bool
	refusal error

	policy     *routes.Link
	reachable  atomic.Bool  // as policy last said
	listenedTo atomic.Int64 // when the process began that is reached directly, or zero
	bulk
	losses         losses
	redundantConns redundantConns
	repeater       repeater
	reassembler    reassembler

	mu             sync.Mutex // guards the rest
	route          *conn      // this link's control connection, a relay's, or nil
	ownControlConn *conn      // a copy of the control connection, for forward
	waiting        []waitingMessage
	waitingBytes   int
}

type waitingMessage struct {
	topic   Topic
	payload []byte
	since   time.Duration
}

func (m *Mesh) newLink(name string) *link {
	l := &link{mesh: m, name: name, repeater: repeater{lastID: rand.Uint64()}}
	l.policy = m.router.Add(name, l, m.now())
	m.links[name] = l
	m.byName.Store(name, l)
	return l
}

// admit returns the link to a node that has made itself heard, or nil if it is not welcome.
func (m *Mesh) admit(name string) *link {
	l := m.links[name]
	if l == nil && !m.closed && name != m.config.Self && validName(name) && m.config.Admit != nil && m.config.Admit(name) {
		l = m.newLink(name)
		l.learned = true
	}
	return l
}

// knows is admit for the origin of something relayed, and takes the lock itself.
func (m *Mesh) knows(name string) bool {
	if m.find(name) != nil {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.admit(name)
	if l != nil {
		l.review()
	}
	return l != nil
}

func (l *link) remove() {
	l.removed = true
	l.mesh.router.Remove(l.policy)
	delete(l.mesh.links, l.name)
	l.mesh.byName.Delete(l.name)
	l.sendBatch(l.mesh.now())
	for _, c := range slices.Concat(l.controlConns(), l.bulkConns, l.redundantConns.ours, l.redundantConns.theirs) {
		l.drop(c)
	}
}

// attach starts to use a connection. What waited for a route is in its first write.
func (l *link) attach(c *conn) {
	m := l.mesh
	switch {
	case c.purpose == forControl:
		l.policy.Attach(c.Conn, m.now())
	case c.purpose == forBulk:
		l.bulkConns = append(l.bulkConns, c)
		l.dispatch(m.now())
	case c.Dialled():
		l.redundantConns.ours = append(l.redundantConns.ours, c)
	default:
		l.redundantConns.theirs = append(l.redundantConns.theirs, c)
		l.heedLosses(c, m.now())
	}
	m.running.Go(func() { c.writeAll(m.hello(l.name, c.purpose, c.Number())) })
}

// drop stops using a connection, and closes it. The caller reviews the routes.
func (l *link) drop(c *conn) {
	l.policy.Detach(c.Conn)
	for _, conns := range []*[]*conn{&l.bulkConns, &l.redundantConns.ours, &l.redundantConns.theirs} {
		*conns = slices.DeleteFunc(*conns, func(other *conn) bool { return other == c })
	}
	c.recall()
	c.enqueue([]byte{kindGoodbye}, nil) // a proxy may pass this on, yet not the close
	c.finish()
}

func (l *link) send(topic Topic, payload []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.route != nil {
		l.sendOnRoute(topic, payload)
	} else if cost := len(payload) + 64; l.waitingBytes+cost <= maxWaiting {
		l.waiting = append(l.waiting, waitingMessage{topic, bytes.Clone(payload), l.mesh.now()})
		l.waitingBytes += cost
	}
}

func (l *link) sendOnRoute(topic Topic, payload []byte) {
	if l.route.link == l {
		l.route.sendMessage(kindMessage, "", topic, payload)
	} else {
		l.route.sendMessage(kindForward, l.name, topic, payload)
	}
}

// forward relays another node's message, but never through a second relay, so nothing can loop.
func (l *link) forward(from string, topic Topic, payload []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ownControlConn != nil {
		l.ownControlConn.sendMessage(kindForwarded, from, topic, payload)
	}
}

// setRoute also sends the waiting messages, or drops those that have waited too long.
func (l *link) setRoute(route *conn, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if route != nil && route != l.route {
		l.mesh.config.Rerouted(l.name)
		leavesRelay := l.route != nil && l.route.link != l && route.link == l && l.policy.Direct()
		if tell := l.mesh.config.Lengthened; tell != nil && leavesRelay && route.RoundTrip() >= routes.LaggingFrom {
			tell(l.name, route.RoundTrip())
		}
	}
	l.route, l.ownControlConn = route, l.controlConn()
	for len(l.waiting) > 0 && (route != nil || now-l.waiting[0].since > maxWait) {
		first := l.waiting[0]
		if route != nil {
			l.sendOnRoute(first.topic, first.payload)
		}
		l.waiting[0] = waitingMessage{}
		l.waiting, l.waitingBytes = l.waiting[1:], l.waitingBytes-len(first.payload)-64
	}
}
