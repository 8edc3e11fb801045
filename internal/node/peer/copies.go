package peer

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/congestion"
	"quillmesh.dev/quillmesh/internal/node/routes"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Copy describes a message that brings another node up to date.
type Copy struct {
	Need mesh.Need
	// Answers names the request, if it is not zero. A second answer on one topic is dropped while the first is on its way.
	Answers uint64
}

// SendCopy is SendBulk for a message of any size that no edit waits for. Between sites it takes only what the line has to spare.
func (m *Mesh) SendCopy(to string, topic Topic, about Copy, payload []byte) {
	m.sendLarge(to, topic, about, payload)
}

// pacing spaces out a link's copies.
type pacing struct {
	window *congestion.Window // nil until the link has worked
	since  time.Duration      // when that was made, or last used
	timer  *time.Timer
	narrow bool // the line has jammed
	// It trickles from when a number of chunks have come far apart, until as many have come close together.
	trickles bool
	farApart int
}

// pacesAll reports whether the chunks of edits are paced too.
func (p *pacing) pacesAll() bool { return p.narrow || p.trickles }

// isPaced reports whether a chunk waits for the window. Whatever does must also widen it, or a line that was narrow once would seem so for ever.
func (l *link) isPaced(k *chunk) bool { return k.isCopy() && !l.isLocal() || l.pacing.pacesAll() }

// delivered follows a paced chunk. A line that takes as much as any new link is offered is narrow no more.
func (p *pacing) delivered(bytes int, took time.Duration) {
	p.window.Delivered(bytes, took)
	p.narrow = p.narrow && !p.window.IsWide()
}

func (k *chunk) isCopy() bool { return k.Need != mesh.ForEdit }

// maintainPacing forgets what was learned of an idle line. It also keeps the round trip, for once another node's copies may have filled the line.
func (l *link) maintainPacing(now time.Duration) {
	p, roundTrip := &l.pacing, l.policy.RoundTrip()
	switch {
	case roundTrip == 0:
	case p.window == nil || now-p.since > bulkIdleTime:
		*p = pacing{window: congestion.New(roundTrip), since: now, timer: p.timer}
	default:
		p.window.Measured(roundTrip)
	}
}

// carryCopy gives the next chunk, which is of a copy, to a bulk connection. It reports false if the chunk must wait.
func (l *link) carryCopy(now time.Duration) bool {
	// Probes have a connection to themselves, so that they wait for the line and not for TCP's window.
	var prober *conn
	for _, c := range l.bulkConns {
		if l.trusts(c) && c.Greeted() {
			prober = c
			break
		}
	}
	p := &l.pacing
	if l.maintainPacing(now); prober == nil || p.window == nil {
		return false
	}
	c := l.emptiestBulkConn(prober)
	if c == nil && l.dialling == 0 {
		c = l.emptiestBulkConn(nil)
	}
	if c == nil || !p.window.HasRoom(l.inFlight()) {
		return false
	}
	if wait := p.window.SendAt() - now; wait > 0 {
		l.dispatchAfter(wait)
		return false
	}
	k := l.queue.pop()
	if p.since = now; p.window.Sending(len(k.data), l.inFlight(), now) {
		prober.sendProbe(kindProbe, now)
	}
	c.carry(k, now)
	return true
}

func (l *link) isLocal() bool { return routes.SiteOf(l.name) == routes.SiteOf(l.mesh.config.Self) }

func (l *link) dispatchAfter(wait time.Duration) {
	if l.pacing.timer != nil {
		l.pacing.timer.Reset(wait)
		return
	}
	l.pacing.timer = time.AfterFunc(wait, func() {
		l.mesh.mu.Lock()
		defer l.mesh.mu.Unlock()
		l.dispatch(l.mesh.now())
	})
}

func (c *conn) sendProbe(kind byte, sentAt time.Duration) {
	w := wire.Writer{kind}
	w.Int(int64(sentAt))
	c.enqueue(w, nil)
}

// isAnswering reports whether a message like this chunk's is still on its way.
func (m *Mesh) isAnswering(like chunk) bool {
	same := func(k chunk) bool { return k.Answers == like.Answers && k.topic == like.topic && k.to == like.to }
	for chunks := range m.unanswered {
		if slices.ContainsFunc(chunks, same) {
			return true
		}
	}
	return false
}

// dropOldCopies runs when a node is greeted. If that is a new process, it will ask for what it needs,
// and should not first be sent all that its predecessor had asked for.
func (l *link) dropOldCopies(started int64) {
	if started <= l.greetedStart {
		return
	}
	if l.greetedStart != 0 {
		l.queue.deleteIf(func(k chunk) bool { return k.isCopy() && k.to == l.name && k.queuedAt <= l.policy.DirectAt() })
	}
	l.greetedStart = started
}
