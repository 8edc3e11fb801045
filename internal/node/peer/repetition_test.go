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

// repeatingPair is two nodes, of which the first uses repetition on its link.
func repeatingPair(t *testing.T) (w *network, a, b *node, losing *atomic.Bool) {
	w, losing = lossyNetwork(t, "a/1", "b/1")
	a, b = w.nodes[0], w.nodes[1]
	losing.Store(true)
	a.awaitRepetition(t, b)
	return w, a, b, losing
}

// redundantConns lists the connections that can take this node's batches.
func (n *node) redundantConns(to *node) []*conn {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(n.links[to.name].redundantConns.ours), func(c *conn) bool { return !c.Greeted() })
}

func (n *node) awaitRepetition(t *testing.T, to *node) {
	t.Helper()
	eventually(t, n.name+" uses repetition on its link to "+to.name, func() bool {
		return n.find(to.name).repeater.on.Load() && len(n.redundantConns(to)) >= spareRedundantConns
	})
}

// expectEachOnce sends numbered messages, slowly enough to go round every redundant connection.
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
	w, a, b, _ := repeatingPair(t)

	resent := make(chan struct{})
	resend := sync.OnceFunc(func() { close(resent) })
	defer resend()
	a.mu.Lock()
	controlConn := a.links[b.name].controlConn()
	a.mu.Unlock()
	for _, c := range append(a.redundantConns(b)[:2], controlConn) {
		w.between(a, b, func(p *proxy) { p.stalled.Store(c.socket.LocalAddr().String(), resent) })
	}
	expectEachOnce(t, a, b, 1)
	resend()
	expectEachOnce(t, a, b, 2) // which would meet the late copies
}

func TestALoneMessageIsRepeatedToo(t *testing.T) {
	t.Parallel()
	w, a, b, _ := repeatingPair(t)
	never := make(chan struct{})
	defer close(never)
	for _, c := range a.redundantConns(b)[:2] { // the first that will be tried
		w.dialledBy(a, b).stalled.Store(c.socket.LocalAddr().String(), never)
	}
	a.Send(b.name, 1, []byte("alone"))
	b.expect(t, a, 1, []byte("alone"))
}

func TestTheControlConnectionIsWarmedOnceLossesStop(t *testing.T) {
	t.Parallel()
	_, a, b, losing := repeatingPair(t)
	losing.Store(false)
	eventually(t, "the control connection has carried a piece", func() bool {
		a.Send(b.name, 1, []byte("once"))
		b.expect(t, a, 1, []byte("once"))
		a.mu.Lock()
		defer a.mu.Unlock()
		controlConn := a.links[b.name].controlConn()
		return controlConn != nil && controlConn.answeredIn > 0
	})
	expectEachOnce(t, a, b, 2)
}

func TestRepetitionCarriesEverySizeAndRelays(t *testing.T) {
	t.Parallel()
	w, losing := lossyNetwork(t, "a/1", "b/1", "c/1")
	a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
	losing.Store(true)
	w.eachPair(func(from, to *node) { from.awaitRepetition(t, to) })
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

func TestOnlyALossyLinkBetweenSitesRepeatsItsMessages(t *testing.T) {
	t.Parallel()
	w, losing := lossyNetwork(t, "a/1", "a/2", "b/1")
	a, neighbour, b := w.nodes[0], w.nodes[1], w.nodes[2]
	expectEachOnce(t, a, b, 1)
	if len(a.redundantConns(b)) > 0 {
		t.Fatal("a healthy link has redundant connections")
	}
	losing.Store(true)
	a.awaitRepetition(t, b)
	if len(a.redundantConns(neighbour)) > 0 {
		t.Fatal("a link within the site has redundant connections")
	}

	losing.Store(false)
	a.mu.Lock()
	a.links[b.name].losses.lossyUntil = 0 // rather than wait
	a.mu.Unlock()
	eventually(t, "repetition ends", func() bool { return !a.find(b.name).repeater.on.Load() })
	expectEachOnce(t, a, b, 2)
	eventually(t, "its redundant connections close", func() bool { return len(a.redundantConns(b)) == 0 })
}

func TestAVeryLateCopyMakesNoBatchOfAFragment(t *testing.T) {
	var u reassembler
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
