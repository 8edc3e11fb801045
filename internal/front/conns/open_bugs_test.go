package conns

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
)

// handshakeRate is how many a second the node of behindHandshakes has the cores for. A real one has about 2,500.
const handshakeRate = 50

// behindHandshakes runs a test on virtual time. Its dial reports whether a handshake ended within a client's patience.
func behindHandshakes(t *testing.T, test func(t *testing.T, dial func(patience time.Duration) bool)) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	synctest.Test(t, func(t *testing.T) {
		plain, cost := pipes{life: t.Context(), queue: make(chan net.Conn)}, time.Second/handshakeRate
		listener, config := LimitHandshakes(plain, &tls.Config{SessionTicketsDisabled: true, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			time.Sleep(cost)
			return &donor.TLS.Certificates[0], nil
		}})
		cost *= time.Duration(cap(listener.(*handshakeLimiter).slots))
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go func() { io.Copy(io.Discard, tls.Server(conn, config)); conn.Close() }()
			}
		}()
		dial := func(patience time.Duration) bool {
			near, far := net.Pipe()
			defer near.Close()
			plain.queue <- far
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			return tls.Client(near, &tls.Config{InsecureSkipVerify: true}).HandshakeContext(ctx) == nil
		}
		if !dial(time.Second) {
			t.Fatal("an idle node shook no hands")
		}
		test(t, dial)
		time.Sleep(time.Hour) // The queue empties.
	})
}

// Promise 15. A client that has hung up keeps its place in the queue, so the node comes to shake hands only with those who have gone.
func TestBugACrowdOfHandshakesLetsNobodyIn(t *testing.T) {
	known.Bug(t, "K28", "of the last [0-9]+ clients, [0-9]+ got in")
	behindHandshakes(t, func(t *testing.T, dial func(time.Duration) bool) {
		const rate, settling, measured = 2 * handshakeRate, 8, 4
		var clients sync.WaitGroup
		var connected atomic.Int64
		for i := range (settling + measured) * rate {
			clients.Go(func() {
				if dial(5*time.Second) && i >= settling*rate {
					connected.Add(1)
				}
			})
			time.Sleep(time.Second / rate)
		}
		if clients.Wait(); connected.Load() < measured*handshakeRate*8/10 {
			t.Errorf("of the last %d clients, %d got in, though the node had time for half", measured*rate, connected.Load())
		}
	})
}

// Promise 11. All hellos wait in one queue, whoever sent them.
func TestBugAStrangersHandshakesKeepANewClientWaiting(t *testing.T) {
	known.Bug(t, "K38", "a new client did not get in")
	behindHandshakes(t, func(t *testing.T, dial func(time.Duration) bool) {
		for range 8 * 2 * handshakeRate {
			go dial(time.Minute)
			time.Sleep(time.Second / (2 * handshakeRate))
		}
		if !dial(5 * time.Second) {
			t.Error("a new client did not get in within 5 s")
		}
	})
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Promise 11. The bytes that come with a known client's request are forgotten with its header, though they may begin the next.
func TestBugPipelinedHeadersPassTheConnectionsShare(t *testing.T) {
	known.Bug(t, "K36", "the connections take [0-9]+ bytes")
	behindShare(t, func(t *testing.T, s *Share, dial func() net.Conn) {
		var lines strings.Builder
		for i := 0; lines.Len() < 3900; i++ {
			fmt.Fprintf(&lines, "%x:\n", i)
		}
		before := liveBytes()
		for i := range 90 {
			conn := dial()
			fmt.Fprintf(conn, "GET / HTTP/1.1\r\nHost: name-%d\r\n\r\nGET / HTTP/1.1\r\n%s", i%20, &lines)
			if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
				t.Fatal(err)
			}
		}
		synctest.Wait()
		if taken := liveBytes() - before; taken > smallShare {
			t.Errorf("the connections take %d bytes, and count for %d of a share of %d", taken, s.all.Used(), smallShare)
		}
	})
}
