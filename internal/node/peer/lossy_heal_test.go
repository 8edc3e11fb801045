package peer

import (
	"testing"
	"time"
)

func (n *node) isLossy(to *node) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.links[to.name].losses.lossy(n.now())
}

func TestOnlyALinkThatHasRepeatedRemembersItsLossesThroughACut(t *testing.T) {
	for _, proven := range []bool{true, false} {
		a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}})
		a.mu.Lock()
		l, now := a.links["b/1"], a.now()
		l.losses = losses{lossyUntil: now + lossyFor, proven: proven}
		for end := now + 3*lossyFor; now < end; now += tick {
			l.maintainRedundantConns(now)
		}
		if l.losses.lossy(now) != proven {
			t.Errorf("proven %v: %+v", proven, l.losses)
		}
		a.mu.Unlock()
	}
}

func TestANewLinkLearnsOfLossesFromItsOtherEnd(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, Config{Self: "a/1"}), startNode(t, Config{Self: "b/1"})
	a.Add(b.name, "")
	b.Add(a.name, "")
	a.mu.Lock()
	a.links[b.name].losses = losses{lossyUntil: a.now() + lossyFor, proven: true}
	a.mu.Unlock()
	a.Add(b.name, b.addr())
	eventually(t, "b takes the link for lossy", func() bool { return b.isLossy(a) })
}

func TestWhatALossyLinkSentBeforeItCouldRepeatComesOnce(t *testing.T) {
	t.Parallel()
	a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}})
	b := startNode(t, Config{Self: "b/1", Peers: map[string]string{"a/1": ""}})
	p, resent := newProxy(t, b.addr()), make(chan struct{})
	a.Add(b.name, p.listener.Addr().String())
	(&network{nodes: []*node{a, b}}).settle(t)

	a.mu.Lock()
	l := a.links[b.name]
	p.stalled.Store(l.controlConn().socket.LocalAddr().String(), resent)
	l.losses.lossyUntil = a.now() + time.Hour
	l.maintainRedundantConns(a.now())
	first := noise(100)
	l.send(1, first)
	l.sendBatch(a.now())
	a.mu.Unlock()
	b.expect(t, a, 1, first)

	close(resent)
	expectEachOnce(t, a, b, 2)
}
