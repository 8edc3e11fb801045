package api

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"quillmesh.dev/quillmesh/internal/check/lab"
	"quillmesh.dev/quillmesh/internal/front/auth"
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
