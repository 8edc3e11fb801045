package conns

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

const (
	// anonymousSlots is above the clients that may all dial at once, as when their own site fails.
	anonymousSlots = 8192
	// slotsPerConn is above the files of a page, which a browser asks for all at once.
	slotsPerConn = 64
	// anonymousGrace is time for a handshake and a first request, from a busy client when all the slots are taken.
	anonymousGrace = 2 * time.Second
	sweepEvery     = time.Second
)

// CountByCredential has a secure server count every connection and request against a credential, or among the strangers', until ctx ends.
// CredentialOf returns nil unless a request has a valid one.
func CountByCredential(ctx context.Context, server *http.Server, credentialOf func(*http.Request) *auth.Credential) {
	l := &anonymousLimiter{size: min(anonymousSlots, fileLimit()/4), grace: anonymousGrace}
	server.ConnContext, server.Handler = l.admit, l.serve(server.Handler, credentialOf)
	go l.keepSweeping(ctx)
}

// anonymousLimiter bounds what clients can make a secure node hold. Every connection and every open request counts
// against a valid credential, as far as its bounds go, or else takes one of the strangers' slots. When the slots run out
// the connection that has waited longest is closed, so strangers cannot keep out a client, which is quick.
//
// It has its grace first, and new connections wait in the kernel. Otherwise a large enough crowd
// of clients would push each other out in mid-handshake, and dial again, and none would get in.
type anonymousLimiter struct {
	size  int
	grace time.Duration

	mu      sync.Mutex // also guards every countedConn
	slots   list.List  // of *countedConn
	holders map[*auth.Credential]*holder
}

// holder is what is counted against one credential.
type holder struct {
	conns    map[*countedConn]struct{}
	requests int
}

// countedConn is a connection, which has either a holder or a slot.
type countedConn struct {
	conn     net.Conn
	accepted time.Time
	holder   *holder
	slot     *list.Element
	known    bool // it has shown a credential, so it may be a proxy's, with many clients' requests

	requests, strangersRequests int
}

type countedConnKey struct{}

// admit is an http.Server's ConnContext.
func (l *anonymousLimiter) admit(ctx context.Context, conn net.Conn) context.Context {
	tracked := trackedUnder(conn)
	if tracked != nil && tracked.counted != nil { // It has come back from the express lane.
		return context.WithValue(ctx, countedConnKey{}, tracked.counted)
	}
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn() // A slot outlives its connection, and should not keep its buffers.
	}
	for l.mustWait() {
		time.Sleep(time.Millisecond)
	}
	c := &countedConn{conn: conn, accepted: time.Now()}
	if tracked != nil {
		tracked.counted = c
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	c.slot = l.take(c)
	return context.WithValue(ctx, countedConnKey{}, c)
}

// mustWait reports whether a new slot would cut somebody's grace short.
func (l *anonymousLimiter) mustWait() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.slots.Len() >= l.size && time.Since(l.slots.Front().Value.(*countedConn).accepted) < l.grace
}

func (l *anonymousLimiter) take(c *countedConn) *list.Element {
	if l.slots.Len() >= l.size {
		go l.slots.Remove(l.slots.Front()).(*countedConn).conn.Close()
	}
	return l.slots.PushBack(c)
}

// serve counts a request until its answer has left. CredentialOf returns nil unless it has a valid one.
func (l *anonymousLimiter) serve(next http.Handler, credentialOf func(*http.Request) *auth.Credential) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c, _ := r.Context().Value(countedConnKey{}).(*countedConn)
		if c == nil { // The express lane has one request at a time, on a connection that is counted.
			next.ServeHTTP(w, r)
			return
		}
		leave := l.enter(c, credentialOf(r))
		if leave == nil {
			c.conn.Close()
			return
		}
		defer leave()
		next.ServeHTTP(w, r)
		if r.ProtoMajor > 1 {
			_ = http.NewResponseController(w).Flush() // An answer that goes unread stays counted.
		}
	}
}

// enter returns nil if a stranger has too many requests on one connection.
func (l *anonymousLimiter) enter(c *countedConn, credential *auth.Credential) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := l.holderOf(credential)
	// Half of these are for refusing the requests that are beyond the credential's bound.
	if h == nil || h.requests >= 2*credential.Connections {
		return l.enterStranger(c)
	}
	h.requests++
	c.requests++
	c.known = true
	if c.holder == nil && l.makeRoom(h, credential.Connections) {
		l.slots.Remove(c.slot)
		c.holder, c.slot, h.conns[c] = h, nil, struct{}{}
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		h.requests--
		c.requests--
	}
}

func (l *anonymousLimiter) enterStranger(c *countedConn) (leave func()) {
	if !c.known && c.strangersRequests >= slotsPerConn {
		return nil
	}
	c.strangersRequests++
	if c.slot != nil {
		l.slots.MoveToBack(c.slot)
	}
	slot := l.take(c)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		c.strangersRequests--
		l.slots.Remove(slot)
	}
}

func (l *anonymousLimiter) holderOf(credential *auth.Credential) *holder {
	if credential != nil && l.holders[credential] == nil {
		if l.holders == nil {
			l.holders = map[*auth.Credential]*holder{}
		}
		l.holders[credential] = &holder{conns: map[*countedConn]struct{}{}}
	}
	return l.holders[credential]
}

// makeRoom reports whether a holder may have another connection, if need be in place of an idle one.
func (l *anonymousLimiter) makeRoom(h *holder, most int) bool {
	for c := range h.conns {
		if len(h.conns) < most {
			break
		}
		if c.requests == 0 {
			l.disown(c)
		}
	}
	return len(h.conns) < most
}

// disown makes a connection a stranger's. It is not closed at once, since a proxy may share it among clients.
func (l *anonymousLimiter) disown(c *countedConn) {
	delete(c.holder.conns, c)
	c.holder, c.slot = nil, new(list.Element) // of no list
	if !isClosed(c.conn) {
		c.slot = l.take(c)
	}
}

// sweep forgets connections that have closed, and takes away those of credentials that have been revoked or have expired.
func (l *anonymousLimiter) sweep() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for credential, h := range l.holders {
		ended := credential.Valid() != nil
		for c := range h.conns {
			if ended || isClosed(c.conn) {
				l.disown(c)
			}
		}
		if len(h.conns) == 0 && h.requests == 0 {
			delete(l.holders, credential)
		}
	}
}

func (l *anonymousLimiter) keepSweeping(ctx context.Context) {
	for ticks := time.Tick(sweepEvery); ; {
		select {
		case <-ticks:
			l.sweep()
		case <-ctx.Done():
			return
		}
	}
}
