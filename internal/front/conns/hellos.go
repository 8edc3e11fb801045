package conns

import (
	"container/list"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// inOrderFor is how long a hello may have waited, and still go before newer ones from its source.
// A client waits for longer than that, so a rush that ends within it costs nobody more than its turn.
const inOrderFor = 3 * time.Second

// hellos gives a few slots to the handshakes that wait for them. It is safe for concurrent use.
//
// Sources take turns, so one that floods delays only itself. Within a source the oldest goes first, but once
// a queue stands, the newest. The oldest may well have hung up, and serving those first would let nobody in at all.
type hellos struct {
	slots     int
	yieldedAt atomic.Pointer[time.Time]

	mu       sync.Mutex
	taken    int
	sources  map[netip.Prefix]*source // those that have any waiting
	rotation list.List                // of *source
}

type source struct {
	network    netip.Prefix
	inRotation *list.Element
	waiting    list.List // of *hello, the oldest first
}

type hello struct {
	since  time.Time
	given  chan struct{} // is closed once it has a slot
	source *source
	place  *list.Element // nil unless it waits
}

// sourceOf is an IPv4 address, or the IPv6 network in which one machine may choose any.
func sourceOf(remote net.Addr) netip.Prefix {
	from, _ := netip.ParseAddrPort(remote.String()) // All that are not TCP are one source.
	address := from.Addr().Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return network
}

// join must be followed by one leave.
func (q *hellos) join(from netip.Prefix) *hello {
	q.mu.Lock()
	defer q.mu.Unlock()
	s := q.sources[from]
	if s == nil {
		s = &source{network: from}
		q.sources[from], s.inRotation = s, q.rotation.PushBack(s)
	}
	h := &hello{since: time.Now(), given: make(chan struct{}), source: s}
	h.place = s.waiting.PushBack(h)
	q.fillSlot()
	return h
}

// runFor is how long handshakes follow each other before all else that waits for a core has had one. It is what the runtime gives one goroutine.
const runFor = 10 * time.Millisecond

// letOthersRun is for a hello that has been given a slot. It costs nothing while a core is free. When none is, one slot may be the
// whole machine, and since a goroutine that is woken runs next, the links and the loop would wait behind the crowd.
func (q *hellos) letOthersRun() {
	if last := q.yieldedAt.Load(); last == nil || time.Since(*last) > runFor {
		runtime.Gosched()
		q.yieldedAt.Store(new(time.Now()))
	}
}

// leave gives up a hello's slot, or its place in the queue.
func (q *hellos) leave(h *hello) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if h.place != nil {
		q.remove(h)
		return
	}
	q.taken--
	q.fillSlot()
}

func (q *hellos) fillSlot() {
	if q.taken == q.slots || q.rotation.Len() == 0 {
		return
	}
	s := q.rotation.Front().Value.(*source)
	q.rotation.MoveToBack(s.inRotation)
	next := s.waiting.Front().Value.(*hello)
	if time.Since(next.since) > inOrderFor {
		next = s.waiting.Back().Value.(*hello)
	}
	q.remove(next)
	q.taken++
	close(next.given)
}

func (q *hellos) remove(h *hello) {
	s := h.source
	s.waiting.Remove(h.place)
	if h.place = nil; s.waiting.Len() == 0 {
		q.rotation.Remove(s.inRotation)
		delete(q.sources, s.network)
	}
}
