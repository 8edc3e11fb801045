//go:build long

package conformance

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// The links slow down by steps, so that the site is heard throughout. If it falls silent all the same, the request is done without it.
func startBesideASlowSite(t *testing.T) (*lab.Node, *remoteDoc) {
	c, v, k, n := startFallible(t, lab.Config{})
	d := plainDoc(t, v, "The fee is due.")
	slowDown(c, n, v, k)
	return v, d
}

func slowDown(c *lab.Cluster, n, v, k *lab.Node) {
	for step := range time.Duration(10) {
		c.Slow(lab.Group{v, k}, lab.Group{n}, (step+1)*200*time.Millisecond)
		time.Sleep(300 * time.Millisecond)
	}
}

func TestALegalHoldIsPlacedWhileASiteIsSlow(t *testing.T) {
	v, d := startBesideASlowSite(t)
	if a := retryFor(v, "PUT "+d.path+"/legal-hold", "", 12*time.Second); a.status != 200 {
		t.Errorf("the hold still gets %d %s", a.status, a.body)
	}
}

func TestABudgetIsSetWhileASiteIsSlow(t *testing.T) {
	v, d := startBesideASlowSite(t)
	if a := retryFor(v, "PUT "+d.path+"/budget", `{"limit":900}`, 12*time.Second); a.status != 200 {
		t.Errorf("the budget still gets %d %s", a.status, a.body)
	}
}

func TestALegalHoldIsPlacedWhileTheDecidingSiteIsSlow(t *testing.T) {
	c, v, k, n := startFallible(t, lab.Config{})
	d := plainDoc(t, v, "The fee is due.")
	if a := change(t, n, "DELETE "+d.path+"/legal-hold", ""); a.status != 200 { // That makes it the decider.
		t.Fatal(a.body)
	}
	slowDown(c, n, v, k)
	if a := retryFor(v, "PUT "+d.path+"/legal-hold", "", time.Minute); a.status != 200 {
		t.Errorf("the hold still gets %d %s", a.status, a.body)
	}
}
