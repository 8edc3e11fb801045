package conns

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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
		cost *= time.Duration(listener.(*handshakeLimiter).queue.slots)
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

// Promise 15. A client that has hung up keeps its place in the queue, so a node that served that in order would come to shake hands only with those who have gone.
func TestACrowdOfHandshakesCostsOnlyTheExcess(t *testing.T) {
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

// A neighbour of a node that has failed gets a rush, and then nearly as many as it can serve. Those must not keep overtaking the rush.
func TestARushOfHandshakesThatEndsInTimeIsServedInOrder(t *testing.T) {
	behindHandshakes(t, func(t *testing.T, dial func(time.Duration) bool) {
		const rush, rate = 2 * handshakeRate, handshakeRate * 9 / 10
		var clients sync.WaitGroup
		var late atomic.Int64
		for i := range rush + 5*rate {
			clients.Go(func() {
				if !dial(2500 * time.Millisecond) {
					late.Add(1)
				}
			})
			if i >= rush {
				time.Sleep(time.Second / rate)
			}
		}
		if clients.Wait(); late.Load() > 0 {
			t.Errorf("%d clients waited for over 2.5 s, though no queue was longer than 2 s", late.Load())
		}
	})
}

// Promise 11.
func TestAStrangersHandshakesKeepNoNewClientWaiting(t *testing.T) {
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

func TestAFloodOfHellosDelaysOnlyItsOwnSource(t *testing.T) {
	from := func(address string) netip.Prefix {
		return sourceOf(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	}
	q := &hellos{slots: 1, sources: map[netip.Prefix]*source{}}
	var waiting []*hello
	flood := func() {
		for _, address := range []string{"192.0.2.1:1", "[::ffff:192.0.2.1]:2", "[2001:db8::1]:1", "[2001:db8::2]:1"} {
			waiting = append(waiting, q.join(from(address)))
		}
	}
	serveOne := func() *hello {
		for i, h := range waiting {
			if h.place == nil {
				waiting = append(waiting[:i], waiting[i+1:]...)
				q.leave(h)
				return h
			}
		}
		t.Fatal("the slot is not in use")
		return nil
	}
	for range 100 {
		flood()
	}
	client := q.join(from("192.0.2.2:1"))
	waiting = append(waiting, client)
	for before := 0; serveOne() != client; before++ {
		if flood(); before == 3 { // the one that had the slot, and one of each source
			t.Fatal("the client waits behind the flood")
		}
	}
	for len(waiting) > 0 {
		serveOne()
	}
	if q.taken+len(q.sources)+q.rotation.Len() != 0 {
		t.Errorf("%d slots are still taken, and %d sources known", q.taken, len(q.sources))
	}
}
