package peer

import (
	"net"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/node/congestion"
)

func TestAJammedLineIsEmptiedAndEachChunkIsSentAgainAtMostOnce(t *testing.T) {
	a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}})
	a.SendBulk("b/1", 1, noise(maxBulkConns*chunkSize))
	a.mu.Lock()
	defer a.mu.Unlock()
	l, began := a.links["b/1"], a.now()
	l.pacing.window = congestion.New(time.Second)
	l.openIdleConns(began)
	late := began + 2*time.Second
	l.bulkConns[0].chunkTaken(late)
	l.maintainBulkConns(late)
	l.bulkConns[1].chunkTaken(late)
	l.openIdleConns(late)
	onTheLine := 0
	for _, c := range l.bulkConns {
		onTheLine += c.inFlight
	}
	if onTheLine > 2*chunkSize || onTheLine+l.queue.bytes != (maxBulkConns-2)*chunkSize {
		t.Errorf("%d chunks are on the line, and %d wait", onTheLine/chunkSize, l.queue.bytes/chunkSize)
	}
}

func TestAPasteDoesNotFloodALineOfUnknownWidth(t *testing.T) {
	a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}})
	a.SendBulk("b/1", 1, noise(4<<20))
	a.mu.Lock()
	defer a.mu.Unlock()
	l := a.links["b/1"]
	if l.openIdleConns(a.now()); l.queue.bytes == 0 {
		t.Error("all of it is on the line at once")
	}
}

func TestAPasteIsPacedOnlyWhileItsLineTrickles(t *testing.T) {
	a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}})
	a.SendBulk("b/1", 1, noise(64<<20))
	a.mu.Lock()
	defer a.mu.Unlock()
	l, now := a.links["b/1"], a.now()
	l.pacing.window = congestion.New(time.Second)
	l.openIdleConns(now)
	take := func(chunks int, apart time.Duration, paced bool) {
		t.Helper()
		for range chunks {
			now += apart
			l.bulkConns[slices.IndexFunc(l.bulkConns, func(c *conn) bool { return c.inFlight > 0 })].chunkTaken(now)
		}
		if l.pacing.pacesAll() != paced || (l.usefulConns() < maxBulkConns) != paced {
			t.Errorf("after %d chunks that were %v apart: %+v", chunks, apart, l.pacing)
		}
	}
	for range 10 { // So a long line delivers them, or a busy receiver.
		take(1, 300*time.Millisecond, false)
		take(1, time.Millisecond, false)
	}
	take(10, 100*time.Millisecond, true)
	take(10, time.Millisecond, false)
}

func TestAPasteWidensALineThatWasNarrow(t *testing.T) {
	const roundTrip = 240 * time.Millisecond
	a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}})
	a.SendBulk("b/1", 1, noise(8<<20))
	a.mu.Lock()
	defer a.mu.Unlock()
	l, began := a.links["b/1"], a.now()
	l.pacing.window = congestion.New(roundTrip)
	l.clearJam(began)
	l.openIdleConns(began)
	now := began
	for ; l.queue.bytes > 0 && now-began < time.Minute; now += time.Millisecond {
		for _, c := range l.bulkConns {
			for len(c.chunks) > 0 && now-c.chunks[0].sentAt >= roundTrip {
				c.chunkTaken(now)
			}
		}
		l.dispatch(now)
	}
	if trips := (now - began) / roundTrip; trips > 15 || l.pacing.pacesAll() {
		t.Errorf("after %d round trips of a wide line, %d bytes wait: %+v", trips, l.queue.bytes, l.pacing)
	}
}

// openIdleConns gives a link bulk connections that lead nowhere.
func (l *link) openIdleConns(now time.Duration) {
	for range maxBulkConns {
		end, _ := net.Pipe()
		c := l.newConn(socket{end, end}, forBulk, true, 0)
		c.Greet(1, now)
		l.bulkConns = append(l.bulkConns, c)
	}
	l.dispatch(now)
}
