package api

import (
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

func TestWhatASecureNodeShowsStrangers(t *testing.T) {
	t.Parallel()
	f := startFirm(t, lab.Config{Delays: &lab.Delays{}})
	n, reader := f.Nodes[0], f.as("prometheus", auth.Reader, "none")
	f.eventually("the pool's figures, for a credential", func() bool {
		return strings.Contains(f.once(n, reader, "GET /metrics", "").body, "quillmesh_pool_limit_tokens 1.5e+07")
	})
	page := f.definitely(n, "", "GET /metrics", "", 200).body
	if strings.Contains(page, "quillmesh_pool_") || !strings.Contains(page, "\nquillmesh_ready 1\n") {
		t.Errorf("a stranger should see all but the pool's figures, and sees:\n%s", page)
	}
	for _, request := range []string{"GET /", "GET /d/contract", "GET /cluster", "GET /v1/pool"} {
		if got := f.once(n, "", request, "").Header.Get("Strict-Transport-Security"); got != "max-age=31536000" {
			t.Errorf("%s: Strict-Transport-Security is %q", request, got)
		}
	}
}

func TestStrangersCauseOneCollectionOfMetricsASecond(t *testing.T) {
	r := newSecureRig(t)
	var collections atomic.Int64
	counter := prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "collections"}, func() float64 { return float64(collections.Add(1)) })
	prometheus.MustRegister(counter)
	defer prometheus.Unregister(counter)
	start := time.Now()
	for range 200 {
		r.wantAs("", "GET /metrics", "", 200)
	}
	if got, most := collections.Load(), 1+int64(time.Since(start)/time.Second); got > most {
		t.Errorf("200 requests caused %d collections, want at most %d", got, most)
	}
}

// The node would keep a buffer of the frame's size for as long as the connection.
func TestALargeFrameEndsItsConnectionUnread(t *testing.T) {
	server := Server(http.NotFoundHandler())
	server.Protocols = new(http.Protocols)
	server.Protocols.SetUnencryptedHTTP2(true)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(listener)
	defer server.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(time.Minute))
	const preface, settings, startOf64KB = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x01\x00\x00\xfa\x00\x00\x00\x00\x00"
	io.WriteString(conn, preface+settings+startOf64KB)
	if answer, err := io.ReadAll(conn); err != nil || !strings.Contains(string(answer), "\x00\x00\x08\x07") { // GOAWAY
		t.Errorf("the node sent %q, and then: %v", answer, err)
	}
}
