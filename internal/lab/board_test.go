package lab_test

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestLinksInAnotherProcessDelayCutAndHeal(t *testing.T) {
	c := labtest.New(t, lab.Config{Carrier: []string{labtest.Checker(t), "verify", "links"}})
	a, b := c.Nodes[:1], c.Nodes[1:2]
	echo, err := net.Listen("tcp", b[0].PeerListen)
	if err != nil {
		t.Fatal(err)
	}
	defer echo.Close()
	go func() {
		for conn, err := echo.Accept(); err == nil; conn, err = echo.Accept() {
			go func() { io.Copy(conn, conn); conn.Close() }()
		}
	}()
	_, proxy, _ := strings.Cut(a[0].Peers[0], "=")
	// ping returns 0 if no answer comes. A new connection takes two round trips.
	ping := func() time.Duration {
		began := time.Now()
		conn, err := net.Dial("tcp", proxy)
		if err != nil {
			return 0
		}
		defer conn.Close()
		conn.Write([]byte{1})
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			return 0
		}
		return time.Since(began)
	}

	c.Slow(a, b, 60*time.Millisecond)
	if took := ping(); took < 400*time.Millisecond {
		t.Errorf("a slowed link took %v", took)
	}
	c.Isolate(a, lab.Reset)
	if took := ping(); took != 0 || !c.IsCut(b, a) {
		t.Errorf("a cut link answered after %v, or is not known to be cut", took)
	}
	c.Heal()
	if took := ping(); took < 160*time.Millisecond || c.Carried(a, b) != 2 {
		t.Errorf("a healed link took %v, and has carried %d bytes", took, c.Carried(a, b))
	}
}
