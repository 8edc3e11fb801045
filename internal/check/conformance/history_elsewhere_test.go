package conformance

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// In the planted build the first site never finishes copying a history, and the second never finishes replaying one.
func TestASiteWhoseHistoryIsNotReadyAsksAnother(t *testing.T) {
	const copied, indexed = "	past := s.state.Docs.Past(d)\n", "	s.history = history.NewKeeper("
	build := labtest.PlantAll(t,
		labtest.Change{File: "core/service/history.go", From: copied, To: copied + "if s.config.Site == 0 { past = nil }\n"},
		labtest.Change{File: "core/service/service.go", From: indexed, To: "if config.Site == 1 { config.History.JobEdits = 0 }\n" + indexed},
		labtest.Change{File: "core/history/keeper.go", From: "	return d.needsReplay() && d.lacking() > uint64(", To: "return k.config.Tuning.JobEdits == 0 || d.needsReplay() && d.lacking() > uint64("},
	)
	c, _, _ := start(t, lab.Config{Binary: build(t), Delays: &lab.Delays{}})
	for _, n := range c.Nodes {
		d := plainDoc(t, n, "The fee is due.")
		d.replace("rogue", "fee", "fine")
		d.replace("ann", "due", "owed")
		a := retryFor(n, "GET "+d.path+"/history?from=4&to=8", "", 10*time.Second)
		if a.status != 200 || !strings.Contains(a.body, `"rogue"`) || strings.Contains(a.body, `"owed"`) || a.Version != d.version() {
			t.Fatalf("%s gives %d %s", n.Site, a.status, a.body)
		}
		revert := `{"id":"eve:1","author":%q,"since":"2020-01-01T00:00:00Z"}`
		want(t, n, "POST "+d.path+"/revert", fmt.Sprintf(revert, "rogue"), "200")
		want(t, n, "POST "+d.path+"/revert", fmt.Sprintf(revert, "ann"), "409 id_reused")
		if d.acceptAll(); d.text() != "The fee is owed." {
			t.Errorf("after the revert, %s has %q", n.Site, d.text())
		}
	}
}
