package peer

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestMessagesArriveInOrder(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 5*time.Millisecond, "a/1", "b/1")
	w.settle(t)
	a, b := w.nodes[0], w.nodes[1]
	sizes := []int{0, 1, maxContent - 4, maxContent, maxContent + 1, maxSmall}
	for _, size := range sizes {
		a.Send(b.name, Topic(size), noise(size))
	}
	var reused [8]byte
	for i := range uint64(20_000) {
		a.Send(b.name, 1<<32-1, binary.BigEndian.AppendUint64(reused[:0], i))
	}
	for _, size := range sizes {
		b.expect(t, a, Topic(size), noise(size))
	}
	for i := range uint64(20_000) {
		b.expect(t, a, 1<<32-1, binary.BigEndian.AppendUint64(nil, i))
	}
	if _, bulkConns := a.count(b); bulkConns > 0 {
		t.Errorf("small messages opened %d bulk connections", bulkConns)
	}
}

func TestFirstMessageDoesNotWaitForTheAnswer(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, Config{Self: "a/1"}), startNode(t, Config{Self: "b/1", Peers: map[string]string{"a/1": ""}})
	p := newProxy(t, b.addr())
	p.swallowDown.Store(true)
	a.Add(b.name, p.listener.Addr().String())
	a.Send(b.name, 1, []byte("early"))
	b.expect(t, a, 1, []byte("early"))
	if a.Reachable(b.name) || b.Reachable(a.name) {
		t.Error("a link that works one way is called reachable")
	}
}

// cuts are the ways in which a link between a and b can fail.
var cuts = map[string]func(w *network, a, b *node, on bool){
	"refused": func(w *network, a, b *node, on bool) {
		w.between(a, b, func(p *proxy) {
			if p.refusing.Store(on); on {
				p.dropAll()
			}
		})
	},
	"swallowed": func(w *network, a, b *node, on bool) { w.between(a, b, func(p *proxy) { p.swallow(on) }) },
	"swallowed from a": func(w *network, a, b *node, on bool) {
		w.dialledBy(a, b).swallowUp.Store(on)
		w.dialledBy(b, a).swallowDown.Store(on)
	},
	"swallowed from b": func(w *network, a, b *node, on bool) {
		w.dialledBy(a, b).swallowDown.Store(on)
		w.dialledBy(b, a).swallowUp.Store(on)
	},
	"answers swallowed": func(w *network, a, b *node, on bool) {
		w.between(a, b, func(p *proxy) { p.swallowDown.Store(on) })
	},
}

func TestCutLinkIsRelayedAndHeals(t *testing.T) {
	t.Parallel()
	for name, cut := range cuts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 10*time.Millisecond, "a/1", "b/1", "c/1")
			a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
			w.settle(t)
			exchange(t, a, b) // leaves bulk connections, which the cut then kills
			cut(w, a, b, true)
			eventually(t, "both ends relay", func() bool { return a.status(b).Via == c.name && b.status(a).Via == c.name })
			exchange(t, a, b)
			cut(w, a, c, true)
			eventually(t, "a is alone", func() bool {
				return !a.Reachable(b.name) && !a.Reachable(c.name) && !b.Reachable(a.name) && !c.Reachable(a.name)
			})
			cut(w, a, b, false)
			eventually(t, "the link is direct again", func() bool { return a.direct(b) && b.direct(a) })
			exchange(t, a, b)
		})
	}
}

func TestOneSideThatCanDialIsEnough(t *testing.T) {
	t.Parallel()
	for i := range 4 {
		first, refusing := i%2, i/2 == 0
		t.Run(fmt.Sprintf("node %d refusing %v", first, refusing), func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 10*time.Millisecond, "a/1", "b/1")
			a, b := w.nodes[first], w.nodes[1-first]
			w.settle(t)
			p := w.dialledBy(a, b)
			p.swallow(!refusing)
			if p.refusing.Store(refusing); refusing {
				p.dropAll()
			}
			eventually(t, "they share a control connection that b dialled", func() bool {
				a.mu.Lock()
				l := a.links[b.name]
				theirs := l.policy.Direct() && !l.controlConn().Dialled()
				a.mu.Unlock()
				return theirs && b.direct(a)
			})
			exchange(t, a, b)
			if _, bulkConns := a.count(b); bulkConns == 0 {
				t.Error("the large messages took the control connection")
			}
		})
	}
}

func TestRelayIsAtTheThirdSite(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0, "a/1", "b/1", "c/1", "a/2", "a/3", "b/2", "b/3")
	a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
	w.settle(t)
	cuts["refused"](w, a, b, true)
	eventually(t, "the third site relays", func() bool { return a.status(b).Via == c.name })
	c.Close()
	eventually(t, "another node relays", func() bool {
		there, back := a.status(b).Via, b.status(a).Via
		return there != "" && there != c.name && back != "" && back != c.name
	})
	exchange(t, a, b)
}

func TestSlowLinkKeepsItsControlConnection(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	w.settle(t)
	// The jump in delay is a silence longer than suspectAfter, and the message then takes over 2 s.
	w.between(a, b, func(p *proxy) {
		p.delay.Store(int64(1200 * time.Millisecond))
		p.bytesPerSecond.Store(100_000)
	})
	a.Send(b.name, 1, noise(maxSmall))
	b.expect(t, a, 1, noise(maxSmall))
}

func TestVerySlowLinkComesUp(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1100*time.Millisecond, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	eventually(t, "the round trip is measured", func() bool { return a.status(b).RoundTrip >= 2200*time.Millisecond })
}

func TestQueuesAreBounded(t *testing.T) {
	t.Parallel()
	blocked := make(chan struct{})
	b := startNode(t, Config{Self: "b/1", Peers: map[string]string{"a/1": ""}, Receive: func(string, Topic, []byte) { <-blocked }})
	defer close(blocked)
	a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": b.addr(), "c/1": ""}})
	eventually(t, "a reaches b", func() bool { return a.Reachable(b.name) })
	for range 1000 {
		a.Send("b/1", 1, make([]byte, 100<<10))
		a.Send("c/1", 1, make([]byte, 100<<10))
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, c := range a.links["b/1"].controlConns() {
		c.mu.Lock()
		if len(c.queue) > maxQueued+100 {
			t.Errorf("%d bytes wait for a node that does not read", len(c.queue))
		}
		c.mu.Unlock()
	}
	if waiting := a.links["c/1"].waitingBytes; waiting > maxWaiting {
		t.Errorf("%d bytes wait for a node that is down", waiting)
	}
}

func TestNodeThatDialsInIsLearned(t *testing.T) {
	t.Parallel()
	changes := make(chan Status, 100)
	a := startNode(t, Config{Self: "a/1", Admit: func(name string) bool { return name == "b/2" }, Changed: func(s Status) { changes <- s }})
	b := startNode(t, Config{Self: "b/2", Peers: map[string]string{a.name: a.addr()}})
	if s := <-changes; s.Name != b.name || !s.Reachable {
		t.Fatalf("the first change is %+v", s)
	}
	exchange(t, a, b)
	b.Close()
	if s := <-changes; s.Reachable || len(b.Peers()) > 0 {
		t.Fatalf("after b closed, a sees %+v, and b has %v", s, b.Peers())
	}
}

func TestLaterProcessOfOneNameGetsTheMessages(t *testing.T) {
	t.Parallel()
	a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}})
	old := startNode(t, Config{Self: "b/1", Peers: map[string]string{a.name: a.addr()}})
	eventually(t, "the old process is linked", func() bool { return a.Reachable(old.name) })
	young := startNode(t, Config{Self: "b/1", Peers: map[string]string{a.name: a.addr()}})
	eventually(t, "the young process hears from a", func() bool {
		a.Send("b/1", 1, nil)
		return len(young.inbox) > 0
	})
}

func TestLaterProcessOfOneNameGetsTheLargeMessages(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0, "a/1", "b/1")
	a, old := w.nodes[0], w.nodes[1]
	w.settle(t)
	exchange(t, a, old)
	young := startNode(t, Config{Self: old.name, Peers: map[string]string{a.name: a.addr()}})
	a.Add(young.name, young.addr())
	eventually(t, "a prefers the young process", func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.links[young.name].policy.PeerStarted() == young.started.UnixNano()
	})
	large := noise(2 << 20)
	a.SendBulk(young.name, 1, large)
	young.expect(t, a, 1, large)
}

func TestCloseSendsWhatIsQueued(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	w.settle(t)
	a.Send(b.name, 1, []byte("last words"))
	a.Close()
	b.expect(t, a, 1, []byte("last words"))
}

// A frozen machine once made a node close its only control connection, as a spare that nobody had chosen lately.
func TestFreezeClosesNothing(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	w.settle(t)
	a.mu.Lock()
	b.mu.Lock()
	controlConn := a.links[b.name].controlConn()
	time.Sleep(closeAfter + tick) // the freeze itself
	a.review()
	b.review()
	if !slices.Contains(a.links[b.name].controlConns(), controlConn) || len(b.links[a.name].controlConns()) == 0 {
		t.Error("the control connection was closed")
	}
	a.mu.Unlock()
	b.mu.Unlock()
	exchange(t, a, b)
}

// A route that has only stalled delivers in the end. A message sent into a fresh attempt may not.
func TestSuspectRouteIsKeptUntilAnotherWorks(t *testing.T) {
	t.Parallel()
	for name, stalls := range map[string][2]int{"the control connection": {0, 1}, "the relay's near leg": {0, 2}, "the relay's far leg": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relayed := stalls != [2]int{0, 1}
			names := []string{"a/1", "b/1"}
			if relayed {
				names = append(names, "c/1")
			}
			w := newNetwork(t, 0, names...)
			a, b := w.nodes[0], w.nodes[1]
			w.settle(t)
			if relayed {
				cuts["swallowed"](w, a, b, true)
				eventually(t, "a relays", func() bool { return a.status(b).Via != "" })
			}
			deaf := listen(t).Addr().String()
			w.eachPair(func(x, y *node) { x.Add(y.name, deaf) })
			w.between(w.nodes[stalls[0]], w.nodes[stalls[1]], func(p *proxy) { p.delay.Store(int64(2 * time.Second)) })
			eventually(t, "a suspects its route, and dials", func() bool {
				controlConns, _ := a.count(b)
				return !a.Reachable(b.name) && controlConns > 1
			})
			a.Send(b.name, 1, []byte("late"))
			b.expect(t, a, 1, []byte("late"))
		})
	}
}

func TestADisplacedProcessIsNotListenedToAndNoSecondSiteIsDisplaced(t *testing.T) {
	t.Parallel()
	c := startNode(t, Config{Self: "c/1", Peers: map[string]string{"a/1": "", "b/1": ""}, Displaced: func() (Topic, []byte) { return 9, nil }})
	start := func(name string) *node {
		return startNode(t, Config{Self: name, Peers: map[string]string{c.name: c.addr()}})
	}
	awaitListenedTo := func(n *node) {
		eventually(t, "c listens to "+n.name, func() bool { return c.find(n.name).listenedTo.Load() == n.started.UnixNano() })
	}
	oldA, oldB := start("a/1"), start("b/1")
	awaitListenedTo(oldA)
	awaitListenedTo(oldB)
	awaitListenedTo(start("a/1"))
	eventually(t, "the old a is told", func() bool {
		oldA.Send(c.name, 1, nil)
		return len(oldA.inbox) > 0
	})
	eventually(t, "a second b would be refused", func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.links[oldB.name].checkNamesake(hello{started: time.Now().UnixNano()}) != nil
	})
	oldA.Close()
	awaitListenedTo(start("b/1"))
}
