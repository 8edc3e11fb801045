// Package conns bounds what clients' connections can take of a node: its file descriptors, its memory, and its cores for handshakes.
package conns

import (
	"cmp"
	"context"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/capacity"
)

const (
	manyFiles = 1 << 20
	// ownFiles is enough for a node's disk and its links, and again for the strangers at a secure peer port.
	ownFiles = 2048
	// lookEvery is how often a full node looks for connections to close.
	lookEvery = 50 * time.Millisecond
)

// Limit keeps a server's clients from taking the file descriptors that a node needs for itself, or more than a Share of its memory.
//
// Nor can connected clients keep others out. The last eighth of the slots is for short connections: while
// any of it is taken, idle connections are closed, and new ones end with their first answer.
// If all of it is taken, so are those in it that have had time for one.
// That time is idleAfter, within which an edit in the express lane must be answered.
func Limit(server *http.Server, listener net.Listener, share *Share, secure bool, idleAfter time.Duration) net.Listener {
	files := fileLimit()
	own := min(ownFiles, files/4)
	l := NewLimiter(listener, files-own, idleAfter)
	l.share = share
	if secure {
		l.secure, l.slots, l.connBytes = true, l.slots-own, connBytes+tlsBytes
	}
	l.Attach(server)
	return l
}

// Limiter is a listener that bounds its open connections.
type Limiter struct {
	net.Listener
	slots     int
	share     *Share
	connBytes int
	secure    bool
	idleAfter time.Duration
	opened    time.Time
	closed    atomic.Bool

	mu     sync.Mutex
	conns  map[*trackedConn]struct{}
	lent   int       // slots: see BorrowSlot
	looked time.Time // for idle connections
}

// NewLimiter is Limit for a given number of slots, and any amount of memory. Attach it to the server.
func NewLimiter(listener net.Listener, slots int, idleAfter time.Duration) *Limiter {
	share := NewShare(capacity.NewShare(math.MaxInt), Everyone)
	return &Limiter{Listener: listener, slots: slots, share: share, connBytes: connBytes, idleAfter: idleAfter, opened: time.Now(), conns: map[*trackedConn]struct{}{}}
}

// Attach sees every request but those in the express lane, where a connection that is at work stays.
// It takes over the server's IdleTimeout.
func (l *Limiter) Attach(server *http.Server) {
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, _ := r.Context().Value(connKey{}).(*trackedConn)
		if c == nil { // It came by another listener.
			next.ServeHTTP(w, r)
			return
		}
		leave, kept, known := c.account.enter(r)
		if leave == nil {
			panic(http.ErrAbortHandler) // An answer could be left unread.
		}
		defer leave()
		if l.share.isNearlySpent() {
			l.share.reclaim()
		}
		crowdedOut := known && !kept
		if crowdedOut {
			l.closeIdle()
			r = r.WithContext(context.WithValue(r.Context(), crowdedOutKey{}, true))
		}
		if crowdedOut || l.isNearlyFull() {
			r.Close = true
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
	server.BaseContext = func(net.Listener) context.Context { return context.WithValue(context.Background(), limiterKey{}, l) }
	admit := server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if admit != nil {
			ctx = admit(ctx, conn)
		}
		return context.WithValue(ctx, connKey{}, trackedUnder(conn))
	}
	// When an HTTP/2 connection closes with a request open, net/http starts its idle timer again,
	// and that keeps all of its buffers in memory until it fires. So the timers are ours.
	idleTimeout := server.IdleTimeout
	server.IdleTimeout = 0
	server.ReadHeaderTimeout = cmp.Or(server.ReadHeaderTimeout, idleTimeout) // See trackedConn.SetReadDeadline.
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if c := trackedUnder(conn); c != nil {
			c.waiting.Store(state == http.StateActive)
			c.expectHead(state)
			c.inHead.Store(state == http.StateNew || state == http.StateIdle)
			if state == http.StateIdle && idleTimeout > 0 {
				c.idle.Reset(idleTimeout)
			} else {
				c.idle.Stop()
			}
		}
	}
}

type (
	limiterKey    struct{}
	connKey       struct{}
	crowdedOutKey struct{}
)

// MayStay reports whether there is memory for a request to stay open. Otherwise it has only the time for one answer.
func MayStay(request context.Context) bool { return request.Value(crowdedOutKey{}) == nil }

// BorrowSlot is for a request that opens a connection of its own. It leaves the last eighth alone.
func BorrowSlot(request context.Context) (giveBack func(), ok bool) {
	l, limited := request.Value(limiterKey{}).(*Limiter)
	if !limited {
		return func() {}, true
	}
	l.freeSlots()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.slots-l.taken() <= l.slots/8 {
		return nil, false
	}
	l.lent++
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.lent--
	}, true
}

// taken is for a caller that holds the lock.
func (l *Limiter) taken() int { return len(l.conns) + l.lent }

func (l *Limiter) isNearlyFull() bool { return l.Free() < l.slots/8 }

// Free counts the slots that are not taken.
func (l *Limiter) Free() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.slots - l.taken()
}

// Accept makes room only once somebody wants it.
func (l *Limiter) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for l.freeSlots(); l.Free() == 0 || l.share.isNearlySpent(); l.freeSlots() {
		l.share.reclaim()
		time.Sleep(time.Millisecond)
		if l.closed.Load() {
			conn.Close()
			return nil, net.ErrClosed
		}
	}
	c := &trackedConn{Conn: conn, limiter: l, short: l.isNearlyFull(), accepted: time.Now()}
	c.account = &account{share: l.share, conn: c, longestLoan: l.idleAfter}
	c.account.open(l.connBytes)
	c.idle = time.AfterFunc(math.MaxInt64, func() { c.Close() })
	c.idle.Stop()
	c.touch()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns[c] = struct{}{}
	return c, nil
}

func (l *Limiter) Close() error {
	l.closed.Store(true)
	return l.Listener.Close()
}

func (l *Limiter) freeSlots() {
	if l.Free() <= l.slots/8 {
		l.closeIdle()
	}
}

// closeIdle closes many at a time, since finding any may take a look at all.
func (l *Limiter) closeIdle() {
	for _, c := range l.findIdle() {
		c.Close()
	}
}

func (l *Limiter) findIdle() (idle []*trackedConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.looked) < lookEvery {
		return nil
	}
	l.looked = time.Now()
	since := int64(time.Since(l.opened) - l.idleAfter)
	full := l.taken() >= l.slots
	for c := range l.conns {
		overdue := full && c.short && time.Since(c.accepted) > l.idleAfter
		if (overdue || c.used.Load() < since && !c.waiting.Load()) && len(idle) <= l.slots/16 {
			idle = append(idle, c)
		}
	}
	return idle
}

// trackedConn is a connection that knows when it was last read or written.
type trackedConn struct {
	net.Conn
	limiter   *Limiter
	accepted  time.Time
	short     bool // it took one of the last slots
	account   *account
	idle      *time.Timer  // closes it
	inHead    atomic.Bool  // what is read is for net/http to parse as a header
	headBegun atomic.Bool  // net/http has some of that header
	readAhead atomic.Int64 // the most that can have come with earlier requests, and is not counted
	read      atomic.Int64 // bytes in all
	drained   atomic.Bool  // net/http has had to wait for this header's first bytes
	drainedAt atomic.Int64 // how many had been read when it last began to
	usedUp    atomic.Int64 // how many cannot be part of this header
	firstRead sync.Once
	outlet    outlet
	counted   *countedConn // at a secure node
	closed    atomic.Bool
	used      atomic.Int64 // since the limiter was made
	waiting   atomic.Bool  // for net/http's answer, which an operator's request may take long to get
}

// address passes a trackedConn up through the layers that wrap it.
type address struct {
	net.Addr
	conn *trackedConn
}

// trackedUnder returns nil for a connection that no Limiter accepted.
func trackedUnder(conn net.Conn) *trackedConn {
	from, _ := conn.RemoteAddr().(address)
	return from.conn
}

func isClosed(conn net.Conn) bool {
	c := trackedUnder(conn)
	return c != nil && c.closed.Load()
}

func (c *trackedConn) RemoteAddr() net.Addr { return address{c.Conn.RemoteAddr(), c} }

func (c *trackedConn) touch() { c.used.Store(int64(time.Since(c.limiter.opened))) }

func (c *trackedConn) Read(b []byte) (int, error) {
	c.firstRead.Do(c.account.awaitClient)
	if err := c.countReadAhead(); err != nil {
		return 0, err
	}
	if c.inHead.Load() { // net/http also reads while a handler runs, to notice a client that hangs up.
		c.account.nodesTurn.Store(false)
	}
	n, err := c.Conn.Read(b)
	c.touch()
	if c.read.Add(int64(n)) == int64(n) && n > 0 && n <= shortHead {
		c.account.nodesTurn.Store(true)
	}
	if n > 0 && c.inHead.Load() {
		if err := c.account.awaitHead(n); err != nil {
			return 0, err
		}
	}
	return n, err
}

// CloseWrite lets net/http see a refusal delivered before it hangs up.
func (c *trackedConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func (c *trackedConn) Close() error {
	err := c.Conn.Close()
	c.closed.Store(true)
	c.account.close()
	c.limiter.mu.Lock()
	defer c.limiter.mu.Unlock()
	delete(c.limiter.conns, c)
	return err
}
