package api

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/eager"
)

// unreadFor is how long a stream may go unread before it is dropped.
const unreadFor = 10 * time.Second

func (s *server) watch(c *call) error {
	q := c.query()
	since, withCursors := q.Get("since"), q.flag("cursors")
	if q.err != nil {
		return q.err
	}
	ctx, cancel := context.WithCancel(c.r.Context())
	defer cancel()
	defer context.AfterFunc(s.life, cancel)()

	watcher, err := s.node.Watch(ctx, c.doc, since)
	if err != nil {
		return err
	}
	defer watcher.Close()

	h := c.w.Header()
	h.Set("Content-Type", "text/event-stream")
	h.Set("Cache-Control", "no-store")
	h.Set("X-Accel-Buffering", "no")
	if c.r.ProtoMajor == 1 {
		// A stream ends with its connection, so it needs no chunks, which would make three writes of one.
		h.Set("Transfer-Encoding", "identity")
	}
	out := &stream{out: patientWriter{w: c.w}, huge: s.huge}
	if out.send() != nil || c.r.Method == http.MethodHead {
		return nil
	}
	var relay sync.WaitGroup
	if withCursors {
		relay.Go(func() { s.cursors.relay(ctx, c.doc, out) })
	}
	socket := eager.Under(c.r)
	offer := func(events [][]byte) bool { return !c.who.lapsed() && out.send(events...) == nil && socket.KeepsUp() }
	for !c.who.lapsed() {
		events, err := watcher.Next(ctx)
		if err != nil || out.send(events...) != nil {
			break
		}
		if socket != nil && socket.Hurry(func() { watcher.Lend(ctx, offer) }) != nil {
			break
		}
	}
	cancel()
	relay.Wait()
	return nil
}

// stream is a response that is flushed as it goes, and that two goroutines may write.
type stream struct {
	mu   sync.Mutex
	out  patientWriter
	huge *spacing
}

func (s *stream) send(chunks ...[]byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out.extend()
	for _, chunk := range chunks {
		if err := s.write(chunk); err != nil {
			return err
		}
	}
	return http.NewResponseController(s.out.w).Flush()
}

func (s *stream) write(chunk []byte) error {
	if len(chunk) < hugeEvent {
		_, err := s.out.Write(chunk)
		return err
	}
	for piece := range slices.Chunk(chunk, hugePiece) {
		s.huge.wait()
		if _, err := s.out.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

// patientWriter waits as long as the client keeps reading, however large the response.
type patientWriter struct {
	w        http.ResponseWriter
	extended time.Time // zero until the response has begun
}

func (p *patientWriter) extend() {
	if time.Since(p.extended) > time.Second {
		setWriteDeadline(p.w, unreadFor)
		p.extended = time.Now()
	}
}

func (p *patientWriter) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		p.extend()
		var n int
		n, err = p.w.Write(b[written:min(len(b), written+textPiece)])
		written += n
	}
	return written, err
}
