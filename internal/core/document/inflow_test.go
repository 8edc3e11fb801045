package document

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const leaseLength = 100_000

// newFloodRig has a document that can take about 150 edits a second for ever.
func newFloodRig(t *testing.T) *rig { return newFloodRigWith(t, 6<<20) }

func newFloodRigWith(t *testing.T, memory int) *rig {
	r := newRig(t, memory)
	r.tuning.WindowEdits, r.tuning.CandidateEdits, r.tuning.MinReplay, r.tuning.MaxQueue = 1000, 2, time.Hour, 20_000
	r.apply("lease", "first:1", text.Patch{Insert: strings.Repeat("x", leaseLength)})
	r.read("lease")
	return r
}

// offer sends this site so many edits a second, while another site takes so many, and returns how many this one took in each second.
func (r *rig) offer(here, afar, seconds int) []int {
	const steps = 4
	d, taken := r.Get("lease"), make([]int, seconds)
	apply := func(site mesh.Site) {
		e := r.edit("lease", "flood:1", text.Patch{At: int(r.applied[0] * 7919 % (leaseLength - 8)), Delete: 8, Insert: "8 others"})
		e.Site = site
		r.Apply(d, e, nil, r)
	}
	for step := range seconds * steps {
		for range afar / steps {
			apply(1)
		}
		for range here / steps {
			if d.weight >= r.node.MaxWeight(Size{}) || d.inflow.wait(r.clock.Instant) > 0 { // The node admits no more while they wait.
				break
			}
			if _, ok := r.TakeInflow(d); ok {
				apply(0)
				taken[step/steps]++
			}
		}
		r.pass(time.Second / steps)
	}
	return taken
}

func TestAFloodIsSlowedDownAndNeverStopsItsDocument(t *testing.T) {
	taken := newFloodRig(t).offer(600, 0, 200)
	if taken[5] != 600 || slices.Min(taken) < 75 {
		t.Errorf("the edits taken in each second were %v", taken)
	}
}

func TestASteadyRateThatFitsIsNotLimited(t *testing.T) {
	if taken := newFloodRig(t).offer(100, 0, 200); slices.Min(taken) != 100 {
		t.Errorf("the edits taken in each second were %v", taken)
	}
}

func TestAFloodAtAnotherSiteLeavesThisOneItsShare(t *testing.T) {
	r := newFloodRig(t)
	r.offer(0, 600, 15)
	if taken := r.offer(600, 160, 10); slices.Min(taken[1:]) < 20 || slices.Max(taken[1:]) > 50 || taken[0] > 70 {
		t.Errorf("the edits taken in each second were %v", taken)
	}
}

// That wait is how the node knows to admit fewer edits, of which a typist's go first.
func TestALimitedEditWaitsForItsTurnAndThatIsReported(t *testing.T) {
	r := newFloodRig(t)
	r.offer(600, 0, 20)
	d := r.Get("lease")
	var waits []time.Duration
	for wait, ok := r.TakeInflow(d); ok && len(waits) < 600; wait, ok = r.TakeInflow(d) {
		waits = append(waits, wait)
	}
	last := waits[len(waits)-1]
	if !slices.IsSorted(waits) || last < longestTurn*9/10 || last > longestTurn {
		t.Fatalf("the edits are to wait %v", waits)
	}
	r.TakeWaits()
	r.apply("lease", "ann:1", text.Patch{Insert: "a"})
	r.settle()
	if got := r.TakeWaits(); !slices.Equal(got, []Wait{{"lease", 1, last}}) {
		t.Errorf("reported %v, though the last edit waits %v", got, last)
	}
}

// The first three tests passed with this much memory before every patch had to be kept for its rivals.
func TestBugAFloodNeedsMoreMemory(t *testing.T) {
	known.Bug(t, "flood-1", "the edits taken in each second")
	if taken := newFloodRigWith(t, 3<<20).offer(600, 0, 200); taken[5] != 600 || slices.Min(taken) < 75 {
		t.Errorf("the edits taken in each second were %v", taken)
	}
}
