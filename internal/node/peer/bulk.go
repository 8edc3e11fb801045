package peer

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/congestion"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	// minBulk is the size up to which a bulk connection would be slower than the control connection, and help nobody.
	minBulk = 8 << 10
	// Chunks wait this long on a link that is down, and longer on one that is up but takes none.
	abandonAfter = 6 * time.Second
	stuckAfter   = 30 * time.Second
)

// bulk is a link's queue of chunks, and the bulk connections that carry them.
type bulk struct {
	queue        chunkQueue
	progressAt   time.Duration // when a chunk was last taken, or none was waiting
	takenAt      time.Duration // when one was last taken
	pacing       pacing
	ceiling      *congestion.Ceiling // nil while the link is idle
	greetedStart int64               // when the latest process at the other end started

	bulkConns      []*conn
	dialGeneration uint64 // counts the link's recoveries, and numbers its bulk connections
	dialling       int    // in this dial generation
	dialsFail      bool   // our last bulk connection got no answer
	dialledAt      time.Duration
	nextBulkDialAt time.Duration
	nextAskAt      time.Duration
}

// SendBulk queues a large message and never blocks. The payload must not change afterwards.
// It travels beside the small messages, and in no order with them or with other large ones.
// It survives broken bulk connections and a change of route, and is dropped after some seconds without one,
// or if it would make more than Config.MaxWaiting bytes wait for one link.
func (m *Mesh) SendBulk(to string, topic Topic, payload []byte) {
	if len(payload) <= minBulk {
		m.Send(to, topic, payload)
		return
	}
	m.sendLarge(to, topic, Copy{}, payload)
}

func (m *Mesh) sendLarge(to string, topic Topic, about Copy, payload []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.queueLarge(to, topic, about, payload, m.now())
}

func (m *Mesh) queueLarge(to string, topic Topic, about Copy, payload []byte, now time.Duration) {
	l := m.links[to]
	k := chunk{largeMessage: largeMessage{m.config.Self, to, rand.Uint64(), topic, len(payload)}, Copy: about, queuedAt: now}
	if l == nil || about.Answers != 0 && m.isAnswering(k) {
		return
	}
	l = l.carrier(&k, now)
	if !l.hasRoomFor(len(payload), k.Need) {
		m.config.Log.Warn("dropped a large message: too much is waiting", "peer", to, "bytes", len(payload))
		return
	}
	for k.index = range k.chunks() {
		k.data = payload[k.index*chunkSize : min((k.index+1)*chunkSize, k.size)]
		l.queue.push(k)
	}
	l.dispatch(now)
}

// hasRoomFor keeps half of the room from the ledger, which all shards ask for at once.
func (l *link) hasRoomFor(bytes int, need mesh.Need) bool {
	waiting, room := l.queue.bytes+bytes, cmp.Or(l.mesh.config.MaxWaiting, MaxBulk)
	if need == mesh.ForLedger {
		room /= 2
	}
	return waiting <= MaxBulk && (l.queue.bytes == 0 || waiting <= room)
}

// Warm dials a share, up to 1, of a link's bulk connections ahead of need, which saves a large message one round
// trip, or two with TLS. Bulk connections carry both ways, so either end may call it. Unused, they close in 15 s.
func (m *Mesh) Warm(to string, share float64) {
	count := int(math.Ceil(share * maxBulkConns))
	m.mu.Lock()
	defer m.mu.Unlock()
	l, now := m.links[to], m.now()
	if l == nil {
		return
	}
	if via := l.via(); via != nil {
		via.askForBulkConns(to, count)
		l = via
	}
	for _, c := range l.bulkConns {
		if c.inFlight == 0 {
			c.movedAt = now
		}
	}
	l.provide(count, now)
}

// carrier is the link that takes this node's chunks for l. Bulk connections may come up before the control connection.
// A copy waits for connections that were only reset: a relay would take it faster than it can pass it on, over the line that the other two sites rely on.
func (l *link) carrier(k *chunk, now time.Duration) *link {
	if bypass := l.policy.Bypass(); bypass != nil && k.Need <= mesh.ForVote {
		return bypass.Transport().(*link)
	}
	if k.isCopy() && now-l.policy.DirectAt() < l.patience() {
		return l
	}
	for _, c := range l.bulkConns {
		if c.Hearing(now) && !c.stalled {
			return l
		}
	}
	if via := l.via(); via != nil {
		return via
	}
	return l
}

// handleChunk delivers a chunk, or relays it without waiting for the rest of its large message.
func (c *conn) handleChunk(r *wire.Reader) {
	m, k := c.link.mesh, readChunk(r)
	if r.Err() != nil {
		return
	}
	c.enqueue([]byte{kindChunkTaken}, nil)
	if c.isDisplaced() {
		return
	}
	if c.heardLabel.id == k.id {
		k.Answers = c.heardLabel.answers
	}
	if k.to != m.config.Self {
		m.relayChunk(c.link, k)
	} else if m.knows(k.from) {
		m.config.Arriving(k.from, k.size, k.Answers)
		if k.isCopy() {
			m.inflow.add(len(k.data), m.now())
		}
		if payload := m.assembly.add(k, m.now()); payload != nil {
			m.config.Receive(k.from, k.topic, payload)
		}
	}
}

func (m *Mesh) relayChunk(from *link, k chunk) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l := m.links[k.to]; l != nil && k.from == from.name && l.hasRoomFor(len(k.data), k.Need) {
		k.queuedAt = m.now()
		l.queue.push(k)
		l.dispatch(m.now())
	}
}

// maintainBulk runs on each tick.
func (l *link) maintainBulk(now time.Duration) {
	l.maintainBulkConns(now)
	l.maintainPacing(now)
	if l.queue.bytes+l.inFlight() == 0 && now-l.takenAt > bulkIdleTime {
		l.ceiling = nil
	}
	if l.queue.bytes == 0 {
		l.queue = chunkQueue{}
		if l.inFlight() == 0 {
			l.progressAt = now
		}
		return
	}
	if !l.policy.Direct() {
		l.reroute(now)
	}
	l.progressAt = cmp.Or(l.progressAt, now)
	down := now-max(l.progressAt, l.policy.DirectAt(), l.mesh.router.ThawedAt()) > abandonAfter
	if l.queue.bytes > 0 && (down || now-l.progressAt > stuckAfter) {
		l.mesh.config.Log.Warn("dropped large messages: the link takes none", "peer", l.name, "bytes", l.queue.bytes)
		l.queue = chunkQueue{}
	}
	l.dispatch(now)
}

// undelivered says, for each node, how long the oldest of this node's large messages to it has been on its way.
// One that goes through a relay counts until the relay has it.
// Texts, history and the ledger do not count. They may wait for as long as a refill lasts, and entries that were lost must be sent again sooner.
func (m *Mesh) undelivered(now time.Duration) map[string]time.Duration {
	ages := map[string]time.Duration{}
	for chunks := range m.unanswered {
		for i := range chunks {
			if k := &chunks[i]; k.from == m.config.Self && k.Need <= mesh.ForVote {
				ages[k.to] = max(ages[k.to], now-k.queuedAt)
			}
		}
	}
	return ages
}

// unanswered yields the chunks that are queued or in flight.
func (m *Mesh) unanswered(yield func([]chunk) bool) {
	for _, l := range m.links {
		if !yield(l.queue.chunks) {
			return
		}
		for _, c := range slices.Concat(l.bulkConns, l.controlConns()) {
			if !c.stalled && !yield(c.chunks) {
				return
			}
		}
	}
}

// reroute moves this node's own chunks to whichever link should now carry them.
func (l *link) reroute(now time.Duration) {
	m, waiting := l.mesh, l.queue.chunks
	l.queue = chunkQueue{}
	for _, k := range waiting {
		if to := m.links[k.to]; to != nil && k.from == m.config.Self {
			to.carrier(&k, now).queue.push(k)
		} else if to != nil {
			l.queue.push(k)
		}
	}
}
