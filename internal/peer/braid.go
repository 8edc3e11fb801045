package peer

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/wire"
)

// On one connection a lost packet holds up all that follows it, and halves the rate. So a link
// that loses packets is braided: its small messages leave in batches, each write on a strand that
// has nothing in flight, and each with the two batches before. The receiver takes the first copy.
// A loss then costs the few milliseconds until the next write, and slows only one strand of many.
const (
	// A batch is closed at this size, and then sent once: at such a rate, copies would crowd the link.
	fullBatch = 4 << 10
	// writesPerTrip leaves a quarter of the strands free to stall.
	writesPerTrip = maxStrands * 3 / 4
	// remembered batches are some seconds' worth. A copy that is later still is delivered again.
	remembered = 4096
)

// braid is the sending side.
type braid struct {
	on atomic.Bool

	lastID  uint64   // starts at random, so as not to repeat the last process's
	earlier [2]batch // to be sent again

	mu      sync.Mutex // guards the rest
	waiting []wire.Writer
	due     bool // a write is
	wroteAt time.Duration
	gap     time.Duration // between writes
}

// batch is messages, each with its length.
type batch struct {
	id       uint64
	messages []byte
}

// braidMessage reports whether the braid takes a message, in place of the trunk.
func (l *link) braidMessage(head, payload []byte) bool {
	b := &l.braid
	if !b.on.Load() || len(payload) > chunkSize {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if n := len(b.waiting); n == 0 || len(b.waiting[n-1]) >= fullBatch || len(payload) >= fullBatch {
		b.waiting = append(b.waiting, nil)
	}
	last := &b.waiting[len(b.waiting)-1]
	last.Count(len(head) + len(payload))
	*last = append(append(*last, head...), payload...)
	if !b.due {
		b.due = true
		time.AfterFunc(b.wroteAt+b.gap-l.mesh.now(), func() {
			l.mesh.mu.Lock()
			defer l.mesh.mu.Unlock()
			l.writeWaiting(l.mesh.now())
		})
	}
	return true
}

func (l *link) writeWaiting(now time.Duration) {
	b := &l.braid
	b.mu.Lock()
	waiting := b.waiting
	b.waiting, b.due, b.wroteAt, b.gap = nil, false, now, max(time.Millisecond, l.strands.roundTrip/writesPerTrip)
	b.mu.Unlock()
	for _, messages := range waiting {
		b.lastID++
		l.writeBatch(batch{b.lastID, messages}, now)
	}
}

// repeatLast sends the copies that no new message has come to carry.
func (l *link) repeatLast(now time.Duration) {
	b := &l.braid
	b.mu.Lock()
	idle := !b.due && now-b.wroteAt >= b.gap
	b.mu.Unlock()
	if idle {
		l.writeBatch(batch{}, now)
	}
}

// writeBatch sends a batch, which may be empty, behind the earlier ones.
func (l *link) writeBatch(next batch, now time.Duration) {
	b := &l.braid
	record := wire.Writer{kindBatches}
	for _, each := range []batch{b.earlier[0], b.earlier[1], next} {
		if each.messages != nil {
			record.Fixed64(each.id)
			record.Bytes(each.messages)
		}
	}
	if len(next.messages) >= fullBatch {
		next = batch{}
	}
	b.earlier = [2]batch{b.earlier[1], next}
	if len(record) > 1 {
		l.writeStrand(record, now)
	}
}

// unbraid is the receiving side.
type unbraid struct {
	mu   sync.Mutex // held while delivering, so that batches which came in order stay so
	seen *[remembered]uint64
}

func (c *conn) handleBatches(r *wire.Reader) {
	c.enqueue([]byte{kindBatchesTaken}, nil)
	u := &c.link.unbraid
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.seen == nil {
		u.seen = new([remembered]uint64)
	}
	for len(r.Rest()) > 0 {
		id, messages := r.Fixed64(), r.Bytes()
		if seen := &u.seen[id%remembered]; *seen != id && r.Err() == nil {
			if *seen = id; c.handleBatch(wire.NewReader(messages)) != nil {
				r.Fail()
			}
		}
	}
}

func (c *conn) handleBatch(messages *wire.Reader) error {
	for len(messages.Rest()) > 0 {
		r := wire.NewReader(bytes.Clone(messages.Bytes())) // Receive may keep it
		if c.handleMessage(byte(r.Below(uint64(kindForwarded)+1)), r); r.Err() != nil {
			return r.Err()
		}
	}
	return nil
}
