package peer

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"quillmesh.dev/quillmesh/internal/node/routes"
)

// When a slow period ends, the old control connection speaks steadily, but what is sent on it waits behind its backlog.
func TestSlowControlConnectionMakesWayForAQuickOne(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, routes.LaggingFrom*6/10, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	w.eachPair(func(x, y *node) {
		eventually(t, "the link is slow", func() bool { return x.status(y).RoundTrip >= routes.LaggingFrom })
	})
	a.Add(b.name, b.addr())
	w.eachPair(func(x, y *node) {
		eventually(t, "the link is quick", func() bool { s := x.status(y); return 0 < s.RoundTrip && s.RoundTrip < routes.LaggingFrom })
	})
	w.between(a, b, func(p *proxy) { p.delay.Store(0) })
	w.settle(t)
}

func TestBulkConnectionsDialledIntoACutAreDialledAgain(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	w.settle(t)
	cuts["refused"](w, a, b, true)
	eventually(t, "the link is down", func() bool { return !a.Reachable(b.name) })
	a.mu.Lock()
	l := a.links[b.name]
	l.dialling = maxBulkConns // handshakes that never end
	a.mu.Unlock()
	cuts["refused"](w, a, b, false)
	eventually(t, "a has bulk connections of its own", func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		return slices.ContainsFunc(l.bulkConns, func(c *conn) bool { return c.Dialled() && c.Greeted() })
	})
}

// The other end's dials can take a link beyond maxBulkWithSuspects. One suspect used to go each tick, while a fetch waited.
func TestAnyNumberOfSuspectBulkConnectionsMakeWay(t *testing.T) {
	a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}})
	a.mu.Lock()
	defer a.mu.Unlock()
	l := a.links["b/1"]
	for range maxBulkWithSuspects + maxBulkConns {
		pipe, _ := net.Pipe()
		c := l.newConn(socket{pipe, pipe}, forBulk, false, 0)
		c.recall()
		l.bulkConns = append(l.bulkConns, c)
	}
	if !l.makeRoom() || len(l.bulkConns) != maxBulkWithSuspects-1 {
		t.Errorf("%d bulk connections are left", len(l.bulkConns))
	}
}

func TestANodeHearsOfANewConnectionAndOfALargeMessageOnItsWay(t *testing.T) {
	t.Parallel()
	var reroutes, pieces atomic.Int64
	a := startNode(t, Config{Self: "a/1", Rerouted: func(string) { reroutes.Add(1) }, Arriving: func(string, int, uint64) { pieces.Add(1) }})
	b := startNode(t, Config{Self: "b/1"})
	w := &network{nodes: []*node{a, b}, proxies: map[[2]*node]*proxy{}}
	w.join(t, 0)
	w.settle(t)
	payload := noise(4 * chunkSize)
	b.SendBulk(a.name, 1, payload)
	a.expect(t, b, 1, payload)
	if pieces.Load() < 4 {
		t.Errorf("it heard of %d pieces of 4", pieces.Load())
	}
	before := reroutes.Load()
	w.between(a, b, (*proxy).dropAll)
	eventually(t, "it hears of the new connection", func() bool { return reroutes.Load() > before })
}
