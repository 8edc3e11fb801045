//go:build long && !race

package following

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestAPlantedMissIsCaught(t *testing.T) {
	for name, planted := range map[string]labtest.Change{
		"a full page passes the change that it has no room for": {
			File: "node/events/reader.go", From: "case g.isFull():", To: "case g.isFull():\nplace.Steps[c.Site] = c.Step()",
		},
		"a stream passes over a batch": {
			File: "node/events/hub.go", From: "page.Reset = page.Reset || b.Reset", To: "if b.serial%5 == 0 {\ncontinue\n}",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := lab.Config{Binary: labtest.PlantAll(t, planted)(t)}
			if missed := followUnderFaults(t, config, func(*rig) { time.Sleep(5 * time.Second) }); len(missed) == 0 {
				t.Error("the check noticed nothing")
			}
		})
	}
}
