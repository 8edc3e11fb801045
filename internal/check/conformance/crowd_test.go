//go:build long

package conformance

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// Clients whose requests wait dial again, so this is also what a node meets when it has fallen behind.
func TestACrowdOfConnectionsKeepsToTheBudgetAndShutsNobodyOut(t *testing.T) {
	const unfinished = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n"
	var lines strings.Builder
	for i := 0; lines.Len() < 31_000; i++ {
		fmt.Fprintf(&lines, "%x:\n", i)
	}
	for _, crowd := range []struct {
		name   string
		secure bool
		sends  string
	}{
		{"long lines", true, unfinished + "X-Padding: " + strings.Repeat("a", 15_000)},
		{"many lines", true, unfinished + lines.String()},
		{"many lines behind a request", true, unfinished + "\r\n" + unfinished + lines.String()},
		{"silent", true, ""},
		{"many lines without security", false, unfinished + lines.String()},
		{"idle without security", false, unfinished + "\r\n"},
		{"watches without security", false, "GET /v1/docs/d/watch HTTP/1.1\r\nHost: localhost\r\n\r\n"},
	} {
		t.Run(crowd.name, func(t *testing.T) {
			c := labtest.Start(t, lab.Config{Memory: memory.Least, Secure: crowd.secure, Delays: &lab.Delays{}})
			n, dialer := c.Nodes[0], &net.Dialer{Timeout: 10 * time.Second}
			dial := (&tls.Dialer{NetDialer: dialer, Config: c.TLS}).Dial
			if !crowd.secure {
				dial = dialer.Dial
				create(t, n, "d")
			}
			newcomer := &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: c.TLS.Clone(), DisableKeepAlives: true}}
			var dialling sync.WaitGroup
			for range 8 {
				dialling.Go(func() {
					for i := 1; i <= 1000; i++ {
						conn, err := dial("tcp", n.Listen)
						if err != nil { // The limit on open files may be low.
							t.Log(err)
							return
						}
						t.Cleanup(func() { conn.Close() })
						fmt.Fprint(conn, crowd.sends)
						if i%250 != 0 {
							continue
						}
						began := time.Now()
						if answer, err := newcomer.Head(n.URL + "/healthz"); err != nil || answer.StatusCode != 200 {
							t.Errorf("a newcomer got %v, %v", answer, err)
						} else if took := time.Since(began); took > time.Second {
							t.Logf("a newcomer waited %v", took)
						}
					}
				})
			}
			dialling.Wait()
			if answer, err := newcomer.Head(n.URL + "/healthz"); !errors.Is(err, syscall.EMFILE) && (err != nil || answer.StatusCode != 200) {
				t.Errorf("after the crowd, a newcomer got %v, %v", answer, err)
			}
			if usage, err := n.Usage(); err == nil {
				if t.Logf("the peak was %d MB", usage.Peak/1e6); memory.Size(usage.Peak) > memory.Least {
					t.Error("that is past the budget")
				}
			}
		})
	}
}
