//go:build long

package conformance

import (
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// The planted build looks for old history at once, and not after minutes.
func TestHistoryOutlivesARestartUnderThreeFastClocks(t *testing.T) {
	build := labtest.PlantAll(t,
		labtest.Change{File: "core/history/expire.go", From: "min(keep, 10*k.config.Tuning.IdleAfter)", To: "0"},
		labtest.Change{File: "core/history/expire.go", From: "max(keep/searchesPerKeep, time.Second)", To: "time.Second / 5"},
		labtest.Change{File: "ops/admin/retention.go", From: "time.Tick(pause)", To: "time.Tick(min(pause, time.Second/5))"})
	c, n, _ := start(t, lab.Config{Binary: build(t), Delays: &lab.Delays{}})
	d := plainDoc(t, n, "pay.")
	d.replace("ann", "pay", "owe")
	for range 5 { // History expires only behind an image.
		bury(d)
	}
	c.Nodes.Kill()
	for _, n := range c.Nodes {
		n.ClockOffset = 2 * 365 * 24 * time.Hour
	}
	must(t, c.Nodes.Start())
	labtest.WaitReady(t, c.Nodes)
	for began := time.Now(); time.Since(began) < 8*time.Second; time.Sleep(time.Second) {
		bury(d)
	}
	if a := retryFor(n, "GET "+d.path+"/history?author=ann", "", time.Minute); !strings.Contains(a.body, "owe") {
		t.Errorf("an edit that is seconds old has expired: %d %s", a.status, a.body)
	}
}
