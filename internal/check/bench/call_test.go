package bench

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

func TestSearchesAtASlowNodeLeaveTheEditsTheirDescriptors(t *testing.T) {
	var opened atomic.Int64
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(10 * time.Millisecond)
		w.Write([]byte("{}"))
	}))
	node.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			opened.Add(1)
		}
	}
	node.Start()
	defer node.Close()
	r := &run{Options: Options{Delays: lab.Standard}}
	if err := r.connect([]Site{{"a", []string{node.URL}}, {"b", []string{node.URL}}, {"c", []string{node.URL}}}); err != nil {
		t.Fatal(err)
	}
	const forEdits, keptBack = 300, 30
	r.allowConnections(forEdits)
	var agents sync.WaitGroup
	for i := range 200 {
		agents.Go(func() {
			if status, _, err := r.sites[i%3].senders[0].call("", "GET /v1/docs/lease/search?q=rent", nil, new(struct{})); status != http.StatusOK {
				t.Errorf("a search got %d: %v", status, err)
			}
		})
	}
	if agents.Wait(); opened.Load() > keptBack {
		t.Errorf("searches opened %d connections, of the %d that edits leave", opened.Load(), keptBack)
	}
}
