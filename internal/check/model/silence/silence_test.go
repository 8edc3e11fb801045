package silence

import "testing"

// The mover goes on if both sites have kept running, or if one covers the other.
// Each of its waits has a twin in which going on loses an edit, so no rule that waits less is safe.
func TestAShardWaitsJustWhereGoingOnCouldLoseAnEdit(t *testing.T) {
	waits := 0
	for heard, verdict := range Search() {
		switch goesOn := heard[0].KeptRunning && heard[1].KeptRunning || heard.Covers(); {
		case goesOn && verdict.Losing != nil:
			t.Errorf("going on loses an edit after %q", verdict.Losing)
		case !goesOn && verdict.Harmless != nil:
			waits++
			if verdict.Losing == nil && !haveRetiredA(heard) {
				t.Errorf("nothing is gained by waiting after %q", verdict.Harmless)
			}
		}
	}
	if waits == 0 {
		t.Error("no run waits")
	}
}

// haveRetiredA is a wait that one bad disk does not explain. Rule 5 keeps that wait, so that two bad disks never form a view alone.
func haveRetiredA(h Heard) bool { return h[0].HasRetired == a+1 && h[1].HasRetired == a+1 }

func TestARebootLooksTheSameAsAnOldDiskBesideASlowMachine(t *testing.T) {
	verdicts := Search()
	for name, heard := range map[string]Heard{"a power cut": {}, "one reboot": {1: {KeptRunning: true}}} {
		verdict := verdicts[heard]
		if verdict.Harmless == nil || verdict.Losing == nil {
			t.Errorf("%s can be told apart: %q", name, verdict)
		}
		t.Logf("%s: %q looks the same as %q", name, verdict.Harmless, verdict.Losing)
	}
}
