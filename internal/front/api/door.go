package api

import (
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	manyFiles = 1 << 20
	// ownFiles is enough for a node's disk and its links, and again for the strangers at a secure peer port.
	ownFiles = 2048
	// lookEvery is how often a full node looks for connections to close.
	lookEvery = 50 * time.Millisecond
)

// Limit keeps a server's clients from taking the file descriptors that a node needs for itself.
//
// Nor can those who are in keep others out. The last eighth of the places is for passing visits: while
// any of it is taken, idle connections are closed, and new ones end with their first answer.
func Limit(server *http.Server, listener net.Listener, secure bool) net.Listener {
	files := fileLimit()
	own := min(ownFiles, files/4)
	if secure {
		own *= 2
	}
	d := newDoor(listener, files-own, answerWithin) // An edit in the express lane is answered sooner.
	d.keep(server)
	return d
}

type door struct {
	net.Listener
	places    int
	idleAfter time.Duration
	opened    time.Time
	looked    time.Time // belongs to Accept
	closed    atomic.Bool

	mu      sync.Mutex
	tenants map[*tenant]struct{}
}

func newDoor(listener net.Listener, places int, idleAfter time.Duration) *door {
	return &door{Listener: listener, places: places, idleAfter: idleAfter, opened: time.Now(), tenants: map[*tenant]struct{}{}}
}

// keep sees every request but those in the express lane, where a connection that is at work stays.
func (d *door) keep(server *http.Server) {
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if d.crowded() {
			r.Close = true
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if from, ok := conn.RemoteAddr().(address); ok {
			from.tenant.waiting.Store(state == http.StateActive)
		}
	}
}

func (d *door) crowded() bool { return d.free() < d.places/8 }

func (d *door) free() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.places - len(d.tenants)
}

// Accept makes room only once somebody wants it.
func (d *door) Accept() (net.Conn, error) {
	conn, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for d.closeIdle(); d.free() == 0; d.closeIdle() {
		if time.Sleep(time.Millisecond); d.closed.Load() {
			conn.Close()
			return nil, net.ErrClosed
		}
	}
	t := &tenant{Conn: conn, door: d}
	t.touch()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tenants[t] = struct{}{}
	return t, nil
}

func (d *door) Close() error {
	d.closed.Store(true)
	return d.Listener.Close()
}

// closeIdle frees many places at a time, since finding any may take a look at all.
func (d *door) closeIdle() {
	if d.free() > d.places/8 || time.Since(d.looked) < lookEvery {
		return
	}
	d.looked = time.Now()
	var idle []*tenant
	since := int64(time.Since(d.opened) - d.idleAfter)
	d.mu.Lock()
	for t := range d.tenants {
		if t.used.Load() < since && !t.waiting.Load() && len(idle) <= d.places/16 {
			idle = append(idle, t)
		}
	}
	d.mu.Unlock()
	for _, t := range idle {
		t.Close()
	}
}

// tenant is a connection that knows when it last carried anything.
type tenant struct {
	net.Conn
	door    *door
	used    atomic.Int64 // since the door opened
	waiting atomic.Bool  // for net/http's answer, which an operator's request may take long to get
}

// address carries a tenant up through the layers that wrap it.
type address struct {
	net.Addr
	tenant *tenant
}

func (t *tenant) RemoteAddr() net.Addr { return address{t.Conn.RemoteAddr(), t} }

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
