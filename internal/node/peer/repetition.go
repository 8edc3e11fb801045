package peer

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/node/congestion"
	"quillmesh.dev/quillmesh/internal/wire"
)

// On one connection a lost packet holds up all that follows it, and halves the rate. So a link that
// loses packets uses repetition coding. Its small messages gather in batches, which are cut into pieces. Each piece
// takes a redundant connection that has nothing in flight, along with the two pieces before it if the line has room, and the receiver uses
// the first copy. A loss then costs the few milliseconds until the next write, and slows one redundant connection of many.
const (
	batchEvery = 5 * time.Millisecond
	maxBatch   = 4 << 20
	// pieceSize keeps a write within the three or four packets that loss leaves a connection's window.
	// A batch too large for maxPieces of them has larger pieces, which are sent only once.
	pieceSize = 1400
	maxPieces = 32
	// remembered pieces are some seconds' worth. A copy that is later still is delivered again.
	remembered      = 4096
	warmWindowAfter = 2 * time.Second
)

// repeater is the sending side.
type repeater struct {
	gathers atomic.Bool // messages into batches
	on      atomic.Bool // and has redundant connections for them

	lastID  uint64                       // starts at random, so as not to repeat the last process's
	earlier [congestion.MostCopies]piece // to be sent again
	room    congestion.Redundancy

	mu     sync.Mutex  // guards the rest
	batch  wire.Writer // messages, each with its length
	sentAt time.Duration
}

// piece is one of a batch's, whose ids are consecutive.
type piece struct {
	id           uint64
	index, count int
	data         []byte
}

func (p *piece) write(w *wire.Writer) {
	if p.data != nil {
		w.Fixed64(p.id)
		w.Count(p.count)
		w.Count(p.index)
		w.Bytes(p.data)
	}
}

// record is for a piece that goes alone.
func (p *piece) record() []byte {
	w := wire.Writer{kindPieces}
	p.write(&w)
	return w
}

func readPiece(r *wire.Reader) piece {
	p := piece{id: r.Fixed64(), count: int(r.Below(maxPieces + 1))}
	p.index, p.data = int(r.Below(uint64(p.count))), r.Bytes()
	return p
}

// repeatMessage reports whether a message is sent by repetition, in place of the control connection.
func (l *link) repeatMessage(head, payload []byte) bool {
	b := &l.repeater
	if !b.gathers.Load() {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.batch)+len(payload) > maxBatch {
		return false
	}
	if m := l.mesh; b.batch == nil {
		time.AfterFunc(b.sentAt+batchEvery-m.now(), func() {
			m.mu.Lock()
			defer m.mu.Unlock()
			l.sendBatch(m.now())
		})
	}
	b.batch.Count(len(head) + len(payload))
	b.batch = append(append(b.batch, head...), payload...)
	return true
}

func (l *link) sendBatch(now time.Duration) {
	b := &l.repeater
	b.mu.Lock()
	batch := b.batch
	b.batch, b.sentAt = nil, now
	b.mu.Unlock()
	parts := slices.Collect(slices.Chunk(batch, max(pieceSize, len(batch)/maxPieces+1)))
	for i, data := range parts {
		b.lastID++
		p := piece{b.lastID, i, len(parts), data}
		if !b.on.Load() {
			l.sendAndKeep(p, now)
			continue
		}
		b.room.Sending()
		l.warmWindow(p, now)
		l.sendPiece(p, now)
	}
}

// warmWindow copies pieces to the control connection once the losses have stopped, as many as it keeps up with. The losses have left it
// a window of a few packets, which widens by one each round trip, and only in use. It would choke when repetition ends.
func (l *link) warmWindow(p piece, now time.Duration) {
	c := l.controlConn()
	if c != nil && now-l.losses.lostAt > warmWindowAfter && c.waited(now) < 2*l.redundantConns.roundTrip && l.repeater.room.TakeCopy() {
		c.sendPieces(p.record(), now)
	}
}

// repeatLast sends the copies that no new message has come to carry.
func (l *link) repeatLast(now time.Duration) {
	b := &l.repeater
	b.mu.Lock()
	idle := b.batch == nil && now-b.sentAt >= batchEvery
	b.mu.Unlock()
	if idle {
		b.room.Sending() // The line has room for what was not sent.
		l.sendPiece(piece{}, now)
	}
}

// sendPiece leaves out the copies that the line has no room for, and all of them if every redundant connection is busy.
func (l *link) sendPiece(next piece, now time.Duration) {
	b := &l.repeater
	earlier := b.earlier
	b.earlier = [2]piece{earlier[1], next}
	if len(next.data) > pieceSize {
		b.earlier[1] = piece{}
	}
	c := l.bestRedundantConn(now)
	if c == nil {
		return
	}
	record := wire.Writer{kindPieces}
	for _, p := range earlier {
		if p.data != nil && len(c.unanswered) == 0 && b.room.TakeCopy() {
			p.write(&record)
		}
	}
	if next.write(&record); len(record) > 1 {
		l.redundantConns.writes++
		c.lastWrite = l.redundantConns.writes
		c.sendPieces(record, now)
	}
}

// reassembler is the receiving side.
type reassembler struct {
	mu     sync.Mutex // held while delivering, so that batches which came in order stay so
	pieces *[remembered]piece
}

// add returns the batch if this piece completes it.
func (u *reassembler) add(p piece) (batch []byte) {
	if u.pieces == nil {
		u.pieces = new([remembered]piece)
	}
	first, slot := p.id-uint64(p.index), func(id uint64) *piece { return &u.pieces[id%remembered] }
	if slot(p.id).id == p.id {
		return nil
	}
	*slot(p.id) = p
	for i := range uint64(p.count) {
		if other := slot(first + i); other.id != first+i || other.data == nil { // not come, or delivered already
			return nil
		}
	}
	for i := range uint64(p.count) {
		batch, slot(first+i).data = append(batch, slot(first+i).data...), nil
	}
	return batch
}

func (c *conn) handlePieces(r *wire.Reader) {
	c.enqueue([]byte{kindPiecesTaken}, nil)
	u := &c.link.reassembler
	u.mu.Lock()
	defer u.mu.Unlock()
	for len(r.Rest()) > 0 {
		if p := readPiece(r); r.Err() == nil && c.handleBatch(wire.NewReader(u.add(p))) != nil {
			r.Fail()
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
