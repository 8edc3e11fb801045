package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/check/silent"
)

// neighbours are three nodes of a site on a virtual clock. The first can freeze, and from then on a handshake takes rushedHandshake.
type neighbours struct {
	client     *Client
	isFrozen   atomic.Bool
	owner      atomic.Pointer[string]
	handshakes atomic.Int32
	lastAt     atomic.Pointer[string] // the host that took the last edit
}

const rushedHandshake = 3 * time.Second

func startNeighbours(t *testing.T) *neighbours {
	n := new(neighbours)
	n.owner.Store(new(""))
	hosts := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}
	server := silent.Start(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Host == hosts[0] && n.isFrozen.Load() {
			<-r.Context().Done()
			return
		}
		if r.Method == http.MethodPost {
			n.lastAt.Store(&r.Host)
		}
		if owner := *n.owner.Load(); owner != "" && owner != r.Host {
			io.WriteString(w, `{"owner":"https://`+owner+`"}`)
			return
		}
		io.WriteString(w, "{}")
	}))
	var err error
	if n.client, err = New(Config{URLs: []string{"https://" + hosts[0], "https://" + hosts[1], "https://" + hosts[2]}}); err != nil {
		t.Fatal(err)
	}
	transport := n.client.http.Transport.(*http.Transport)
	server.Attach(transport)
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if n.handshakes.Add(1); n.isFrozen.Load() {
			time.Sleep(rushedHandshake)
		}
		return dial(ctx, network, address)
	}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Questions outlast their races.
	return n
}

// editFor makes an edit every second, and returns the longest wait.
func (n *neighbours) editFor(t *testing.T, seconds int) (longest time.Duration) {
	for range seconds {
		began := time.Now()
		if _, err := n.client.Edit(t.Context(), "lease", editOf(1)); err != nil {
			t.Fatal(err)
		}
		longest = max(longest, time.Since(began))
		time.Sleep(time.Second)
	}
	return longest
}

func TestNoEditWaitsForAHandshakeWhenANodeFreezes(t *testing.T) {
	for _, after := range []int{3, 25, 45, 200} {
		synctest.Test(t, func(t *testing.T) {
			n := startNeighbours(t)
			n.editFor(t, after)
			if made := n.handshakes.Load(); made != 2 {
				t.Errorf("%d s of edits took %d handshakes", after, made)
			}
			n.isFrozen.Store(true)
			n.owner.Store(new("127.0.0.1:3"))
			if longest := n.editFor(t, 8); longest > 500*time.Millisecond || *n.lastAt.Load() != "127.0.0.1:3" {
				t.Errorf("after %d s: an edit waited for %v, and the last went to %s", after, longest, *n.lastAt.Load())
			}
		})
	}
}

func TestAShortProgramOpensOneConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNeighbours(t)
		n.editFor(t, 2)
		if time.Sleep(time.Minute); n.handshakes.Load() != 1 {
			t.Errorf("it made %d handshakes", n.handshakes.Load())
		}
	})
}
