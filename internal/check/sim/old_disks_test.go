package sim

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

// A and B acknowledge x while C is cut off, and then both go back to old disks. Those are as new as anything that C has heard, so nobody waits for an override.
func TestBugTwoOldDisksLoseAnEditThatTheThirdSiteNeverHeardOf(t *testing.T) {
	known.Limit(t, "known-22", "stale: a fresh read")
	_, play := script(t)
	play(`begin no-notices
		wait 1s
		backup A as=a
		backup B as=b
		isolate C
		edit A x
		crash A B
		heal
		start A disk=a
		start B disk=b
		wait 10s
		read A fresh`)
}
