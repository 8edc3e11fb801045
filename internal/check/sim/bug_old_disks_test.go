package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"quillmesh.dev/quillmesh/internal/check/known"
)

// A and B acknowledge x while C is cut off, and then both go back to old disks. C never heard of x, so nobody waits for an override.
func TestBugTwoOldDisksLoseAnEditThatTheThirdSiteNeverHeardOf(t *testing.T) {
	known.Bug(t, "known-22", "stale: . reads")
	s := &scenario{disks: map[string]*disk{}, edits: map[string]*edit{}, versions: map[string]*reading{}, waits: map[string]time.Duration{}}
	s.play(t, &datadriven.TestData{Input: `begin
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
		read A fresh`})
}
