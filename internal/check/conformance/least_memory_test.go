//go:build long

package conformance

import (
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/check/lab"
	"quillmesh.dev/quillmesh/internal/check/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// Clients whose requests wait dial again, so this is also what a node meets when it has fallen behind.
func TestBugConnectionsAreNotCountedInTheBudget(t *testing.T) {
	known.RacyBug(t, "connections-1", "past its budget") // A low limit on open files hides it.
	c := labtest.Start(t, lab.Config{Memory: memory.Least, Secure: true, Delays: &lab.Delays{}})
	n := c.Nodes[0]
	var dialling sync.WaitGroup
	for range 8 {
		dialling.Go(func() {
			for range 1000 {
				conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 10 * time.Second}, "tcp", n.Listen, c.TLS)
				if err != nil {
					return
				}
				t.Cleanup(func() { conn.Close() })
				fmt.Fprint(conn, "GET /healthz HTTP/1.1\r\nHost: localhost\r\nX-Padding: ", strings.Repeat("a", 15_000))
			}
		})
	}
	dialling.Wait()
	if usage, err := n.Usage(); err == nil && memory.Size(usage.Peak) > memory.Least {
		t.Errorf("%s went past its budget, to %d MB", n, usage.Peak/1e6)
	}
}
