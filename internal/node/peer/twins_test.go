package peer

import (
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// twinSender hands its chunks straight to a receiver's assembly.
type twinSender struct {
	*node
	perStep int
	failsAt int
}

// race has two senders bring the same messages, and returns the steps until the receiver has each, and all the chunks that were sent.
func race(t *testing.T, sizes []int, senders [2]twinSender) (steps, sent int) {
	for i := range senders {
		s := &senders[i]
		s.node = startNode(t, Config{Self: []string{"a/1", "b/1"}[i], Peers: map[string]string{"c/1": ""}})
		for n, size := range sizes {
			s.SendCopy("c/1", 1, Copy{Need: mesh.Need(i), Answers: uint64(n + 1)}, make([]byte, size+10*i))
		}
		s.mu.Lock()
		defer s.mu.Unlock()
	}
	var receiver assembly
	has := map[uint64]bool{}
	for step, busy := 1, true; busy; step++ {
		now := time.Duration(step) * tellEvery
		news := twinNews(receiver.labelledSince(now - tellFor))
		busy = false
		for _, s := range senders {
			l := s.links["c/1"]
			if record := news[s.name]; record != nil {
				l.yieldToTwins(wire.NewReader(record[1:]))
			}
			for n := 0; n < s.perStep && l.queue.bytes > 0 && (s.failsAt == 0 || step < s.failsAt); n++ {
				k := l.queue.pop()
				if sent, busy = sent+1, true; receiver.add(k, now) != nil && !has[k.Answers] {
					has[k.Answers], steps = true, step
				}
			}
		}
	}
	if len(has) != len(sizes) {
		t.Errorf("%d of %d messages came", len(has), len(sizes))
	}
	return steps, sent
}

// Two lines together take no longer than their rates allow, but for the last message. If one fails, the other brings the rest.
func TestTwoSendersShareOutTheSameMessages(t *testing.T) {
	for seed := range uint64(8) {
		r := rand.New(rand.NewPCG(seed, 0))
		const largest = 120 // chunks
		sizes, chunks := make([]int, 6+r.IntN(4)), 0
		for i := range sizes {
			n := largest - r.IntN(2)*r.IntN(largest/2)
			sizes[i], chunks = n*chunkSize-100, chunks+n
		}
		a, b := twinSender{perStep: 2 + r.IntN(3)}, twinSender{perStep: 2 + r.IntN(3)}
		most := chunks + 2*largest
		if steps, sent := race(t, sizes, [2]twinSender{a, b}); steps > most/(a.perStep+b.perStep) || sent > most {
			t.Errorf("seed %d: %d chunks took %d steps of %d and %d, and %d were sent", seed, chunks, steps, a.perStep, b.perStep, sent)
		}
		[]*twinSender{&a, &b}[r.IntN(2)].failsAt = 1 + r.IntN(100)
		race(t, sizes, [2]twinSender{a, b})
	}
}

func TestASenderIsToldOfWhatAnotherIsBringing(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0, "a/1", "b/1", "c/1")
	a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
	w.settle(t)
	payload := noise(32 << 20)
	for _, from := range []*node{a, b} {
		w.between(from, c, func(p *proxy) { p.bytesPerSecond.Store(50_000) })
		defer w.between(from, c, func(p *proxy) { p.bytesPerSecond.Store(0) })
		from.SendCopy(c.name, 1, Copy{Answers: 7}, payload)
	}
	yields := func(n *node) bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		waiting := n.links[c.name].queue.chunks
		return len(waiting) > 0 && waiting[0].yields
	}
	eventually(t, "one sender yields", func() bool { return yields(a) || yields(b) })
}
