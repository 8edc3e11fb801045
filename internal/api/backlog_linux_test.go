package api

import (
	"net"
	"testing"
	"time"
)

func TestOnlyAnOldBacklogIsSkipped(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dial := func() string {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.Write([]byte("hello"))
		return conn.LocalAddr().String()
	}
	dial()
	time.Sleep(giveUpAfter + 100*time.Millisecond)
	fresh := dial()
	listener.(*net.TCPListener).SetDeadline(time.Now().Add(time.Minute))
	conn, err := SkipBacklog(listener).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if conn.RemoteAddr().String() != fresh {
		t.Error("the connection that had waited was accepted")
	}
}
