package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/routes"
)

const (
	// localDelay is one way within a site.
	localDelay = 200 * time.Microsecond
	// A connection repeats what a cut has swallowed after firstRetransmit, and then waits twice as long each time.
	firstRetransmit = 200 * time.Millisecond
)

// links gives a node's link policy connections that behave as TCP's do. They keep their order and
// lose nothing, but stall while the path is cut, and stay stalled until the next retransmission.
type links struct {
	node   *node
	router *routes.Router
	all    []*link
}

// link is a routes.Transport.
type link struct {
	node    *node
	to      *machine
	policy  *routes.Link
	route   *routes.Conn
	reached bool
}

// socket is one end of a connection, and a routes.Socket.
type socket struct {
	link   *link
	conn   *routes.Conn
	far    *socket
	spoke  bool
	closed bool

	stalled   []func() // sent, and waiting for a retransmission
	arrivesAt time.Duration
}

func newLinks(n *node) *links {
	ls := &links{node: n, router: routes.New(n.machine.String(), rand.NewPCG(n.w.rand.Uint64(), 0))}
	for _, m := range n.groups.machines {
		if m != n.machine {
			l := &link{node: n, to: m}
			l.policy = ls.router.Add(m.String(), l, l.now())
			ls.all = append(ls.all, l)
		}
	}
	n.every(routes.Tick, func() { ls.router.Review(time.Duration(n.Now())) })
	return ls
}

func (ls *links) to(id string) *link {
	to := ls.node.groups.named(id)
	return ls.all[slices.IndexFunc(ls.all, func(l *link) bool { return l.to == to })]
}

// send drops a message that has no route. A relay passes it on directly or not at all.
func (ls *links) send(id string, arrive func(*node)) {
	if id == "" {
		return
	}
	l := ls.to(id)
	if l.route == nil {
		return
	}
	first := l.route.Socket().(*socket)
	first.write(func() {
		at := first.far.link.node
		if first.link == l {
			arrive(at)
		} else if onward := at.links.to(id).policy.Best(); onward != nil {
			ls.node.groups.Relayed++
			second := onward.Socket().(*socket)
			second.write(func() { arrive(second.far.link.node) })
		}
	})
}

// reset is the operating system closing the connections of a process that has ended.
func (ls *links) reset() {
	for _, l := range ls.all {
		for _, c := range l.policy.Conns() {
			c.Socket().Drop()
		}
	}
}

func (l *link) now() time.Duration { return time.Duration(l.node.Now()) }

func (l *link) reachedWithin(d time.Duration) bool {
	return l.reached && l.now()-l.policy.ReachedAt() < d
}

func (l *link) CanDial() bool                { return true }
func (l *link) Redundant(time.Duration) bool { return false }
func (l *link) Mended(time.Duration)         {}

func (l *link) Route(route *routes.Conn, _ time.Duration) {
	l.route, l.reached = route, l.reached || l.policy.Reachable()
}

// Changed does what a real node does on a change of route, a moment later.
func (l *link) Changed() {
	n := l.node
	n.after(0, func() {
		peer := n.directory.Admit(l.to.String())
		suspect := n.directory.SetDirect(peer, l.policy.Direct())
		if suspect && l.to.node == nil && n.groups.passes(n.machine, l.to) {
			l.reportExit(peer)
		}
		if l.policy.Reachable() {
			n.directory.Reconnected(peer)
		}
	})
}

func (l *link) reportExit(ended *directory.Peer) {
	run, _ := ended.LastAnswer()
	report := ended.NoteEnded(run)
	for _, peer := range l.node.directory.Peers() {
		l.node.send(peer.ID, func(at *node, reporter *directory.Peer) {
			exit := at.directory.HearExitReport(reporter, report)
			for shard := range exit.Shards.Each() {
				if m := at.replicas.Current(shard); m != nil {
					m.Do(func(r *replica.Replica) { r.ProcessEnded(exit.Peer.Site) })
				}
			}
		})
	}
}

// Dial connects after one round trip, and the hellos take another.
func (l *link) Dial(number uint64, limit time.Duration) {
	n, g := l.node, l.node.groups
	roundTrip := g.delay(n.machine, l.to) + g.delay(l.to, n.machine)
	other := l.to.node
	if other == nil || !g.passes(n.machine, l.to) || !g.passes(l.to, n.machine) || roundTrip >= limit {
		return
	}
	n.after(roundTrip, func() {
		near, far := &socket{link: l}, &socket{link: other.links.to(n.machine.String())}
		near.far, far.far = far, near
		near.conn = routes.NewConn(near, true, number, l.now())
		near.transmit(func() {
			far.conn = routes.NewConn(far, false, number, far.link.now())
			far.conn.Greet(int64(n.started), far.link.now())
			far.write(func() {
				near.conn.Greet(int64(other.started), l.now())
				l.policy.Review(l.now())
			})
			far.link.policy.Attach(far.conn, far.link.now())
		})
		l.policy.Attach(near.conn, l.now())
		n.after(limit-roundTrip, func() {
			if !near.conn.Greeted() {
				near.Drop()
				near.end()
			}
		})
	})
}

func (s *socket) SendHeartbeat(h routes.Heartbeat) bool {
	s.write(func() { s.far.link.policy.Heartbeat(s.far.conn, h, s.far.link.now()) })
	return true
}

func (s *socket) SendAdvertisement(names []string) bool {
	s.write(func() { s.far.link.policy.Advertisement(s.far.conn, names, s.far.link.now()) })
	return true
}

func (s *socket) Spoke() (spoke bool) {
	spoke, s.spoke = s.spoke, false
	return spoke
}

func (s *socket) Drop() {
	s.write(s.far.end)
	s.closed = true
}

// end follows the loss of the connection.
func (s *socket) end() {
	s.closed = true
	s.link.policy.Detach(s.conn)
	s.link.policy.Review(s.link.now())
}

// write has read called in the process at the other end.
func (s *socket) write(read func()) {
	if s.closed {
		return
	}
	s.spoke = true
	s.transmit(func() {
		if !s.far.closed {
			s.far.conn.Heard(s.far.link.now())
			read()
		}
	})
}

func (s *socket) transmit(arrive func()) {
	s.stalled = append(s.stalled, arrive)
	if len(s.stalled) == 1 {
		s.flush(firstRetransmit)
	}
}

func (s *socket) flush(retryAfter time.Duration) {
	g, from, to := s.link.node.groups, s.link.node.machine, s.link.to
	if !g.passes(from, to) {
		g.after(retryAfter, func() { s.flush(2 * retryAfter) })
		return
	}
	receiver := s.far.link.node
	for _, arrive := range s.stalled {
		s.arrivesAt = max(s.arrivesAt+1, g.now+g.delay(from, to))
		g.after(s.arrivesAt-g.now, func() { receiver.handle(arrive) })
	}
	s.stalled = nil
}
