package api

import (
	"quillmesh.dev/quillmesh/internal/front/conns"
	"quillmesh.dev/quillmesh/internal/node/feed"
)

// directStream is a watch's stream as its feed writes to it, with no wait for the client. Only one goroutine has it at a time.
type directStream struct {
	out    *stream
	socket *conns.Socket // nil if only the handler writes
	err    error
}

// write is a feed.DirectWriter. The stream checks the caller's right, as for any other write.
func (d *directStream) write(events []feed.Chunk) (left []feed.Chunk, keepsUp bool) {
	left = events
	behind := d.socket.Hurry(func() { left, d.err = nil, d.out.send(events...) })
	return left, !behind && d.err == nil
}

// takeOver is for the handler, before it writes. It finishes what the feed began.
func (d *directStream) takeOver() error {
	if d.socket == nil || d.err != nil {
		return d.err
	}
	return d.socket.Drain()
}
