package api

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	manyFiles = 1 << 20
	// ownFiles is enough for a node's disk and its peer port.
	ownFiles = 4096
	// lookEvery is how often a full node looks for connections to close.
	lookEvery = 50 * time.Millisecond
)

// Limit keeps clients' connections from taking the file descriptors that a node needs for itself.
// When they have all that they may, idle ones make way for new ones.
func Limit(listener net.Listener) net.Listener {
	files := fileLimit()
	// A request is answered sooner than that, and a watch hears of its status every second.
	return newDoor(listener, max(files/2, files-ownFiles), answerWithin)
}

type door struct {
	net.Listener
	places    int
	idleAfter time.Duration
	opened    time.Time
	closed    atomic.Bool

	mu      sync.Mutex
	tenants map[*tenant]struct{}
}

func newDoor(listener net.Listener, places int, idleAfter time.Duration) *door {
	return &door{Listener: listener, places: places, idleAfter: idleAfter, opened: time.Now(), tenants: map[*tenant]struct{}{}}
}

// Accept makes room only once somebody wants it.
func (d *door) Accept() (net.Conn, error) {
	conn, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	t := &tenant{Conn: conn, door: d}
	for !d.admit(t) {
		if d.closed.Load() {
			conn.Close()
			return nil, net.ErrClosed
		}
		if d.closeIdle() == 0 {
			time.Sleep(lookEvery)
		}
	}
	return t, nil
}

func (d *door) Close() error {
	d.closed.Store(true)
	return d.Listener.Close()
}

func (d *door) admit(t *tenant) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.tenants) >= d.places {
		return false
	}
	t.touch()
	d.tenants[t] = struct{}{}
	return true
}

// closeIdle frees up to a sixteenth of the places, since finding any may take a look at all.
func (d *door) closeIdle() int {
	var idle []*tenant
	since := int64(time.Since(d.opened) - d.idleAfter)
	d.mu.Lock()
	for t := range d.tenants {
		if t.used.Load() < since {
			if idle = append(idle, t); len(idle) > d.places/16 {
				break
			}
		}
	}
	d.mu.Unlock()
	for _, t := range idle {
		t.Close()
	}
	return len(idle)
}

// tenant is a connection that knows when it last carried anything.
type tenant struct {
	net.Conn
	door *door
	used atomic.Int64 // since the door opened
}

func (t *tenant) touch() { t.used.Store(int64(time.Since(t.door.opened))) }

func (t *tenant) Read(b []byte) (int, error)  { defer t.touch(); return t.Conn.Read(b) }
func (t *tenant) Write(b []byte) (int, error) { t.touch(); return t.Conn.Write(b) }

// CloseWrite lets net/http see a refusal delivered before it hangs up.
func (t *tenant) CloseWrite() error {
	if c, ok := t.Conn.(interface{ CloseWrite() error }); ok {
		return c.CloseWrite()
	}
	return nil
}

func (t *tenant) Close() error {
	err := t.Conn.Close()
	t.door.mu.Lock()
	defer t.door.mu.Unlock()
	delete(t.door.tenants, t)
	return err
}
