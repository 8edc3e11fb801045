package peer

import (
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// waiting empties the queue of a link that has no connection, and returns its messages' topics in the order in which they would leave.
func (n *node) waiting(to string) (topics []Topic) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for queue := &n.links[to].queue; queue.bytes > 0; {
		topics = append(topics, queue.pop().topic)
	}
	return slices.Compact(topics)
}

func TestWhatIsNeededSoonestLeavesFirst(t *testing.T) {
	a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}})
	a.SendCopy("b/1", 7, Copy{Need: mesh.ForHistory}, noise(10))
	a.SendCopy("b/1", 5, Copy{Need: mesh.ForText}, noise(90_000))
	a.SendCopy("b/1", 6, Copy{Need: mesh.ForText}, noise(10))
	a.SendCopy("b/1", 4, Copy{Need: mesh.ForClient}, noise(90_000))
	a.SendCopy("b/1", 3, Copy{Need: mesh.ForClient}, noise(50_000))
	a.SendCopy("b/1", 2, Copy{Need: mesh.ForVote}, noise(200_000))
	a.SendBulk("b/1", 1, noise(300_000))
	if order := a.waiting("b/1"); !slices.Equal(order, []Topic{1, 2, 3, 4, 5, 6, 7}) {
		t.Errorf("they leave in the order %v", order)
	}
}

func TestAnAnswerIsNotQueuedTwice(t *testing.T) {
	a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}})
	for range 2 { // Once it has left, it may be sent again.
		for _, topic := range []Topic{1, 2, 1, 2} {
			a.SendCopy("b/1", topic, Copy{Need: mesh.ForText, Answers: 9}, noise(50_000))
		}
		if order := a.waiting("b/1"); !slices.Equal(order, []Topic{1, 2}) {
			t.Errorf("these are queued: %v", order)
		}
	}
}

func TestANewProcessIsNotSentItsPredecessorsCopies(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	w.settle(t)
	a.mu.Lock()
	defer a.mu.Unlock()
	l := a.links[b.name]
	for _, need := range []mesh.Need{mesh.ForEdit, mesh.ForText} {
		l.queue.push(chunk{largeMessage: largeMessage{to: b.name}, Copy: Copy{Need: need}, data: noise(10)})
	}
	for later, left := range []int{2, 1} {
		if l.dropOldCopies(l.greetedStart + int64(later)); len(l.queue.chunks) != left || l.queue.chunks[0].isCopy() {
			t.Errorf("%d chunks are left, not %d", len(l.queue.chunks), left)
		}
	}
	l.queue = chunkQueue{}
}

func TestACopyKeepsLittleInFlightUntilItKnowsTheLine(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 20*time.Millisecond, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	w.settle(t)
	b.Warm(a.name, 1)
	eventually(t, "the bulk connections are open", func() bool { _, bulkConns := a.count(b); return bulkConns == maxBulkConns })
	payload := noise(8 << 20)
	a.SendCopy(b.name, 1, Copy{Need: mesh.ForText}, payload)
	eventually(t, "all has left", func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		l := a.links[b.name]
		if taken := len(payload) - l.queue.bytes - l.inFlight(); l.inFlight() > 1<<20+taken {
			t.Fatalf("%d bytes are in flight, and only %d have been taken", l.inFlight(), taken)
		}
		return l.queue.bytes == 0
	})
	b.expect(t, a, 1, payload)
}

func TestACopySurvivesACutInItsMiddle(t *testing.T) {
	t.Parallel()
	for name, cut := range cuts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 10*time.Millisecond, "a/1", "b/1", "c/1")
			a, b := w.nodes[0], w.nodes[1]
			w.settle(t)
			w.between(a, b, func(p *proxy) { p.bytesPerSecond.Store(60_000) })
			payload := noise(4 << 20)
			a.SendCopy(b.name, 1, Copy{Need: mesh.ForText}, payload)
			eventually(t, "it has begun to arrive", func() bool { return b.assembling() > 0 || len(b.inbox) > 0 })
			cut(w, a, b, true)
			b.expect(t, a, 1, payload)
		})
	}
}

func TestTheControlConnectionCarriesCopiesAsALastResort(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	w.settle(t)
	w.between(a, b, func(p *proxy) { p.refusing.Store(true) })
	a.SendCopy(b.name, 1, Copy{Need: mesh.ForText}, noise(1<<20))
	b.expect(t, a, 1, noise(1<<20))
}

func TestAfterAResetACopyDialsAtOnceAndKeepsOffTheRelay(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0, "a/1", "b/1", "c/1")
	a, b := w.nodes[0], w.nodes[1]
	w.settle(t)
	cuts["refused"](w, a, b, true)
	eventually(t, "the link is relayed", func() bool { return a.status(b).Via != "" })
	a.mu.Lock()
	defer a.mu.Unlock()
	l, k := a.links[b.name], chunk{Copy: Copy{Need: mesh.ForText}, data: noise(10)}
	resetAt := l.policy.DirectAt()
	if l.carrier(&k, resetAt+tick) != l || l.carrier(&k, resetAt+l.patience()) == l {
		t.Error("a copy takes the relay at once, or never")
	}
	l.queue.push(k)
	if l.dispatch(resetAt + tick); l.dialling == 0 {
		t.Error("no bulk connection is being dialled")
	}
	l.queue = chunkQueue{}
}

// A donor does not answer a fetch again while an older message counts as undelivered.
func TestCopiesThatMayWaitForAWholeRefillDoNotCountAsUndelivered(t *testing.T) {
	for need := mesh.ForEdit; need <= mesh.ForLedger; need++ {
		a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}})
		a.SendCopy("b/1", 1, Copy{Need: need}, noise(50_000))
		a.mu.Lock()
		_, counts := a.undelivered(a.now())["b/1"]
		a.mu.Unlock()
		if mayHoldEntries := need == mesh.ForEdit || need == mesh.ForVote; counts != mayHoldEntries {
			t.Errorf("a message of need %d counts: %v", need, counts)
		}
	}
}

func TestAPushThatIsOnItsWayAnswersARequestForIt(t *testing.T) {
	a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}})
	for _, need := range []mesh.Need{mesh.ForEdit, mesh.ForVote} {
		a.SendCopy("b/1", 1, Copy{Need: need, Answers: 9}, noise(50_000))
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if bytes := a.links["b/1"].queue.bytes; bytes != 50_000 {
		t.Errorf("%d bytes are queued", bytes)
	}
}
