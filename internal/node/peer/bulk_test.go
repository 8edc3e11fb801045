package peer

import (
	"bytes"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/node/routes"
)

// Only an answer can tell a wide line from a narrow one. So all of a first message leaves within one round trip, on the longest link.
func TestLargeMessageIsSpreadOverBulkConnections(t *testing.T) {
	t.Parallel()
	const roundTrip = 240 * time.Millisecond
	w := newNetwork(t, roundTrip/2, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	w.settle(t)
	b.Warm(a.name, 1)
	eventually(t, "the receiver's bulk connections reach the sender", func() bool { _, bulkConns := a.count(b); return bulkConns == maxBulkConns })
	eventually(t, "the sender has timed the link", func() bool { return a.status(b).RoundTrip >= roundTrip })
	payload := noise(7<<20 + 1)
	a.mu.Lock() // The real answers wait meanwhile, so a busy machine cannot pass for a narrow line.
	l, sentAt := a.links[b.name], a.now()
	a.queueLarge(b.name, 1, Copy{}, payload, sentAt)
	var firstFlight []*conn
	for _, c := range l.bulkConns {
		if len(c.chunks) == 0 {
			t.Error("a bulk connection has no part in the first flight")
		}
		firstFlight = append(firstFlight, slices.Repeat([]*conn{c}, len(c.chunks))...)
	}
	for _, c := range firstFlight {
		c.chunkTaken(sentAt + roundTrip)
	}
	if l.queue.bytes > 0 {
		t.Errorf("%d bytes wait for a second round trip", l.queue.bytes)
	}
	for _, c := range l.bulkConns {
		// A window begins at firstWindow and grows by what has been taken.
		if given := c.window - firstWindow + c.inFlight; given < len(payload)/maxBulkConns/2 {
			t.Errorf("a bulk connection was given only %d bytes", given)
		}
	}
	if l.controlConn().inFlight > 0 || l.dialling > 0 {
		t.Errorf("the control connection carries %d bytes, and %d more bulk connections are being dialled", l.controlConn().inFlight, l.dialling)
	}
	a.mu.Unlock()
	b.expect(t, a, 1, payload)

	eventually(t, "the sender hears that all was taken", func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		return l.queue.bytes+l.inFlight() == 0
	})
	a.mu.Lock()
	l.maintainBulkConns(a.now() + 2*bulkIdleTime)
	a.mu.Unlock()
	eventually(t, "idle bulk connections close", func() bool { _, bulkConns := b.count(a); return bulkConns == 0 })
}

func TestTheControlConnectionCarriesChunksAsALastResort(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	w.settle(t)
	w.between(a, b, func(p *proxy) { p.refusing.Store(true) })
	exchange(t, a, b)
}

func TestLargeMessageSurvivesACutInItsMiddle(t *testing.T) {
	t.Parallel()
	for name, cut := range cuts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 10*time.Millisecond, "a/1", "b/1", "c/1")
			a, b := w.nodes[0], w.nodes[1]
			w.settle(t)
			w.between(a, b, func(p *proxy) { p.bytesPerSecond.Store(60_000) })
			payload := noise(4 << 20)
			a.SendBulk(b.name, 1, payload)
			eventually(t, "it has begun to arrive", func() bool { return b.assembling() > 0 || len(b.inbox) > 0 })
			cut(w, a, b, true)
			b.expect(t, a, 1, payload)
		})
	}
}

// Short cuts in quick succession each leave a set of suspect bulk connections behind, which take seconds to close.
func TestSuspectBulkConnectionsMakeWayForNewOnes(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, time.Millisecond, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	w.settle(t)
	holds := func(is func(*link) bool) bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		return is(a.links[b.name])
	}
	eventually(t, "the link has all the bulk connections that it may, and all are suspect", func() bool {
		return holds(func(l *link) bool {
			for _, c := range l.bulkConns {
				if c.Greeted() {
					c.Heard(-suspectAfter)
					c.recall()
				}
			}
			if l.dialling+l.openCount() > 0 {
				return false
			}
			l.openBulkConns(min(maxBulkConns, maxBulkWithSuspects-len(l.bulkConns)), l.mesh.now())
			return len(l.bulkConns) == maxBulkWithSuspects
		})
	})
	payload := noise(1 << 20)
	a.SendBulk(b.name, 1, payload)
	if holds(func(l *link) bool { return l.dialling+l.openCount() == 0 }) {
		t.Error("a large message waits, and no bulk connection is being opened for it")
	}
	b.expect(t, a, 1, payload)
}

func (n *node) assembling() int {
	n.assembly.mu.Lock()
	defer n.assembly.mu.Unlock()
	return n.assembly.bytes
}

func TestAssemblyDeliversOnceAndForgetsDeadSenders(t *testing.T) {
	var a assembly
	payload := noise(chunkSize + 1)
	p := largeMessage{id: 1, size: len(payload)}
	first, second := chunk{largeMessage: p, data: payload[:chunkSize]}, chunk{largeMessage: p, index: 1, data: payload[chunkSize:]}
	for i, k := range []chunk{second, second, first, first, second} {
		if got := a.add(k, 0); (i == 2) != (got != nil) || i == 2 && !bytes.Equal(got, payload) {
			t.Fatalf("chunk %d gave %d bytes, or the wrong ones", i, len(got))
		}
	}
	first.id++
	a.add(first, time.Second)
	if a.expire(keepLargeMessage); a.bytes != len(payload) {
		t.Errorf("%d bytes are held for the unfinished large message", a.bytes)
	}
	if a.expire(2 * keepLargeMessage); a.bytes != 0 || len(a.largeMessages) != 0 {
		t.Errorf("%d bytes of %d large messages are held for ever", a.bytes, len(a.largeMessages))
	}
}

func TestChunksForADeadNodeAreDropped(t *testing.T) {
	a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}})
	a.SendBulk("b/1", 1, noise(1<<20))
	a.mu.Lock()
	defer a.mu.Unlock()
	l := a.links["b/1"]
	if l.maintainBulk(a.now()); l.queue.bytes != 1<<20 {
		t.Errorf("%d bytes wait for a route", l.queue.bytes)
	}
	if l.maintainBulk(a.now() + 2*abandonAfter); l.queue.bytes != 0 {
		t.Errorf("%d bytes wait for ever", l.queue.bytes)
	}
}

var stormFor = flag.Duration("storm", 4*time.Second, "how long TestStorm cuts and heals links")

// Whatever is cut, a message arrives unaltered, at most once, and from its sender. Afterwards all is well.
func TestStorm(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 5*time.Millisecond, "a/1", "b/1", "c/1")
	w.settle(t)
	kinds, source := slices.Sorted(maps.Keys(cuts)), noise(1<<20)
	type sent struct {
		from, to *node
		payload  []byte
	}
	var unseen []*sent // by topic
	collect := func() {
		for _, n := range w.nodes {
			for len(n.inbox) > 0 {
				m := <-n.inbox
				s := unseen[m.topic]
				if unseen[m.topic] = nil; s == nil || s.from.name != m.from || s.to != n || !bytes.Equal(s.payload, m.payload) {
					t.Fatalf("message %d came twice, altered, or between the wrong nodes", m.topic)
				}
			}
		}
	}
	for end := time.Now().Add(*stormFor); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		pick := rand.Perm(3)
		a, b := w.nodes[pick[0]], w.nodes[pick[1]]
		if rand.IntN(40) == 0 {
			cuts[kinds[rand.IntN(len(kinds))]](w, a, b, rand.IntN(3) == 0)
		}
		payload := source[len(unseen)%1000:][:rand.IntN(1<<rand.IntN(20))]
		a.SendBulk(b.name, Topic(len(unseen)), payload)
		unseen = append(unseen, &sent{a, b, payload})
		collect()
	}
	w.eachPair(func(a, b *node) {
		cuts["refused"](w, a, b, false)
		cuts["swallowed"](w, a, b, false)
	})
	w.eachPair(func(a, b *node) {
		for _, size := range []int{10, 1 << 20} {
			// The first tries may go into a connection that the storm broke and nobody has noticed.
			first, triedAt := len(unseen), time.Time{}
			eventually(t, a.name+" gets through to "+b.name, func() bool {
				if time.Since(triedAt) > time.Second {
					a.Send(b.name, Topic(len(unseen)), source[:size])
					unseen, triedAt = append(unseen, &sent{a, b, source[:size]}), time.Now()
				}
				collect()
				return slices.Contains(unseen[first:], nil)
			})
		}
	})
	w.settle(t)
}

func TestALateConnectionIsRecalledLaterOnAFullLink(t *testing.T) {
	const late = 2 * time.Second
	for name, k := range map[string]struct {
		waited, linkWaited time.Duration
		moving, idle       int
		recalled           bool
	}{
		"it has a small share of a full link": {late, 0, 3, 1, false},
		"it gets nowhere on a full link":      {closeAfter + time.Second, 0, 3, 1, true},
		"others are free to take its chunks":  {late, 0, 1, 3, true},
		"the others have taken nothing":       {late, late, 3, 0, true},
		"it is alone":                         {late, 0, 0, 0, true},
	} {
		a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}})
		a.mu.Lock()
		l, now := a.links["b/1"], a.now()
		add := func(inFlight int, movedAt time.Duration) *conn {
			c := &conn{link: l, flight: flight{inFlight: inFlight, movedAt: movedAt}}
			c.Conn = routes.NewConn(c, true, 0, now)
			c.Greet(1, now)
			l.bulkConns = append(l.bulkConns, c)
			return c
		}
		c := add(chunkSize, now-k.waited)
		for range k.moving {
			add(chunkSize, now)
		}
		for range k.idle {
			add(0, now)
		}
		l.takenAt = now - k.linkWaited
		l.maintainBulkConns(now)
		if c.stalled != k.recalled {
			t.Errorf("%s: recalled is %v", name, c.stalled)
		}
		if small := l.newWindow() < firstWindow; small != k.recalled {
			t.Errorf("%s: a new connection's window is %d", name, l.newWindow())
		}
		l.bulkConns = nil
		a.mu.Unlock()
	}
}

func TestALargeMessageCountsAsUndeliveredUntilItIsTaken(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	w.settle(t)
	age := func() time.Duration {
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.undelivered(a.now())[b.name]
	}
	w.between(a, b, func(p *proxy) { p.bytesPerSecond.Store(20_000) })
	payload := noise(4 << 20)
	a.SendBulk(b.name, 1, payload)
	eventually(t, "it grows old on a slow link", func() bool { return age() > 200*time.Millisecond })
	w.between(a, b, func(p *proxy) { p.bytesPerSecond.Store(0); p.dropAll() })
	b.expect(t, a, 1, payload)
	eventually(t, "nothing is on its way", func() bool { return age() == 0 })
}

// At 2 MB/s each of two donors' bulk connections gets about 30 KB a second.
func TestChunksThatAreStillArrivingOnAVeryNarrowLinkAreNotRecalled(t *testing.T) {
	w := newNetwork(t, 0, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	w.settle(t)
	w.between(a, b, func(p *proxy) { p.bytesPerSecond.Store(20_000) })
	defer w.between(a, b, func(p *proxy) { p.bytesPerSecond.Store(0) })
	a.SendBulk(b.name, 1, noise(4<<20))
	time.Sleep(2 * time.Second)
	a.mu.Lock()
	defer a.mu.Unlock()
	if slices.ContainsFunc(a.links[b.name].bulkConns, func(c *conn) bool { return c.stalled }) {
		t.Error("chunks were recalled from a connection that never stopped sending")
	}
}
