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
	r.tuning.WindowEdits, r.tuning.CandidateEdits, r.tuning.MinReplay, r.tuning.MaxBacklog = 1000, 2, time.Hour, 1000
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
			if d.weight < r.node.MaxWeight(Size{}) && r.TakeInflow(d, "flood") {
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
	if taken := r.offer(600, 160, 10); slices.Min(taken[1:]) < 20 || slices.Max(taken) > 60 {
		t.Errorf("the edits taken in each second were %v", taken)
	}
}

func TestATypistGoesOnBesideAFlood(t *testing.T) {
	r := newFloodRig(t)
	r.offer(600, 0, 15)
	d, limited := r.Get("lease"), 0
	for range 20 {
		r.offer(600, 0, 1)
		taken := 0
		for taken < 600 && r.TakeInflow(d, "flood") {
			taken++
		}
		if taken < 600 {
			limited++
		}
		for range 5 {
			if !r.TakeInflow(d, "ann") {
				t.Fatal("a keystroke is refused")
			}
		}
	}
	if limited < 10 {
		t.Errorf("the flood was limited in only %d seconds", limited)
	}
}

// The first three tests passed with this much memory before every patch had to be kept for its rivals.
func TestBugAFloodNeedsMoreMemory(t *testing.T) {
	known.Bug(t, "flood-1", "the edits taken in each second")
	if taken := newFloodRigWith(t, 3<<20).offer(600, 0, 200); taken[5] != 600 || slices.Min(taken) < 75 {
		t.Errorf("the edits taken in each second were %v", taken)
	}
}
