package api

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/ops/dispatch"
)

// Every watcher needs a paste at the same moment, and 50 copies of 16 MiB would take all of a
// node's cores from its edits. So huge events share a rate that about one core can keep up.
const (
	hugeEvent      = 2 << 20
	hugePiece      = 256 << 10
	hugePieceEvery = 125 * time.Microsecond // 2 GB/s
)

// A client that is refused at once may ask again at once, and a crowd of them would take the cores that
// must end the overload. So those refusals share a rate too, which is under one core's work.
const (
	shedEachCore = 2500 // a second
	shedCores    = 8    // More would not speed up a document's one goroutine, and would crowd its caches.
	shedWithin   = 500 * time.Millisecond
)

// A starved node has no core to spare, and every refusal takes its time from the edits. So it makes few at once, and holds the rest
// for as long as they tell clients to wait. A client that sends again at once then costs no more than one that does as it is told.
const (
	starvedShedEachCore = 100
	starvedShedWithin   = time.Second
)

func newHugePacer() *pacer { return &pacer{every: hugePieceEvery, most: time.Hour} }

func newShedPacer() *pacer { return pacerForCores(shedEachCore, shedWithin) }

func pacerForCores(eachCore int, most time.Duration) *pacer {
	return &pacer{every: time.Second / time.Duration(eachCore*min(runtime.GOMAXPROCS(0), shedCores)), most: most}
}

// shedding delays the refusals of an overloaded node.
type shedding struct {
	isStarved      func() bool
	usual, starved *pacer
	until          atomic.Int64 // see isUnderWay; it counts from processStart
}

func newShedding(isStarved func() bool) *shedding {
	return &shedding{isStarved: isStarved, usual: newShedPacer(), starved: pacerForCores(starvedShedEachCore, starvedShedWithin)}
}

// note says that an edit of a batch has been refused for overload.
func (s *shedding) note() { s.until.Store(int64(time.Since(processStart) + time.Second)) }

// isUnderWay reports whether that has happened in the last second.
func (s *shedding) isUnderWay() bool { return int64(time.Since(processStart)) < s.until.Load() }

// hold delays an answer that costs about as much as so many refused requests.
// The time that it has taken already counts, or one that had queued would be held beyond its client's patience.
func (s *shedding) hold(r *dispatch.Request, requests int) {
	p := s.usual
	if s.isStarved() {
		p = s.starved
	}
	p.waitFor(requests, r.FirstDue().Add(-dispatch.AnswerWithin))
}

// pacer hands out moments that are so far apart, unless the wait would be too long.
// Nothing is held meanwhile, so a slow client delays nobody.
type pacer struct {
	every, most time.Duration

	mu   sync.Mutex
	next time.Time
}

// take returns how long to wait for the next free moment.
func (p *pacer) take(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	wait := min(max(0, p.next.Sub(now)), p.most)
	p.next = now.Add(wait + p.every)
	return wait
}

func (p *pacer) wait() { p.waitFor(1, time.Now()) }

// waitFor takes several moments, and waits for the last of them. The longest wait counts from began.
func (p *pacer) waitFor(moments int, began time.Time) {
	var wait time.Duration
	now := time.Now()
	for range moments {
		wait = p.take(now)
	}
	if wait = min(wait, p.most-now.Sub(began)); wait > time.Millisecond { // A shorter sleep would be that long anyway.
		time.Sleep(wait)
	}
}
