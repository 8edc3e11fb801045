package conns

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/front/express"
)

// echoBehind serves echoes through a Limiter, and returns a way to dial it.
func echoBehind(t *testing.T, slots int, idleAfter time.Duration) (l *Limiter, dial func() net.Conn) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l = NewLimiter(plain, slots, idleAfter)
	t.Cleanup(func() { l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() { io.Copy(conn, conn); conn.Close() }()
		}
	}()
	return l, func() net.Conn {
		conn, err := net.Dial("tcp", plain.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
}

func echo(conn net.Conn, within time.Duration) error {
	conn.SetDeadline(time.Now().Add(within))
	conn.Write([]byte{1})
	_, err := conn.Read([]byte{0})
	return err
}

func TestAnIdleConnectionMakesWayForANewOne(t *testing.T) {
	l, dial := echoBehind(t, 2, time.Hour)
	idle, busy := dial(), dial()
	if echo(idle, time.Minute) != nil || echo(busy, time.Minute) != nil {
		t.Fatal("no echo while there were slots")
	}
	late := dial()
	if echo(late, 4*lookEvery) == nil {
		t.Fatal("a third connection had a slot while two were in use")
	}
	l.mu.Lock()
	for conn := range l.conns {
		if conn.RemoteAddr().String() == idle.LocalAddr().String() {
			conn.used.Add(int64(-2 * time.Hour))
		}
	}
	l.mu.Unlock()
	if err := echo(late, time.Minute); err != nil {
		t.Errorf("the new connection: %v", err)
	}
	if err := echo(busy, time.Minute); err != nil {
		t.Errorf("the connection in use: %v", err)
	}
	if echo(idle, time.Minute) == nil {
		t.Error("the idle connection is still open")
	}
}

func TestAClosedConnectionFreesItsSlot(t *testing.T) {
	_, dial := echoBehind(t, 1, time.Hour)
	for range 3 {
		conn := dial()
		if err := echo(conn, time.Minute); err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
}

func TestNewcomersAreAnsweredWhileOthersKeepTheirSlots(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ok := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "ok") })
	plainServer := &http.Server{Handler: ok, ReadHeaderTimeout: time.Minute, WriteTimeout: time.Minute, IdleTimeout: time.Minute}
	server := express.New(plainServer, func(path string) bool { return strings.HasSuffix(path, "/edits") })
	l := NewLimiter(plain, 16, time.Hour)
	l.Attach(server.Server)
	go server.Serve(l)
	defer server.Close()
	edit := func(conn net.Conn) (closes bool) {
		conn.SetDeadline(time.Now().Add(time.Minute))
		io.WriteString(conn, "POST /v1/docs/d/edits HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\n{}")
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		return answer.Close
	}
	var first net.Conn
	for i := range 50 {
		conn, err := net.Dial("tcp", plain.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if first = cmp.Or(first, conn); edit(conn) != (i >= 14) {
			t.Errorf("connection %d of 16: closed is %v", i+1, i < 14)
		}
		if edit(first) {
			t.Fatal("a connection at work lost its slot")
		}
	}
}

func TestAConnectionThatAwaitsItsAnswerIsNotIdle(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := NewLimiter(plain, 1, time.Nanosecond)
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if conn, err := net.Dial("tcp", plain.Addr().String()); err == nil {
			defer conn.Close()
		}
		time.Sleep(4 * lookEvery)
	})}
	l.Attach(server)
	go server.Serve(l)
	defer server.Close()
	answer, err := http.Get("http://" + plain.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	answer.Body.Close()
}

func TestTheLastSlotsAreNotKeptFromANewcomer(t *testing.T) {
	l, dial := echoBehind(t, 16, time.Hour)
	for range 16 {
		if err := echo(dial(), time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	l.mu.Lock()
	for conn := range l.conns {
		conn.accepted = conn.accepted.Add(-2 * time.Hour)
	}
	l.mu.Unlock()
	if err := echo(dial(), time.Minute); err != nil {
		t.Errorf("the newcomer: %v", err)
	}
}

func TestAnIdleConnectionMakesWayForAModelCall(t *testing.T) {
	l, dial := echoBehind(t, 8, 0)
	for range 7 {
		if err := echo(dial(), time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(2 * lookEvery)
	if _, ok := BorrowSlot(context.WithValue(t.Context(), limiterKey{}, l)); !ok {
		t.Error("a call was refused, though every connection was idle")
	}
}
