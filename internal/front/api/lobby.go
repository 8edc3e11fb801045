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
	// lobbyPlaces is above the clients that may all dial at once, as when their own site fails.
	lobbyPlaces = 8192
	// placesEach is above the files of a page, which a browser asks for all at once.
	placesEach = 64
	// lobbyGrace is time for a handshake and a first request, from a busy client behind a full lobby.
	lobbyGrace = 2 * time.Second
)

// lobby bounds what strangers can make a secure node hold. Until a connection shows a credential,
// it takes a place, and so does each of its open requests. When the places run out the connection
// that has waited longest is closed, so strangers cannot keep out a client, which is quick.
//
// It has its grace first, and new connections wait in the kernel. Otherwise a large enough crowd
// of clients would push each other out in mid-handshake, and dial again, and none would get in.
type lobby struct {
	size   int
	grace  time.Duration
	mu     sync.Mutex
	places list.List // of *guest
}

// guest is a connection.
type guest struct {
	conn  net.Conn
	came  time.Time
	place *list.Element
	known atomic.Bool
	open  atomic.Int32
}

type guestKey struct{}

// arrive is an http.Server's ConnContext.
func (l *lobby) arrive(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn() // A place outlives its connection, and should not keep its buffers.
	}
	for l.crowded() {
		time.Sleep(time.Millisecond)
	}
	g := &guest{conn: conn, came: time.Now()}
	g.place = l.take(g)
	return context.WithValue(ctx, guestKey{}, g)
}

// crowded reports whether a new place would cut somebody's grace short.
func (l *lobby) crowded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.places.Len() >= l.size && time.Since(l.places.Front().Value.(*guest).came) < l.grace
}

func (l *lobby) take(g *guest) *list.Element {
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.place != nil {
		l.places.MoveToBack(g.place)
	}
	if l.places.Len() >= l.size {
		if oldest := l.places.Remove(l.places.Front()).(*guest); !oldest.known.Load() {
			go oldest.conn.Close() // One that came back from the express lane says goodbye in TLS.
		}
	}
	return l.places.PushBack(g)
}

func (l *lobby) give(place *list.Element) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.places.Remove(place)
}

// serve lets a connection out of the lobby at its first genuine request.
func (l *lobby) serve(next http.Handler, genuine func(*http.Request) bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch g, _ := r.Context().Value(guestKey{}).(*guest); {
		case g == nil || g.known.Load(): // nil in the express lane, which has seen a first request
			next.ServeHTTP(w, r)
		case genuine(r):
			g.known.Store(true)
			l.give(g.place)
			next.ServeHTTP(w, r)
		case g.open.Add(1) > placesEach:
			g.conn.Close()
		default:
			defer g.open.Add(-1)
			defer l.give(l.take(g))
			next.ServeHTTP(w, r)
			if r.ProtoMajor > 1 {
				_ = http.NewResponseController(w).Flush() // An answer that goes unread keeps its place.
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
