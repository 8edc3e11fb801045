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
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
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

func TestOldVersionsDoNotMakeABusyContractTooLargeToExport(t *testing.T) {
	c := labtest.Start(t, lab.Config{PoolLimit: 1e15, Memory: 512_000_000, Delays: &lab.Delays{}})
	contract := createBusy(t, c, "contract", 3_000_000)
	sendLoad(t.Context(), c, []int{0, 1, 2}, 15_000, 250_000, func() *busyDoc { return contract })
	if a := retryFor(c.Nodes[0], "GET /v1/docs/contract/docx", "", time.Minute); a.status != 200 {
		t.Errorf("the export got %d %s", a.status, a.Detail)
	}
}
