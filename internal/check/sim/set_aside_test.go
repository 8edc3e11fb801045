package sim

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

// Only A's own disk has x, so x was never acknowledged. That disk cannot tell: B and C might have been on old copies.
func TestBugADiskIsSetAsideForAnEditThatWasNeverAcknowledged(t *testing.T) {
	known.Bug(t, "set-aside-1", "A stops: its history was given up")
	_, play := script(t)
	said := play(`begin
		wait 1s
		isolate A
		send A x
		wait 100ms
		crash A B C
		backup A as=own
		heal
		start A disk=empty
		start B C
		until A ready
		crash A
		start A disk=own
		wait 5s`)
	if strings.Contains(said, "stops") {
		t.Error(said)
	}
}

// A's second machine has the highest ballots, from a history that was given up.
// It stops only once B and C are both active.
func TestBugADiskThatWasGivenUpUnderAFastClockHoldsUpARestartedSite(t *testing.T) {
	known.Bug(t, "fast-disk-1", "never: B ready")
	_, play := script(t)
	said := play(`begin sealed
		edit A a
		isolate C
		wait 2s
		retire A B
		until B voters AB
		wait 1s
		crash A
		skew A by=1h
		start A disk=empty
		machine A as=second
		until A ready
		wait 1s
		crash A B
		skew A by=0s
		go-back A
		start B disk=empty
		heal
		until A active in ABC
		wait 2s
		crash A B
		reboot B
		start B
		wait 1s
		skew A by=1h
		go-back A to=second
		until B ready`)
	remedy := play("crash A\n start A disk=empty\n until B ready\n edit B x\n audit")
	if !strings.Contains(remedy, `all sites: "ax"`) {
		t.Fatalf("an empty disk does not end the wait: %s", remedy)
	}
	if strings.Contains(said, "never") {
		t.Error(said)
	}
}
