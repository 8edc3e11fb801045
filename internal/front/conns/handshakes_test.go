package conns

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// serveHandshakes serves a limited number of handshakes at once, calling during in the middle of each.
func serveHandshakes(t *testing.T, during func() error) (address string, slots int) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { plain.Close() })
	listener, config := LimitHandshakes(plain, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return &donor.TLS.Certificates[0], during()
	}})
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() { io.Copy(io.Discard, tls.Server(conn, config)); conn.Close() }()
		}
	}()
	return plain.Addr().String(), listener.(*handshakeLimiter).queue.slots
}

func shakeHands(address string) error {
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Minute}, "tcp", address, &tls.Config{InsecureSkipVerify: true})
	if err == nil {
		conn.Close()
	}
	return err
}

func TestHandshakesTakeTurns(t *testing.T) {
	var inside, most atomic.Int64
	address, slots := serveHandshakes(t, func() error {
		defer inside.Add(-1)
		if now := inside.Add(1); now > most.Load() {
			most.Store(now)
		}
		time.Sleep(5 * time.Millisecond)
		return nil
	})
	var clients sync.WaitGroup
	for range 8 * slots {
		clients.Go(func() {
			if err := shakeHands(address); err != nil {
				t.Error(err)
			}
		})
	}
	if clients.Wait(); most.Load() > int64(slots) {
		t.Errorf("%d handshakes ran at once, with %d slots", most.Load(), slots)
	}
}

func TestAClosedConnectionLeavesTheQueue(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer plain.Close()
	listener, config := LimitHandshakes(plain, &tls.Config{})
	queue := listener.(*handshakeLimiter).queue
	queue.taken = queue.slots
	go shakeHands(plain.Addr().String())
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	await, queued, ended := config.GetConfigForClient, make(chan struct{}), make(chan error)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) { close(queued); return await(hello) }
	server := tls.Server(conn, config)
	go func() { ended <- server.Handshake() }()
	<-queued
	server.Close()
	select {
	case <-ended:
	case <-time.After(30 * time.Second):
		t.Error("its handshake still waits for a slot")
	}
}

func TestCostlyCurvesAreRefused(t *testing.T) {
	address, _ := serveHandshakes(t, func() error { return nil })
	conn, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.CurveP521}})
	if err == nil {
		conn.Close()
		t.Error("a handshake on P-521 succeeded")
	}
}

func TestALongHelloIsRefused(t *testing.T) {
	address, _ := serveHandshakes(t, func() error { return nil })
	conn, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, NextProtos: slices.Repeat([]string{"x"}, maxHello)})
	if err == nil {
		conn.Close()
		t.Error("its handshake succeeded")
	}
}

// deaf sends a client's hello, and then neither reads nor hangs up.
type deaf struct{ net.Conn }

func (deaf) Read([]byte) (int, error) { return 0, io.ErrUnexpectedEOF }

func TestStalledAndFailedHandshakesKeepNoSlot(t *testing.T) {
	var failing atomic.Bool
	address, slots := serveHandshakes(t, func() error {
		if failing.Load() {
			return errors.New("no certificate")
		}
		return nil
	})
	for range 2 * slots {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		tls.Client(deaf{conn}, &tls.Config{InsecureSkipVerify: true}).Handshake()
	}
	failing.Store(true)
	for range 2 * slots {
		if err := shakeHands(address); err == nil || errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a handshake with no certificate got %v", err)
		}
	}
	failing.Store(false)
	if err := shakeHands(address); err != nil {
		t.Error(err)
	}
}
