package peer

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
)

const probeTopic Topic = 9

// wantProbeWithinASecond is what keeps a site from being stale.
func wantProbeWithinASecond(t *testing.T, from, to *node) {
	from.Send(to.name, probeTopic, noise(100))
	for due := time.After(time.Second); ; {
		select {
		case m := <-to.inbox:
			if m.topic == probeTopic {
				return
			}
		case <-due:
			t.Fatal("a probe has not come after a second")
		}
	}
}

// Entries of under 256 KB count as small messages, which nothing paces.
func TestBugPastesOfMiddleSizeHoldUpAllElseOnANarrowLine(t *testing.T) {
	known.Bug(t, "lines-1", "a probe has not come")
	w := newNetwork(t, 0, "a/1", "b/1")
	a, b := w.nodes[0], w.nodes[1]
	w.settle(t)
	w.between(a, b, func(p *proxy) { p.bytesPerSecond.Store(125_000) })
	defer w.between(a, b, func(p *proxy) { p.bytesPerSecond.Store(0) })
	for range 10 {
		a.Send(b.name, 1, noise(200_000))
	}
	wantProbeWithinASecond(t, a, b)
}

// Repetition begins after the third loss, and leaves out what is already waiting on the control connection.
func TestBugMessagesWaitBehindALinksFirstLosses(t *testing.T) {
	known.Bug(t, "K33", "a probe has not come")
	w, losing := lossyNetwork(t, "a/1", "b/1")
	a, b, resent := w.nodes[0], w.nodes[1], make(chan struct{})
	defer close(resent)
	a.mu.Lock()
	w.dialledBy(a, b).stalled.Store(a.links[b.name].controlConn().socket.LocalAddr().String(), resent)
	w.dialledBy(b, a).stalled.Store(a.addr(), resent)
	a.mu.Unlock()
	defer time.AfterFunc(tick, func() { losing.Store(true) }).Stop()
	wantProbeWithinASecond(t, a, b)
}
