//go:build long

package conformance

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// A silent site that nothing waits for is dropped only after 10 s.
func TestASilentSitesExpiredHoldIsFreedSoon(t *testing.T) {
	c, v, _, n := startFallible(t, lab.Config{})
	base := create(t, v, "lease")
	awaitWholeCluster(t, c)
	want(t, v, "PUT /v1/docs/lease/budget", `{"limit":1000}`, "200")
	want(t, n, "POST /v1/docs/lease/reservations", `{"id":"other:1","tokens":1000,"ttl_ms":2000}`, "200")
	c.Isolate(lab.Group{n}, lab.Blackhole)
	time.Sleep(3 * time.Second)
	var a answer
	if !comesTrueWithin(5*time.Second, func() bool {
		a = tryAsk(v, "POST /v1/docs/lease/edits", edit("bot:1", base, 10, `{"at":0,"insert":"x"}`))
		return a.status == 200
	}) {
		t.Error("6 s after the hold expired:", a.body)
	}
}
