package api

import (
	"container/list"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// anonymousSlots is above the clients that may all dial at once, as when their own site fails.
	anonymousSlots = 8192
	// slotsPerConn is above the files of a page, which a browser asks for all at once.
	slotsPerConn = 64
	// anonymousGrace is time for a handshake and a first request, from a busy client when all the slots are taken.
	anonymousGrace = 2 * time.Second
)

// anonymousLimiter bounds what unauthenticated clients can make a secure node hold. Until a connection shows a credential,
// it takes a slot, and so does each of its open requests. When the slots run out the connection
// that has waited longest is closed, so strangers cannot keep out a client, which is quick.
//
// It has its grace first, and new connections wait in the kernel. Otherwise a large enough crowd
// of clients would push each other out in mid-handshake, and dial again, and none would get in.
type anonymousLimiter struct {
	size  int
	grace time.Duration
	mu    sync.Mutex
	slots list.List // of *anonymousConn
}

// anonymousConn is a connection, which counts as anonymous until it is known.
type anonymousConn struct {
	conn     net.Conn
	accepted time.Time
	slot     *list.Element
	known    atomic.Bool
	open     atomic.Int32
}

type anonymousConnKey struct{}

// admit is an http.Server's ConnContext.
func (l *anonymousLimiter) admit(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn() // A slot outlives its connection, and should not keep its buffers.
	}
	for l.mustWait() {
		time.Sleep(time.Millisecond)
	}
	c := &anonymousConn{conn: conn, accepted: time.Now()}
	c.slot = l.take(c)
	return context.WithValue(ctx, anonymousConnKey{}, c)
}

// mustWait reports whether a new slot would cut somebody's grace short.
func (l *anonymousLimiter) mustWait() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.slots.Len() >= l.size && time.Since(l.slots.Front().Value.(*anonymousConn).accepted) < l.grace
}

func (l *anonymousLimiter) take(c *anonymousConn) *list.Element {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.slot != nil {
		l.slots.MoveToBack(c.slot)
	}
	if l.slots.Len() >= l.size {
		if oldest := l.slots.Remove(l.slots.Front()).(*anonymousConn); !oldest.known.Load() {
			go oldest.conn.Close() // One that came back from the express lane says goodbye in TLS.
		}
	}
	return l.slots.PushBack(c)
}

func (l *anonymousLimiter) release(slot *list.Element) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.slots.Remove(slot)
}

// serve lets a connection out of the limit at its first authenticated request.
func (l *anonymousLimiter) serve(next http.Handler, genuine func(*http.Request) bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch c, _ := r.Context().Value(anonymousConnKey{}).(*anonymousConn); {
		case c == nil || c.known.Load(): // nil in the express lane, which has seen a first request
			next.ServeHTTP(w, r)
		case genuine(r):
			c.known.Store(true)
			l.release(c.slot)
			next.ServeHTTP(w, r)
		case c.open.Add(1) > slotsPerConn:
			c.conn.Close()
		default:
			defer c.open.Add(-1)
			defer l.release(l.take(c))
			next.ServeHTTP(w, r)
			if r.ProtoMajor > 1 {
				_ = http.NewResponseController(w).Flush() // An answer that goes unread keeps its slot.
			}
		}
	}
}

// sparingLog takes net/http's complaints, of which any stranger can cause thousands a second.
type sparingLog struct{ sometimes rate.Sometimes }

func newSparingLog() *sparingLog {
	return &sparingLog{rate.Sometimes{First: 10, Interval: time.Second}}
}

func (s *sparingLog) Write(line []byte) (int, error) {
	s.sometimes.Do(func() { slog.Warn("the client port", "says", string(line)) })
	return len(line), nil
}
