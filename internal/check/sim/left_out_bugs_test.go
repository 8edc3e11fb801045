package sim

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
)

// A's links mend while B is down and C is on empty disks. Only B's disks remember the override, and the edits since.
func TestBugASiteThatAnOverrideLeftOutGoesOnWithEmptyDisks(t *testing.T) {
	known.Bug(t, "STUCK-5", "(stale|lost|forked): ")
	g := newGroups(1, nil)
	faults := func() {
		g.stopAll(g.at(1)...)
		g.loseDisks(g.at(2)...)
		g.run(10 * time.Second) // until nothing that the stopped have sent is repeated
		clear(g.blocked)
		for _, m := range g.at(2) {
			g.start(m)
		}
		g.editFor(10 * time.Second)
	}
	if err := g.play(1, g.settle, g.leaveOutARunningSite, faults, g.healEverything, g.settle, g.auditGroups); err != nil {
		t.Error(err)
	}
}
