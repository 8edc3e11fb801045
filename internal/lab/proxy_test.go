package lab

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"
)

// echoLink is a proxy in front of a server that sends back what it gets.
type echoLink struct {
	address   string
	out, back *wire
}

func newEchoLink(t testing.TB, delay time.Duration) echoLink {
	listen := func() net.Listener {
		l, err := net.Listen("tcp", loopback(0))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		return l
	}
	server, proxy := listen(), listen()
	go func() {
		for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
			go func() { io.Copy(conn, conn); conn.Close() }()
		}
	}()
	link := echoLink{proxy.Addr().String(), newWire(delay), newWire(delay)}
	go serveProxy(proxy, server.Addr().String(), link.out, link.back)
	return link
}

func (l echoLink) dial(t testing.TB) *net.TCPConn {
	conn, err := net.Dial("tcp", l.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn.(*net.TCPConn)
}

func hear(conn net.Conn, limit time.Duration) error {
	conn.SetReadDeadline(time.Now().Add(limit))
	_, err := conn.Read(make([]byte, 1))
	return err
}

func ping(conn net.Conn, limit time.Duration) error {
	conn.Write([]byte{1})
	return hear(conn, limit)
}

func TestProxyCarriesMoreThanItsWindowInOrderAndNeverEarly(t *testing.T) {
	const delay = 20 * time.Millisecond
	start := time.Now()
	conn := newEchoLink(t, delay).dial(t)
	if err := ping(conn, time.Minute); err != nil || time.Since(start) < 4*delay {
		t.Fatalf("handshake and first echo took %v: %v", time.Since(start), err)
	}
	sent := make([]byte, 3*window)
	rand.Read(sent)
	go func() { conn.Write(sent); conn.CloseWrite() }()
	if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("got %d of %d bytes back, or other bytes: %v", len(got), len(sent), err)
	}
}

func TestCuts(t *testing.T) {
	for name, want := range map[string]struct {
		how              Cut
		silent, survives bool
	}{"reset": {Reset, false, false}, "silent": {Silent, true, true}, "blackhole": {Blackhole, true, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			link := newEchoLink(t, time.Millisecond)
			conn := link.dial(t)
			if err := ping(conn, time.Minute); err != nil {
				t.Fatal(err)
			}
			link.out.cut(want.how)
			if err := ping(conn, time.Second); err == nil || errors.Is(err, os.ErrDeadlineExceeded) != want.silent {
				t.Fatalf("during the cut: %v", err)
			}
			link.out.cut(whole)
			if err := ping(link.dial(t), time.Minute); err != nil {
				t.Fatalf("a new connection after the heal: %v", err)
			}
			if err := hear(conn, time.Second); (err == nil) != want.survives {
				t.Fatalf("the old connection after the heal: %v", err)
			}
		})
	}
}

// BenchmarkProxyLateness reports what a round trip, which is two delays and an echo, takes above its floor.
func BenchmarkProxyLateness(b *testing.B) {
	const delay = 2500 * time.Microsecond
	conn := newEchoLink(b, delay).dial(b)
	ping(conn, time.Minute)
	var late []time.Duration
	for b.Loop() {
		start := time.Now()
		ping(conn, time.Minute)
		late = append(late, time.Since(start)-2*delay)
	}
	slices.Sort(late)
	b.ReportMetric(float64(late[len(late)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "p99-µs")
}

func TestConnectionsShareTheirBottleneck(t *testing.T) {
	link, began := newEchoLink(t, 0), time.Now()
	link.out.narrow = &bottleneck{bytesPerSecond: 10 << 20}
	conns := []*net.TCPConn{link.dial(t), link.dial(t)}
	for _, conn := range conns {
		conn.SetDeadline(began.Add(time.Minute))
		go conn.Write(make([]byte, 1<<20))
	}
	for _, conn := range conns {
		if _, err := io.CopyN(io.Discard, conn, 1<<20); err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(began); took < 200*time.Millisecond-catchUp {
		t.Errorf("2 MB passed in %v", took)
	}
}

type writeSizes []int

func (w *writeSizes) Write(data []byte) (int, error) {
	*w = append(*w, len(data))
	return len(data), nil
}

// Otherwise a connection with many small messages would get far less than its share beside large ones.
func TestSmallWritesThatAreDueShareOneSlotInABottleneck(t *testing.T) {
	var slots writeSizes
	small := slices.Repeat(net.Buffers{make([]byte, 1<<10)}, 100)
	if err := (&bottleneck{bytesPerSecond: 100 << 20}).write(&slots, small); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(slots, writeSizes{64 << 10, 36 << 10}) {
		t.Errorf("it took %d slots", len(slots))
	}
}

func TestASnagStopsAConnectionAtItsWord(t *testing.T) {
	link := newEchoLink(t, 0)
	link.out.snag.Store(new([]byte("ab")))
	conn := link.dial(t)
	conn.Write([]byte("a"))
	if err := hear(conn, time.Minute); err != nil {
		t.Fatal(err)
	}
	conn.Write([]byte("bc"))
	conn.CloseWrite()
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	if rest, err := io.ReadAll(conn); err != nil || len(rest) > 0 {
		t.Errorf("after the word, %q came through: %v", rest, err)
	}
	if err := ping(link.dial(t), time.Minute); err != nil {
		t.Errorf("another connection was stopped too: %v", err)
	}
}
