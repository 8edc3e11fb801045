package peer

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/node/congestion"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	// Between sites, every bulk connection is one more slow start in parallel. Within one, few are needed.
	maxBulkConns        = 32
	localBulkConns      = 2
	maxBulkWithSuspects = 3 * maxBulkConns // with the suspect ones
	// A bulk connection's window bounds its unanswered chunks, and grows as they are taken.
	firstWindow = 256 << 10
	maxWindow   = 1 << 20
	// spareWindow is the first for a connection that stands in for a stalled one. That may only be slow, and still be sending the same chunks.
	spareWindow = 64 << 10
	// controlWindow is for when no bulk connection can be had: slow, but acknowledgements barely wait.
	controlWindow = 64 << 10
	bulkIdleTime  = 15 * time.Second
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
	crowded bool // it stalled while the link was delivering, so it may only have too small a share
}

func (c *conn) carry(k chunk, now time.Duration) {
	if c.inFlight == 0 {
		c.movedAt = now
	}
	if ceiling := c.link.ceiling; ceiling != nil {
		k.ticket = ceiling.Sending(c.link.inFlight())
	}
	k.sentAt, c.crowded = now, false
	c.chunks, c.inFlight = append(c.chunks, k), c.inFlight+len(k.data)
	c.sendLabel(&k)
	c.enqueue(k.head(), k.data)
}

func (c *conn) chunkTaken(now time.Duration) {
	if len(c.chunks) == 0 {
		return
	}
	size := len(c.chunks[0].data)
	if l := c.link; l.isPaced(&c.chunks[0]) && l.queue.bytes > 0 && l.pacing.window != nil {
		l.pacing.delivered(size, now-c.chunks[0].sentAt)
	}
	if ceiling := c.link.ceiling; ceiling != nil {
		ceiling.Delivered(size, c.chunks[0].ticket, now-c.chunks[0].sentAt)
	}
	c.link.noteSpacing(&c.chunks[0], now)
	*c.chunks[0].taken = true
	late := c.stalled
	c.chunks[0], c.chunks = chunk{}, c.chunks[1:]
	c.inFlight, c.window = c.inFlight-size, min(c.window+size, maxWindow)
	c.stalled = c.stalled && c.inFlight > 0
	c.movedAt, c.link.progressAt, c.link.takenAt = now, now, now
	if late {
		c.link.tookLate(c, now)
	}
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
	for _, c := range l.bulkConns {
		if !c.stalled {
			bytes += c.inFlight
		}
	}
	return bytes
}

// newWindow is the window of a connection that has just opened.
func (l *link) newWindow() int {
	if slices.ContainsFunc(l.bulkConns, func(c *conn) bool { return c.stalled && c.inFlight > 0 }) {
		return spareWindow
	}
	return firstWindow
}

// patience is how long a bulk connection may take to answer. It is capped, since one stall can leave a huge round trip behind.
func (l *link) patience() time.Duration {
	return min(max(time.Second, 4*l.policy.RoundTrip()), closeAfter)
}

// isFull reports whether chunks are being taken, and more bulk connections are getting on with theirs than have none.
// A connection that is late then, even the control connection, probably has only a small share of the link.
// Copies of its chunks, on yet more connections, would make every share smaller.
func (l *link) isFull(now time.Duration) bool {
	moving, idle := 0, 0
	for _, c := range l.bulkConns {
		switch {
		case c.inFlight > 0 && now-c.movedAt <= l.patience():
			moving++
		case c.inFlight == 0 && !c.stalled:
			idle++
		}
	}
	return moving > idle && now-l.takenAt < suspectAfter
}

// dispatch hands out the waiting chunks evenly, and sees to it that there are enough bulk connections.
func (l *link) dispatch(now time.Duration) {
	if l.queue.bytes == 0 || l.removed {
		return
	}
	load := l.queue.bytes + l.inFlight()
	justReset := len(l.bulkConns) == 0 && now-l.policy.DirectAt() < l.patience() // Their handshakes need not wait for the control connection's.
	if justReset || l.controlConn() != nil && l.controlConn().Hearing(now) {
		l.provide(min(1+(load+chunkSize-1)/chunkSize, l.usefulConns()), now)
	}
	// A socket's buffer would swallow far more than its share before the other bulk connections connect.
	share := load
	if l.dialling > 0 && !l.dialsFail {
		share = max(1, load/(l.dialling+l.openCount()))
	}
	for l.queue.bytes > 0 && l.carryNext(share, now) {
	}
	if l.policy.Direct() && l.dialsFail && !slices.ContainsFunc(l.bulkConns, l.trusts) {
		for l.queue.bytes > 0 && !l.controlConn().stalled && l.controlConn().inFlight < controlWindow {
			l.controlConn().carry(l.queue.pop(), now)
		}
	}
}

// carryNext reports false if the next chunk must wait.
func (l *link) carryNext(share int, now time.Duration) bool {
	if l.ceiling == nil {
		l.ceiling = congestion.NewCeiling(l.policy.RoundTrip())
	}
	if l.isPaced(&l.queue.chunks[0]) {
		return l.carryCopy(now)
	}
	c := l.emptiestBulkConn(nil)
	if c == nil || c.inFlight >= share || !l.isLocal() && !l.ceiling.HasRoom(l.inFlight()) {
		return false
	}
	c.carry(l.queue.pop(), now)
	return true
}

// trusts lets chunks leave with a bulk connection's hello, unless our dials are known to fail.
func (l *link) trusts(c *conn) bool {
	return !c.stalled && !l.leadsToReplaced(c) && (c.Greeted() || !l.dialsFail)
}

// leadsToReplaced reports whether a later process has taken the place of the one at a connection's other end.
// That one may live on, and would take the chunks that are meant for its replacement.
func (l *link) leadsToReplaced(c *conn) bool {
	return c.Greeted() && l.policy.Direct() && c.PeerStarted() < l.policy.PeerStarted()
}

func (l *link) emptiestBulkConn(except *conn) (best *conn) {
	for _, c := range l.bulkConns {
		if c != except && l.trusts(c) && c.inFlight < c.window && (best == nil || c.inFlight < best.inFlight) {
			best = c
		}
	}
	return best
}

func (l *link) openCount() (n int) {
	for _, c := range l.bulkConns {
		if !c.stalled {
			n++
		}
	}
	return n
}

// provide gets a number of bulk connections: by dialling, and by asking the other end to if that fails.
func (l *link) provide(count int, now time.Duration) {
	count = min(count, maxBulkConns)
	l.openBulkConns(count, now)
	if (l.addr == "" || l.dialsFail) && now >= l.nextAskAt {
		l.nextAskAt = now + l.patience()
		l.askForBulkConns(l.mesh.config.Self, count)
	}
}

// askForBulkConns has this link's node dial bulk connections to the named one.
func (l *link) askForBulkConns(to string, count int) {
	if l.controlConn() != nil {
		w := wire.Writer{kindOpenBulk}
		w.Text(to)
		w.Count(count)
		l.controlConn().enqueue(w, nil)
	}
}

func (l *link) openBulkConns(count int, now time.Duration) {
	if l.addr == "" || now < l.nextBulkDialAt {
		return
	}
	if l.isLocal() {
		count = min(count, localBulkConns)
	}
	if l.dialsFail {
		count = min(count, l.openCount()+1) // one finds out whether they still do
	}
	addr, dialGeneration := l.addr, l.dialGeneration
	for open := l.openCount(); open+l.dialling < count && l.makeRoom(); l.dialling++ {
		l.dialledAt = now
		l.mesh.running.Go(func() { l.dial(addr, forBulk, dialGeneration, patientDial) })
	}
}

// renewBulkConns dials again the bulk connections that a cut or a slow period has left suspect or half open.
// A handshake begun then may take seconds more, or never end, and would hold its place meanwhile.
func (l *link) renewBulkConns(now time.Duration) {
	wanted, full := l.dialling, l.isFull(now)
	for _, c := range l.bulkConns {
		if c.Dialled() {
			wanted++
		}
		if !c.Greeted() && !full {
			c.recall()
		}
	}
	l.dialGeneration++
	l.dialling, l.dialsFail, l.nextBulkDialAt, l.nextAskAt = 0, false, 0, 0
	l.openBulkConns(min(wanted, l.usefulConns()), now)
	l.dispatch(now)
}

// makeRoom closes the oldest suspect bulk connections until one more fits, and reports whether it does.
// It may take many, for the other end's dials are not held to the limit.
func (l *link) makeRoom() bool {
	for len(l.bulkConns)+l.dialling >= maxBulkWithSuspects {
		i := slices.IndexFunc(l.bulkConns, func(c *conn) bool { return c.stalled })
		if i < 0 {
			return false
		}
		l.drop(l.bulkConns[i])
	}
	return true
}

func (l *link) bulkConnFailed(now time.Duration) { l.dialsFail, l.nextBulkDialAt = true, now+dialEvery }

// maintainBulkConns recalls the chunks of bulk connections that have stalled, and closes the dead and the idle.
// As with control connections, suspicion comes long before closing: on a busy machine every bulk connection is late at once.
func (l *link) maintainBulkConns(now time.Duration) {
	if l.dialling > 0 && now-l.dialledAt > l.patience() && l.openCount() == 0 {
		l.dialsFail = true // not even TCP answers
	}
	for _, c := range l.controlConns() {
		if c.inFlight > 0 && !c.Works(now) {
			c.recall()
		}
	}
	if !l.policy.Direct() {
		l.dialsFail = false // what failed during a cut says nothing about afterwards
	}
	full, lateAfter := l.isFull(now), l.patience()
	if full {
		lateAfter = closeAfter
	}
	for i := len(l.bulkConns) - 1; i >= 0; i-- {
		c := l.bulkConns[i]
		quiet := now - max(c.movedAt, c.LastSign())
		lostWithControlConn := !full && !l.policy.Direct() && c.Opened() <= l.policy.DirectAt() && !c.Hearing(now)
		switch {
		case quiet > bulkIdleTime || c.stalled && quiet > patientDial:
			c.abandonUnsent()
			l.drop(c)
		case l.leadsToReplaced(c):
			c.recall()
		case c.stalled:
			c.stalled = c.inFlight > 0 || !c.Hearing(now)
		case !c.Greeted() && now-c.Opened() > lateAfter:
			l.bulkConnFailed(now)
			c.recall()
		case lostWithControlConn || c.inFlight > 0 && now-c.movedAt > lateAfter:
			c.crowded = l.takenAt-c.movedAt > suspectAfter/2
			c.recall()
		}
	}
}
