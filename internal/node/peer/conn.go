package peer

import (
	"encoding/binary"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/alarm"
	"quillmesh.dev/quillmesh/internal/node/routes"
)

const (
	// maxSmall is the largest payload that travels on a control connection.
	maxSmall = 256 << 10
	// maxRecord leaves room for a header, and for the route advertisement of a thousand nodes.
	maxRecord = maxSmall + 4<<10
	// maxQueued bounds the bytes waiting for one connection.
	maxQueued = 8 << 20
	// maxWrite is how much is framed at a time, and how large a buffer an idle connection keeps.
	maxWrite = 64 << 10
)

// conn is a control, bulk or redundant connection: a socket with a queue, one goroutine that writes, and one that reads.
type conn struct {
	*routes.Conn // its health
	link         *link
	socket       socket
	purpose      purpose

	flight
	redundantConn
	packets packets // at the last reading

	toldDisplacedAt time.Duration
	sentLabel       label
	heardLabel      label // only for the goroutine that reads

	wake    chan struct{}
	mu      sync.Mutex // guards the rest
	queue   []byte
	spoke   bool // since the last tick
	closing bool
}

func (l *link) newConn(s socket, p purpose, dialled bool, number uint64) *conn {
	if p == forBulk {
		pace(s.tcp)
	}
	now := l.mesh.now()
	c := &conn{link: l, socket: s, purpose: p, flight: flight{movedAt: now, window: l.newWindow()}, wake: make(chan struct{}, 1)}
	c.Conn = routes.NewConn(c, dialled, number, now)
	return c
}

// enqueue adds a record made of two parts, and reports whether there was room.
func (c *conn) enqueue(head, payload []byte) bool {
	c.mu.Lock()
	fits := !c.closing && len(c.queue)+len(payload) <= maxQueued
	if fits {
		c.queue = binary.AppendUvarint(c.queue, uint64(len(head)+len(payload)))
		c.queue = append(append(c.queue, head...), payload...)
		c.spoke = true
	}
	c.mu.Unlock()
	nudge(c.wake)
	return fits
}

// finish closes the connection once its queue is written, or shortly in any case.
func (c *conn) finish() {
	c.mu.Lock()
	c.closing = true
	c.mu.Unlock()
	c.socket.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
	nudge(c.wake)
}

// writeAll sends the hello, and from then on whatever gathered during the previous write.
func (c *conn) writeAll(h hello) {
	defer c.socket.Close()
	var f framer
	var batch []byte
	var nextWrite time.Time
	for out := h.encode(&f); ; <-c.wake {
		if pause := c.pause(); pause > 0 {
			alarm.SleepUntil(nextWrite)
			nextWrite = time.Now().Add(pause)
		}
		c.mu.Lock()
		batch, c.queue = c.queue, batch[:0]
		closing := c.closing
		c.mu.Unlock()
		for rest := batch; len(rest) > 0 || len(out) > 0; out = out[:0] {
			n := min(len(rest), maxWrite)
			out, rest = f.encode(out, rest[:n]), rest[n:]
			if _, err := c.socket.Write(out); err != nil {
				return
			}
		}
		if closing {
			return
		}
		if cap(batch) > maxWrite {
			batch = nil
		}
	}
}

// pause is the least time between two writes on a control connection. It is never more than a small share of the round trip.
func (c *conn) pause() time.Duration {
	if c.purpose != forControl {
		return 0
	}
	return time.Duration(min(c.link.mesh.gather.Load(), int64(c.RoundTrip()/16)))
}

// readAll returns when the connection has failed or been closed.
func (c *conn) readAll(in *unframer) error {
	in.onFrame = c.noteFrame
	for {
		record, err := in.record(maxRecord)
		if err != nil {
			return err
		}
		if err := c.handle(record); err != nil {
			return err
		}
	}
}

func (c *conn) noteFrame() { c.Heard(c.link.mesh.now()) }
