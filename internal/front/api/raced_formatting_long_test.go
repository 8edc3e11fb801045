//go:build long

package api

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// Only the site that takes neither edit runs this build.
func TestFormattingThatRacedAtSitesOfTheLastReleaseIsListed(t *testing.T) {
	cluster := labtest.Start(t, lab.Config{Binary: labtest.Released(t), Delays: &farApart})
	upgraded := cluster.Nodes[1]
	upgraded.Binary = labtest.Binary(t)
	if err := upgraded.Restart(); err != nil {
		t.Fatal(err)
	}
	labtest.WaitReady(t, cluster.Nodes)
	raceWithFormatting(t, cluster)
}
