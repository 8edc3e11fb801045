package peer

import (
	"encoding/binary"
	"errors"
	"time"

	"quillmesh.dev/quillmesh/internal/wire"
)

// After the hello, every record begins with its kind. A node ignores a kind that it does not know,
// and whatever follows the fields that it knows of a heartbeat, an advertisement or a request for bulk connections.
const (
	kindMessage       byte = iota // topic, payload
	kindForward                   // to, topic, payload: asks a relay
	kindForwarded                 // from, topic, payload: comes from a relay
	kindBeat                      // see routes.Heartbeat
	kindAdvertisement             // the names that the sender reaches directly
	kindGoodbye                   // the sender has given up on this connection
	kindChunk                     // see chunk
	kindChunkTaken                // answers each chunk, in order
	kindOpenBulk                  // to, count: asks the receiver to dial bulk connections
	kindPieces                    // see repetition.go
	kindPiecesTaken               // answers each of those, in order
	kindProbe                     // the sender's clock
	kindProbeAnswer               // the same again
	kindLabel                     // see label
	kindTwins                     // see twinNews
)

var errGoodbye = errors.New("closed by the other end")

// appendHead leaves name out of a kindMessage.
func appendHead(head []byte, kind byte, name string, topic Topic) []byte {
	head = append(head, kind)
	if kind != kindMessage {
		head = append(binary.AppendUvarint(head, uint64(len(name))), name...)
	}
	return binary.AppendUvarint(head, uint64(topic))
}

func (c *conn) sendMessage(kind byte, name string, topic Topic, payload []byte) {
	var room [64]byte
	if head := appendHead(room[:0], kind, name, topic); !c.link.repeatMessage(head, payload) {
		c.enqueue(head, payload)
	}
}

func readTopic(r *wire.Reader) Topic { return Topic(r.Uint()) }

// handle acts on one record. An error ends the connection.
func (c *conn) handle(record []byte) error {
	r := wire.NewReader(record)
	switch kind := r.Byte(); kind {
	case kindMessage, kindForward, kindForwarded:
		c.handleMessage(kind, r)
	case kindChunk:
		c.handleChunk(r)
	case kindLabel:
		c.heardLabel = readLabel(r)
	case kindPieces:
		c.handlePieces(r)
	case kindGoodbye:
		return errGoodbye
	default:
		c.handleControl(kind, r)
	}
	return r.Err()
}

func (c *conn) handleMessage(kind byte, r *wire.Reader) {
	m, name := c.link.mesh, c.link.name
	if kind != kindMessage {
		name = r.Text()
	}
	topic := readTopic(r)
	switch {
	case r.Err() != nil:
	case c.isDisplaced():
		c.tellDisplaced()
	case kind == kindForward:
		if l := m.find(name); l != nil {
			l.forward(c.link.name, topic, r.Rest())
		}
	case kind == kindMessage || m.knows(name):
		m.config.Receive(name, topic, r.Rest())
	}
}

func (c *conn) handleControl(kind byte, r *wire.Reader) {
	m := c.link.mesh
	m.mu.Lock()
	defer m.mu.Unlock()
	switch kind {
	case kindBeat:
		c.link.policy.Heartbeat(c.Conn, readHeartbeat(r), m.now())
	case kindAdvertisement:
		c.link.policy.Advertisement(c.Conn, readAdvertisement(r), m.now())
	case kindChunkTaken:
		c.chunkTaken(m.now())
	case kindProbe:
		c.sendProbe(kindProbeAnswer, time.Duration(r.Int()))
	case kindProbeAnswer:
		if sentAt, window := time.Duration(r.Int()), c.link.pacing.window; window != nil {
			window.Probed(sentAt, m.now())
		}
	case kindPiecesTaken:
		c.piecesTaken(m.now())
	case kindTwins:
		c.link.yieldToTwins(r)
	case kindOpenBulk:
		if l, count := m.links[r.Text()], int(r.Below(maxBulkConns+1)); l != nil {
			l.openBulkConns(count, m.now())
		}
	}
}
