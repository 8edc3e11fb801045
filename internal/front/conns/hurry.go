package conns

import (
	"net/http"
	"sync"
	"syscall"
)

// outlet is the writing side of a trackedConn.
type outlet struct {
	mu      sync.Mutex      // held throughout a write, however long that waits
	raw     syscall.RawConn // set while writes must not wait
	backlog []byte          // what the system would not take then
}

// Socket lets a goroutine that serves many clients write to one of them, with no risk of waiting for it.
// That works below TLS and net/http, neither of which can go on after a short write.
type Socket struct {
	conn *trackedConn
	raw  syscall.RawConn
}

// SocketOf returns nil if a request shares its connection, as in HTTP/2, or if no Limiter accepted that.
func SocketOf(r *http.Request) *Socket {
	c, _ := r.Context().Value(connKey{}).(*trackedConn)
	if c == nil || r.ProtoMajor != 1 || !canHurry {
		return nil
	}
	if system, ok := c.Conn.(syscall.Conn); ok {
		if raw, err := system.SyscallConn(); err == nil {
			return &Socket{c, raw}
		}
	}
	return nil
}

// Hurry calls write, during which the connection keeps in memory whatever the system will not take at once.
// If it has kept any, the client is behind, and Drain must follow. It is also behind if another write is waiting for it,
// as TLS's own messages may, and then write is not called.
func (s *Socket) Hurry(write func()) (behind bool) {
	o := &s.conn.outlet
	if !o.mu.TryLock() {
		return true
	}
	o.raw = s.raw
	o.mu.Unlock()
	defer func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.raw, behind = nil, len(o.backlog) > 0
	}()
	write()
	return
}

// Drain waits until the system has taken what Hurry kept, or the write deadline passes.
func (s *Socket) Drain() error {
	_, err := s.conn.Write(nil)
	return err
}

func (c *trackedConn) Write(b []byte) (int, error) {
	c.touch()
	o := &c.outlet
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.raw != nil {
		return o.writeOrKeep(b)
	}
	if len(o.backlog) > 0 {
		n, err := c.Conn.Write(o.backlog)
		if err != nil {
			o.backlog = o.backlog[n:]
			return 0, err
		}
		o.backlog = nil
	}
	if len(b) == 0 {
		return 0, nil
	}
	return c.Conn.Write(b)
}

func (o *outlet) writeOrKeep(b []byte) (taken int, err error) {
	if len(o.backlog) == 0 {
		if taken, err = writeNow(o.raw, b); err != nil {
			return taken, err
		}
	}
	o.backlog = append(o.backlog, b[taken:]...)
	return len(b), nil
}
