package view

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// unsteadyAfterAnOutage has C away for long, and then start twice. Neither life has lasted long enough to clear its arrears.
func unsteadyAfterAnOutage(t *testing.T) *cluster {
	k := founded(t)
	k.sites[c].paused = true
	k.run(30 * time.Second)
	for range 2 {
		k.restart(c)
		k.expectView(silence+2*oneChange, mesh.Everyone)
		k.run(oneChange)
	}
	return k
}

func TestANewProcessThatIsBusyIsNotDroppedForTheArrearsOfEarlierOnes(t *testing.T) {
	for pause := step; pause < silence-2*step; pause += step {
		k := unsteadyAfterAnOutage(t)
		before := k.sites[a].Promised()
		for range 3 {
			k.sites[c].paused = true
			k.run(pause)
			k.sites[c].paused = false
			k.run(oneChange)
		}
		if k.sites[a].Promised() != before {
			t.Fatalf("pauses of %v cost it a view change", pause)
		}
	}
}

func TestANewProcessThatFallsSilentAsEarlierOnesDidIsDroppedAtOnce(t *testing.T) {
	k := unsteadyAfterAnOutage(t)
	k.sites[c].paused = true
	k.expectView(silence+2*oneChange, mesh.SiteSetOf(a, b))
}
