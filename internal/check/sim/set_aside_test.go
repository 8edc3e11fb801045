package sim

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// loseTheLastEdit has A log x, which B gets only if it is to be acknowledged. All three crash, and begin a timeline
// with A on an empty disk and B on a copy from before x. It returns the disks of that moment, with A's own in place of the empty one.
func loseTheLastEdit(t *testing.T, acknowledged bool) (*scenario, [mesh.Sites]*disk) {
	s, play := script(t)
	play("begin\n edit A a\n wait 1s\n isolate C\n backup B as=copy")
	if !acknowledged {
		play("isolate B")
	}
	// An acknowledgement does not wait for the commit to be recorded, so the crash may come in between.
	if said := play("send A x\n wait 10ms\n stall A\n wait 200ms\n crash A B C\n backup A as=own\n heal"); strings.Contains(said, "x acknowledged") != acknowledged {
		t.Fatalf("the case is not staged: %q", said)
	}
	disks := [...]*disk{s.disks["own"], s.disks["copy"], s.sites[2].disk.Clone()}
	if !acknowledged {
		disks[1] = s.sites[1].disk.Clone() // B needs no copy, since nothing has changed its disk.
	}
	play("start A disk=empty\n start B disk=copy\n start C\n until A ready\n wait 1s\n crash A")
	return s, disks
}

// Whatever A's own disk does when it returns, it does in both runs. In one of them it has the only copy of an acknowledged edit.
func TestADiskCannotTellWhetherItsLastEditWasAcknowledged(t *testing.T) {
	harmless, disks := loseTheLastEdit(t, false)
	lossy, twins := loseTheLastEdit(t, true)
	if !reflect.DeepEqual(disks, twins) {
		t.Fatal("the disks tell the two runs apart")
	}
	for _, s := range []*scenario{harmless, lossy} {
		s.onStop, s.sites[0].disk, s.sites[0].bad = s.restartIfFenced, s.disks["own"], true
		s.start(0)
		s.run(5 * time.Second)
	}
	if harmless.auditAll(command{}); harmless.failure != nil || harmless.sites[0].disk == harmless.disks["own"] {
		t.Errorf("the random runs would not have A set its disk aside, and go on: %v", harmless.failure)
	}
	if !strings.Contains(fmt.Sprint(lossy.failure), replica.ErrAbandoned.Error()) {
		t.Errorf("the random runs would not fail at the stop that follows a loss: %v", lossy.failure)
	}
}

func TestUnfixableADiskIsSetAsideForAnEditThatWasNeverAcknowledged(t *testing.T) {
	known.Limit(t, "set-aside-1", "A stops: its history was given up")
	s, _ := loseTheLastEdit(t, false)
	if said := s.play(t, &datadriven.TestData{Input: "start A disk=own\n wait 5s"}); strings.Contains(said, "stops") {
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

// Each disk returns to a cluster that has begun a timeline without something that it holds. It is cut off, so the oracle can be asked what it would say of a stop.
func TestTheRandomRunsExcuseNoNeedlessStopAndNoLoss(t *testing.T) {
	for name, steps := range map[string]string{
		"a view on the disk's own timeline has judged its edit": `isolate A
			send A x
			wait 200ms
			crash A
			backup A as=own
			until B active in BC
			edit B y
			crash B C
			heal
			start A disk=empty
			start B C
			until A ready
			`,
		"the disk has promised to begin a timeline": `isolate A
			send A x
			wait 200ms
			crash A B C
			heal
			drop B> promise update fetch snapshot
			drop C> promise update fetch snapshot
			drop A> promise update fetch snapshot
			start A B C
			until A promised
			wait 200ms
			crash A
			backup A as=own
			heal
			start A disk=empty
			until A ready
			`,
		"a view that never opened began with an edit that is now lost": `isolate C
			backup B as=copy
			edit A x
			crash A B C
			backup C as=third
			heal
			drop A> promise update fetch snapshot
			start A B C
			until A installed
			crash A B C
			backup A as=own
			heal
			start A disk=empty
			start B disk=copy
			start C disk=third
			until A ready
			`,
	} {
		s, play := script(t)
		said := play("begin\n edit A a\n wait 1s\n" + steps + "wait 1s\n crash A\n isolate A\n start A disk=own\n wait 500ms")
		s.sites[0].bad = true
		if strings.Contains(said, "never") || s.failure != nil {
			t.Errorf("%s is not staged: %s %v", name, said, s.failure)
		} else if s.sites[0].process.hosted[0].cannotKnowThatNothingWasLost() {
			t.Errorf("%s, and a stop would be excused", name)
		}
	}
}
