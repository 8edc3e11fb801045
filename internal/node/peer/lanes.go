package peer

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/node/routes"

	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	// Between sites, every lane is one more slow start in parallel. Within one, few are needed.
	maxLanes   = 32
	localLanes = 2
	mostLanes  = 3 * maxLanes // with the suspect ones
	// A lane's window bounds its unanswered chunks, and grows as they are taken.
	firstWindow = 256 << 10
	maxWindow   = 1 << 20
	// trunkWindow is for when no lane can be had: slow, but acknowledgements barely wait.
	trunkWindow = 2 * chunkSize
	idleLane    = 15 * time.Second
)

// flight is the chunks that a connection has been given and the other end has not yet taken.
type flight struct {
	chunks   []chunk
	inFlight int
	window   int
	movedAt  time.Duration
	// A stalled connection's chunks went back to the queue. It gets no more until it has
	// delivered those too, and the receiver ignores the second copies.
	stalled bool
}

func (c *conn) carry(k chunk, now time.Duration) {
	if c.inFlight == 0 {
		c.movedAt = now
	}
	c.chunks, c.inFlight = append(c.chunks, k), c.inFlight+len(k.data)
	c.enqueue(k.head(), k.data)
}

func (c *conn) chunkTaken(now time.Duration) {
	if len(c.chunks) == 0 {
		return
	}
	size := len(c.chunks[0].data)
	c.chunks[0], c.chunks = chunk{}, c.chunks[1:]
	c.inFlight, c.window = c.inFlight-size, min(c.window+size, maxWindow)
	c.stalled = c.stalled && c.inFlight > 0
	c.movedAt, c.link.progressAt = now, now
	c.link.dispatch(now)
}

// recall offers the connection's chunks to the others.
func (c *conn) recall() {
	if !c.stalled {
		for _, k := range c.chunks {
			c.link.queue.push(k)
		}
	}
	c.stalled = true
}

func (l *link) inFlight() (bytes int) {
	for _, c := range l.lanes {
		if !c.stalled {
			bytes += c.inFlight
		}
	}
	return bytes
}

// patience is how long a lane may take to answer. It is capped, since one stall can leave a huge round trip behind.
func (l *link) patience() time.Duration {
	return min(max(time.Second, 4*l.policy.RoundTrip()), closeAfter)
}

// dispatch hands out the waiting chunks evenly, and sees to it that there are enough lanes.
func (l *link) dispatch(now time.Duration) {
	if l.queue.bytes == 0 || l.removed {
		return
	}
	load := l.queue.bytes + l.inFlight()
	if l.trunk() != nil && l.trunk().Hearing(now) {
		l.provide((load+chunkSize-1)/chunkSize, now)
	}
	// A socket's buffer would swallow far more than its share before the other lanes connect.
	share := load
	if l.dialling > 0 && !l.dialsFail {
		share = max(1, load/(l.dialling+l.openCount()))
	}
	for l.queue.bytes > 0 {
		c := l.emptiestLane()
		if c == nil || c.inFlight >= share {
			break
		}
		c.carry(l.queue.pop(), now)
	}
	if l.policy.Direct() && l.dialsFail && !slices.ContainsFunc(l.lanes, l.trusts) {
		for l.queue.bytes > 0 && !l.trunk().stalled && l.trunk().inFlight < trunkWindow {
			l.trunk().carry(l.queue.pop(), now)
		}
	}
}

// trusts lets chunks leave with a lane's hello, unless our dials are known to fail.
func (l *link) trusts(c *conn) bool { return !c.stalled && (c.Greeted() || !l.dialsFail) }

func (l *link) emptiestLane() (best *conn) {
	for _, c := range l.lanes {
		if l.trusts(c) && c.inFlight < c.window && (best == nil || c.inFlight < best.inFlight) {
			best = c
		}
	}
	return best
}

func (l *link) openCount() (n int) {
	for _, c := range l.lanes {
		if !c.stalled {
			n++
		}
	}
	return n
}

// provide gets a number of lanes: by dialling, and by asking the other end to if that fails.
func (l *link) provide(count int, now time.Duration) {
	count = min(count, maxLanes)
	l.openLanes(count, now)
	if (l.addr == "" || l.dialsFail) && now >= l.nextAskAt {
		l.nextAskAt = now + l.patience()
		l.askForLanes(l.mesh.config.Self, count)
	}
}

// askForLanes has this link's node dial lanes to the named one.
func (l *link) askForLanes(to string, count int) {
	if l.trunk() != nil {
		w := wire.Writer{kindOpenLanes}
		w.Text(to)
		w.Count(count)
		l.trunk().enqueue(w, nil)
	}
}

func (l *link) openLanes(count int, now time.Duration) {
	if l.addr == "" || now < l.nextLaneAt {
		return
	}
	if routes.SiteOf(l.name) == routes.SiteOf(l.mesh.config.Self) {
		count = min(count, localLanes)
	}
	if l.dialsFail {
		count = min(count, l.openCount()+1) // one finds out whether they still do
	}
	addr, spell := l.addr, l.spell
	for open := l.openCount(); open+l.dialling < count && l.makeRoom(); l.dialling++ {
		l.dialledAt = now
		l.mesh.running.Go(func() { l.dial(addr, forLane, spell, patientDial) })
	}
}

// renewLanes dials again the lanes that a cut or a slow spell has left suspect or half open.
// A handshake begun then may take seconds more, or never end, and would hold its place meanwhile.
func (l *link) renewLanes(now time.Duration) {
	wanted := l.dialling
	for _, c := range l.lanes {
		if c.Dialled() {
			wanted++
		}
		if !c.Greeted() {
			c.recall()
		}
	}
	l.spell++
	l.dialling, l.dialsFail, l.nextLaneAt, l.nextAskAt = 0, false, 0, 0
	l.openLanes(min(wanted, maxLanes), now)
	l.dispatch(now)
}

// makeRoom closes the oldest suspect lanes until one more fits, and reports whether it does.
// It may take many, for the other end's dials are not held to the limit.
func (l *link) makeRoom() bool {
	for len(l.lanes)+l.dialling >= mostLanes {
		i := slices.IndexFunc(l.lanes, func(c *conn) bool { return c.stalled })
		if i < 0 {
			return false
		}
		l.drop(l.lanes[i])
	}
	return true
}

func (l *link) laneFailed(now time.Duration) { l.dialsFail, l.nextLaneAt = true, now+dialEvery }

// tendLanes recalls the chunks of lanes that have stalled, and closes the dead and the idle.
// As with trunks, suspicion comes long before closing: on a busy machine every lane is late at once.
func (l *link) tendLanes(now time.Duration) {
	if l.dialling > 0 && now-l.dialledAt > l.patience() && l.openCount() == 0 {
		l.dialsFail = true // not even TCP answers
	}
	for _, c := range l.trunks() {
		if c.inFlight > 0 && !c.Works(now) {
			c.recall()
		}
	}
	if !l.policy.Direct() {
		l.dialsFail = false // what failed during a cut says nothing about afterwards
	}
	for i := len(l.lanes) - 1; i >= 0; i-- {
		c := l.lanes[i]
		quiet := now - max(c.movedAt, c.LastSign())
		lostWithTrunk := !l.policy.Direct() && c.Opened() <= l.policy.DirectAt() && !c.Hearing(now)
		switch {
		case quiet > idleLane || c.stalled && quiet > patientDial:
			l.drop(c)
		case c.stalled:
			c.stalled = c.inFlight > 0 || !c.Hearing(now)
		case !c.Greeted() && now-c.Opened() > l.patience():
			l.laneFailed(now)
			c.recall()
		case lostWithTrunk || c.inFlight > 0 && now-c.movedAt > l.patience():
			c.recall()
		}
	}
}
