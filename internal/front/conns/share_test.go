package conns

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/core/capacity"
)

const (
	smallShare  = 4 << 20
	idleTimeout = 5 * time.Minute
)

// pipes is a listener on virtual time.
type pipes struct {
	net.Listener
	life  context.Context
	queue chan net.Conn
}

func (p pipes) Close() error { return nil }

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.queue:
		return conn, nil
	case <-p.life.Done():
		return nil, net.ErrClosed
	}
}

// shareServer takes a request's host for its owner. Requests for /watch stay open if they may.
func shareServer(l *Limiter) *http.Server {
	l.share = NewShare(capacity.NewShare(smallShare), func(r *http.Request) (string, bool) { return r.Host, r.Host != "stranger" })
	server := &http.Server{IdleTimeout: idleTimeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/watch" && !MayStay(r.Context()) {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if r.URL.Path == "/watch" {
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}
	})}
	l.Attach(server)
	return server
}

// behindShare checks at the end that nothing stays counted.
func behindShare(t *testing.T, test func(t *testing.T, s *Share, dial func() net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		life, end := context.WithCancel(t.Context())
		listener := pipes{life: life, queue: make(chan net.Conn, turnover)}
		l := NewLimiter(listener, manyFiles, 4*time.Second)
		go shareServer(l).Serve(l)
		test(t, l.share, func() net.Conn {
			near, far := net.Pipe()
			context.AfterFunc(life, func() { near.Close() })
			listener.queue <- far
			return near
		})
		end()
		time.Sleep(time.Minute)
		if s := l.share; s.all.Used() != 0 || s.kept.Used() != 0 {
			t.Errorf("with no connections, %d bytes are counted, and %d kept", s.all.Used(), s.kept.Used())
		}
	})
}

func statusOf(conn net.Conn, owner, path string) int {
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", path, owner)
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return 0
	}
	return answer.StatusCode
}

func TestSlowConnectionsNeitherPassTheShareNorShutOthersOut(t *testing.T) {
	for seed := range uint64(5) {
		behindShare(t, func(t *testing.T, s *Share, dial func() net.Conn) {
			random, settled := rand.New(rand.NewPCG(seed, 0)), dial()
			statusOf(settled, "ann", "/")
			for round := range 5 {
				for range 300 {
					head := "GET / HTTP/1.1\r\nPadding: " + strings.Repeat("a", 30_000)
					go io.WriteString(dial(), head[:random.IntN(len(head))>>random.IntN(15)])
				}
				began := time.Now()
				time.Sleep(lookEvery)
				if status := statusOf(settled, "ann", "/"); status != 200 || time.Since(began) > lookEvery {
					t.Errorf("seed %d, round %d: a client that had its connection got %d after %v", seed, round, status, time.Since(began)-lookEvery)
				}
				newcomer := dial()
				newcomer.SetDeadline(began.Add(time.Minute)) // If it were shut out, the test would otherwise hang.
				if status := statusOf(newcomer, "bob", "/"); status != 200 || time.Since(began) > 2*time.Second || s.all.Used() > smallShare+longestHead*headFactor {
					t.Errorf("seed %d, round %d: a newcomer got %d after %v, with %d bytes counted", seed, round, status, time.Since(began), s.all.Used())
				}
			}
		})
	}
}

func TestOneOwnersWatchesLeaveRoomForOthers(t *testing.T) {
	behindShare(t, func(t *testing.T, _ *Share, dial func() net.Conn) {
		statuses := map[int]int{}
		for range 500 {
			statuses[statusOf(dial(), "greedy", "/watch")]++
		}
		if statuses[200] == 0 || statuses[200]*connBytes > smallShare/2 || statuses[200]+statuses[503] != 500 {
			t.Errorf("its watches got %v", statuses)
		}
		if own, others := statusOf(dial(), "greedy", "/"), statusOf(dial(), "ann", "/watch"); own != 200 || others != 200 {
			t.Errorf("its read got %d, and another's watch %d", own, others)
		}
	})
}

func TestIdleConnectionsMakeWayForAWatch(t *testing.T) {
	behindShare(t, func(t *testing.T, _ *Share, dial func() net.Conn) {
		for range 500 {
			statusOf(dial(), "ann", "/")
		}
		before := statusOf(dial(), "ann", "/watch")
		time.Sleep(5 * time.Second)
		statusOf(dial(), "ann", "/")
		if after := statusOf(dial(), "ann", "/watch"); before != 503 || after != 200 {
			t.Errorf("a watch got %d beside connections in use, and %d once they were idle", before, after)
		}
	})
}

func TestEachRequestOverHTTP2IsCounted(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	l := NewLimiter(server.Listener, manyFiles, time.Hour)
	server.Listener, server.Config, server.EnableHTTP2 = l, shareServer(l), true
	server.StartTLS()
	t.Cleanup(server.Close)
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/watch", nil)
	request.Host, request.Header["Padding"] = "stranger", []string{strings.Repeat("a", 30_000)}
	open := 0
	for ; open < 200; open++ {
		if _, err := server.Client().Do(request); err != nil {
			break
		}
		if used := l.share.all.Used(); used > smallShare {
			t.Fatalf("%d requests count %d bytes", open, used)
		} else if open == 10 && used < 10*(30_000+streamBytes) {
			t.Fatalf("%d requests count only %d bytes", open, used)
		}
	}
	if open <= 10 {
		t.Errorf("only %d requests were answered", open)
	}
}

func TestConnectionsClosedWithARequestOpenLeaveMemory(t *testing.T) {
	const connections = 40
	server := httptest.NewUnstartedServer(nil)
	l := NewLimiter(server.Listener, manyFiles, time.Hour)
	server.Listener, server.Config, server.EnableHTTP2 = l, shareServer(l), true
	var freed atomic.Int64
	admit := server.Config.ConnContext
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		runtime.AddCleanup(conn.(*tls.Conn), func(n int64) { freed.Add(n) }, 1)
		return admit(ctx, conn)
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	for range connections {
		client := http.Client{Transport: server.Client().Transport.(*http.Transport).Clone()}
		answer, err := client.Get(server.URL + "/watch")
		if err != nil || answer.StatusCode != 200 || answer.ProtoMajor != 2 {
			t.Fatal(answer, err)
		}
		server.CloseClientConnections()
	}
	// The runtime drops stopped timers lazily, so some connections may stay.
	for deadline := time.Now().Add(20 * time.Second); freed.Load() < connections/2; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatalf("%d of %d closed connections were freed", freed.Load(), connections)
		}
	}
}

func TestOnlyIdleConnectionsTimeOut(t *testing.T) {
	behindShare(t, func(t *testing.T, _ *Share, dial func() net.Conn) {
		idle, watching := dial(), dial()
		statusOf(watching, "ann", "/")
		statusOf(watching, "ann", "/watch")
		for range 3 {
			if status := statusOf(idle, "ann", "/"); status != 200 {
				t.Errorf("a connection in use got %d", status)
			}
			time.Sleep(idleTimeout - time.Second)
		}
		time.Sleep(2 * time.Second)
		if statusOf(idle, "ann", "/") != 0 {
			t.Error("an idle connection stayed open")
		}
		watching.SetReadDeadline(time.Now().Add(time.Second))
		if _, err := io.ReadAll(watching); err == nil {
			t.Error("a quiet watch was closed")
		}
	})
}

// A crowd's headers can keep all the cores busy, and a short request then waits its turn to be parsed.
func TestTheTimeThatANodeTakesOverAFirstRequestIsNotHeldAgainstItsClient(t *testing.T) {
	behindShare(t, func(t *testing.T, s *Share, dial func() net.Conn) {
		s.ownerOf = func(*http.Request) (string, bool) {
			time.Sleep(time.Second)
			return "bob", true
		}
		newcomer := dial()
		go func() {
			for range 1000 {
				dial()
			}
		}()
		if status := statusOf(newcomer, "bob", "/"); status != 200 {
			t.Errorf("a newcomer got %d", status)
		}
	})
}
