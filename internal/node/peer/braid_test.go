package peer

import (
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// lossyNetwork is nodes whose kernels all claim to be sending packets again, while losing is set.
func lossyNetwork(t *testing.T, names ...string) (w *network, losing *atomic.Bool) {
	w, losing = &network{proxies: map[[2]*node]*proxy{}}, new(atomic.Bool)
	var lost atomic.Uint32
	for _, name := range names {
		w.nodes = append(w.nodes, startNode(t, Config{Self: name, countPackets: func(net.Conn) (packets, bool) {
			return packets{resent: lost.Add(1)}, losing.Load()
		}}))
	}
	w.join(t, 20*time.Millisecond)
	w.settle(t)
	return w, losing
}

// braidedPair is two nodes, of which the first has braided its link.
func braidedPair(t *testing.T) (w *network, a, b *node, losing *atomic.Bool) {
	w, losing = lossyNetwork(t, "a/1", "b/1")
	a, b = w.nodes[0], w.nodes[1]
	losing.Store(true)
	a.awaitBraid(t, b)
	return w, a, b, losing
}

// strands lists the connections that can take this node's batches.
func (n *node) strands(to *node) []*conn {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(n.links[to.name].strands.ours), func(c *conn) bool { return !c.Greeted() })
}

func (n *node) awaitBraid(t *testing.T, to *node) {
	t.Helper()
	eventually(t, n.name+" braids its link to "+to.name, func() bool {
		return n.find(to.name).braid.on.Load() && len(n.strands(to)) >= spareStrands
	})
}

// expectEachOnce sends numbered messages, slowly enough to go round every strand.
func expectEachOnce(t *testing.T, from, to *node, topic Topic) {
	t.Helper()
	const count = 300
	for i := range uint64(count) {
		from.Send(to.name, topic, binary.AppendUvarint(nil, i))
		time.Sleep(time.Millisecond)
	}
	got := map[string]bool{}
	for range count {
		m := to.next(t, 2)
		if m.from != from.name || m.topic != topic || got[string(m.payload)] {
			t.Fatalf("%+v is stray, or came twice", m)
		}
		got[string(m.payload)] = true
	}
}

func TestStalledConnectionsHoldUpNoMessageOfALossyLink(t *testing.T) {
	t.Parallel()
	w, a, b, _ := braidedPair(t)

	resent := make(chan struct{})
	resend := sync.OnceFunc(func() { close(resent) })
	defer resend()
	a.mu.Lock()
	trunk := a.links[b.name].trunk()
	a.mu.Unlock()
	for _, c := range append(a.strands(b)[:2], trunk) {
		w.between(a, b, func(p *proxy) { p.stalled.Store(c.socket.LocalAddr().String(), resent) })
	}
	expectEachOnce(t, a, b, 1)
	resend()
	expectEachOnce(t, a, b, 2) // which would meet the late copies
}

func TestALoneMessageIsRepeatedToo(t *testing.T) {
	t.Parallel()
	w, a, b, _ := braidedPair(t)
	never := make(chan struct{})
	defer close(never)
	for _, c := range a.strands(b)[:2] { // the first that will be tried
		w.dialledBy(a, b).stalled.Store(c.socket.LocalAddr().String(), never)
	}
	a.Send(b.name, 1, []byte("alone"))
	b.expect(t, a, 1, []byte("alone"))
}

func TestTheTrunkRehearsesOnceLossesStop(t *testing.T) {
	t.Parallel()
	_, a, b, losing := braidedPair(t)
	losing.Store(false)
	eventually(t, "the trunk has carried a piece", func() bool {
		a.Send(b.name, 1, []byte("once"))
		b.expect(t, a, 1, []byte("once"))
		a.mu.Lock()
		defer a.mu.Unlock()
		trunk := a.links[b.name].trunk()
		return trunk != nil && trunk.answeredIn > 0
	})
	expectEachOnce(t, a, b, 2)
}

func TestBraidsCarryEverySizeAndRelay(t *testing.T) {
	t.Parallel()
	w, losing := lossyNetwork(t, "a/1", "b/1", "c/1")
	a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
	losing.Store(true)
	w.eachPair(func(from, to *node) { from.awaitBraid(t, to) })
	sendEverySize := func() {
		for _, size := range []int{0, pieceSize, maxPieces*pieceSize - 5, maxPieces * pieceSize, maxSmall} {
			a.Send(b.name, 1, noise(size))
			b.expect(t, a, 1, noise(size))
		}
	}
	sendEverySize()
	w.between(a, b, func(p *proxy) { p.swallow(true) })
	eventually(t, "the link is relayed", func() bool { return a.status(b).Via == c.name })
	sendEverySize()
	expectEachOnce(t, a, b, 2)
}

func TestOnlyALossyLinkBetweenSitesIsBraided(t *testing.T) {
	t.Parallel()
	w, losing := lossyNetwork(t, "a/1", "a/2", "b/1")
	a, neighbour, b := w.nodes[0], w.nodes[1], w.nodes[2]
	expectEachOnce(t, a, b, 1)
	if len(a.strands(b)) > 0 {
		t.Fatal("a healthy link has strands")
	}
	losing.Store(true)
	a.awaitBraid(t, b)
	if len(a.strands(neighbour)) > 0 {
		t.Fatal("a link within the site has strands")
	}

	losing.Store(false)
	a.mu.Lock()
	a.links[b.name].losses.lossyUntil = 0 // rather than wait
	a.mu.Unlock()
	eventually(t, "the braid ends", func() bool { return !a.find(b.name).braid.on.Load() })
	expectEachOnce(t, a, b, 2)
	eventually(t, "its strands close", func() bool { return len(a.strands(b)) == 0 })
}

func TestAVeryLateCopyMakesNoBatchOfAFragment(t *testing.T) {
	var u unbraid
	first, second := piece{remembered + 1, 0, 2, []byte("who")}, piece{remembered + 2, 1, 2, []byte("le")}
	u.add(first)
	if batch := u.add(second); string(batch) != "whole" {
		t.Fatalf("the batch is %q", batch)
	}
	u.add(piece{2, 0, 1, []byte("so late that it takes the second's slot")})
	if batch := u.add(second); batch != nil {
		t.Errorf("a copy of one piece made the batch %q", batch)
	}
}
