package api

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// stingyTransport speaks HTTP/2, and takes one byte of each answer until that is read.
func (f *firm) stingyTransport() *http.Transport {
	transport := &http.Transport{
		TLSClientConfig: f.TLS.Clone(), ForceAttemptHTTP2: true, MaxConnsPerHost: 1, DisableCompression: true,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1},
	}
	f.Cleanup(transport.CloseIdleConnections)
	return transport
}

func TestUnreadRequestsOnAReadersConnectionsStayWithinTheBudget(t *testing.T) {
	const budget, connections, streams = 512_000_000, 100, 240
	for name, c := range map[string]struct {
		revoked bool
		path    string
	}{"revoked": {true, "/openapi.json"}, "valid": {false, "/v1/me"}} {
		t.Run(name, func(t *testing.T) {
			f := startPlainFirm(t, lab.Config{Memory: budget, Delays: &lab.Delays{}})
			n, mallory := f.Nodes[0], f.as("mallory", auth.Reader, "nothing")
			clients := make([]*http.Client, connections)
			for i := range clients {
				clients[i] = &http.Client{Transport: f.stingyTransport()}
				request := f.get(n, mallory, "/v1/me")
				request.Method = http.MethodHead
				response, err := clients[i].Do(request)
				if err != nil || response.StatusCode != 200 || response.ProtoMajor != 2 {
					t.Fatal("setting up:", response, err)
				}
				response.Body.Close()
			}
			if c.revoked {
				f.revoke(n, "mallory")
				mallory = ""
			}
			padding := strings.Repeat("a", 28<<10)
			var asking sync.WaitGroup
			for _, client := range clients {
				asking.Go(func() {
					for range streams {
						request := f.get(n, mallory, c.path)
						request.Header.Set("Padding", padding)
						if _, err := client.Do(request); err != nil {
							return
						}
					}
				})
			}
			asking.Wait()
			usage, err := n.Usage()
			f.must(err)
			if t.Logf("the peak was %d MB", usage.Peak/1e6); usage.Peak > budget {
				t.Error("that is over the budget")
			}
		})
	}
}

// The file limit is lowered only to keep the test small.
func TestReaderThatTakesEveryConnectionItCanIsRevoked(t *testing.T) {
	const files, slots = 2048, 1024
	limited := filepath.Join(t.TempDir(), "limited")
	if err := os.WriteFile(limited, fmt.Appendf(nil, "#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", files, labtest.Binary(t)), 0o755); err != nil {
		t.Fatal(err)
	}
	f := startPlainFirm(t, lab.Config{Binary: limited, Delays: &lab.Delays{}})
	mallory := f.as("mallory", auth.Reader, "nothing")
	f.client.CloseIdleConnections()
	atEachNode := func(work func(*lab.Node)) {
		var all sync.WaitGroup
		for _, n := range f.Nodes {
			all.Go(func() { work(n) })
		}
		all.Wait()
	}
	atEachNode(func(n *lab.Node) {
		for range slots + 10 {
			answered, transport := make(chan struct{}), f.stingyTransport()
			go func() {
				transport.RoundTrip(f.get(n, mallory, "/openapi.json"))
				close(answered)
			}()
			select {
			case <-answered:
			case <-time.After(300 * time.Millisecond):
			}
		}
	})

	f.client.Timeout = 5 * time.Second
	var revoked atomic.Bool
	atEachNode(func(n *lab.Node) {
		if f.once(n, f.admin, "POST /v1/admin/revocations", `{"name":"mallory"}`).StatusCode == 200 {
			revoked.Store(true)
		}
	})
	if !revoked.Load() {
		t.Error("no node took the revocation within 5 s")
	}
}

func TestDocumentNamedEditsCountsAgainstItsReader(t *testing.T) {
	f := startPlainFirm(t, lab.Config{Memory: 512_000_000, Delays: &lab.Delays{}})
	n, ann, mallory := f.Nodes[0], f.as("ann", auth.Editor, "*"), f.as("mallory", auth.Editor, "*")
	f.write(n, "contract", strings.Repeat("The seller shall not be liable.\n", 100_000))
	f.write(n, "edits", strings.Repeat("a", 4_000_000))
	stingy := f.stingyTransport()
	for _, size := range []int{3_900_000, 250_000} {
		for i := range 100 {
			r, err := stingy.RoundTrip(f.get(n, mallory, fmt.Sprintf("/v1/docs/edits?from=%d&to=%d", i, i+size)))
			if err != nil || r.StatusCode != 200 {
				break
			}
		}
	}
	if a := f.once(n, ann, "GET /v1/docs/contract", ""); a.StatusCode != 200 {
		t.Errorf("while mallory leaves answers unread, ann's read of another document gets %d %s", a.StatusCode, a.body)
	}
}
