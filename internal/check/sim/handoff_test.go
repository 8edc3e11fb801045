package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

var step = flag.Duration("step", 230*time.Millisecond, "between the instants of a handoff at which something fails")

// handoff is one site's shard on its way from donor to successor, beside another site's replica.
type handoff struct {
	*World
	site, other      *site
	donor, successor *process
}

// powerCut loses every write that is under way, and whatever the process had to hand off.
func (h *handoff) powerCut(p *process, strikes bool) {
	if !strikes {
		return
	}
	if p.stalled = true; p == h.donor {
		clear(h.site.predecessors[:])
	}
	p.kill()
}

var mishaps = []struct {
	name                    string
	other, donor, successor bool
}{
	{name: "another site", other: true},
	{name: "the donor", donor: true},
	{name: "the successor", successor: true},
	{name: "donor and successor", donor: true, successor: true},
	{name: "the donor and another site", donor: true, other: true},
	{name: "all of them", donor: true, successor: true, other: true},
}

// Nothing may be lost, and if only one site fails the other two must go on.
func TestPowerCutAtEveryInstantOfAHandoff(t *testing.T) {
	t.Parallel()
	const leaves, gap = 1500 * time.Millisecond, 100 * time.Millisecond
	seed := uint64(0)
	for _, mishap := range mishaps {
		for at := -gap; at < time.Second; at += *step {
			seed++
			t.Run(fmt.Sprint(mishap.name, " at ", at), sweep(seed, func(h *handoff) (healthy mesh.SiteSet) {
				h.after(leaves, func() { h.leave(h.site) })
				h.after(leaves+gap, func() {
					if !h.successor.dead {
						h.register(h.successor)
					}
				})
				h.after(leaves+at, func() {
					h.powerCut(h.donor, mishap.donor)
					h.powerCut(h.successor, mishap.successor)
					h.powerCut(h.other.process, mishap.other)
				})
				if healthy = mesh.Everyone.Without(h.site.id); mishap.other {
					healthy = healthy.Without(h.other.id)
				}
				if mishap.other && mishap.donor {
					return 0
				}
				return healthy
			}))
		}
	}
}

// No client has asked the learner for the text, and after the handoff they would all have to wait while it was loaded.
func TestALearnerLoadsTheTextsThatAreBeingEdited(t *testing.T) {
	t.Parallel()
	var preloaded bool
	var atHandoff replica.Condition
	t.Run("move", sweep(1, func(h *handoff) mesh.SiteSet {
		for at := time.Duration(0); at < 2*time.Second; at += 50 * time.Millisecond {
			h.after(at, func() {
				atHandoff = h.successor.hosted[0].Condition()
				preloaded = preloaded || atHandoff.Preloading
			})
		}
		h.after(2*time.Second, func() { h.promote(h.successor) })
		t.Cleanup(func() {
			if !preloaded || atHandoff.Preloading || atHandoff.Docs != 1 {
				t.Errorf("it held the handoff back: %v; in the end it was %+v", preloaded, atHandoff)
			}
		})
		return mesh.Everyone.Without(h.site.id)
	}))
}

// sweep takes each pair of sites in turn, as the seed goes up.
func sweep(seed uint64, arrange func(*handoff) (healthy mesh.SiteSet)) func(*testing.T) {
	return func(t *testing.T) {
		t.Parallel()
		w := beginLiveness(seed, nil)
		w.chaosEnds = w.now + 5500*time.Millisecond
		h := &handoff{World: w, site: w.sites[seed%3], other: w.sites[(seed+1+seed/3%2)%3]}
		w.launch(&h.site.learner, h.site, newDisk())
		h.donor, h.successor = h.site.process, h.site.learner
		healthy := arrange(h)
		w.watchLiveness(&healthy)
		for s := range mesh.Everyone.All() {
			w.revive(s)
		}
		for _, phase := range []func(){w.heal, func() { w.audit(false) }} {
			if w.failure == nil {
				phase()
			}
		}
		if w.failure != nil {
			t.Error(w.failure)
		}
	}
}

// A site that is away for less than a view change's timeout is not lost, so an ID must keep one content.
func TestConflictsBesideAHandoffAndAShortPause(t *testing.T) {
	t.Parallel()
	const leaves = 1500 * time.Millisecond
	for n := range *seeds / 10 {
		t.Run(fmt.Sprint(*first+n), sweep(*first+n, func(h *handoff) (healthy mesh.SiteSet) {
			h.conflicts, h.chaosEnds = pick(h.World, 0.01, 0.05), h.now+2*leaves
			h.after(leaves, func() {
				h.leave(h.site)
				h.after(h.upTo(100*time.Millisecond), func() { h.register(h.successor) })
			})
			h.after(leaves-500*time.Millisecond+h.upTo(700*time.Millisecond), func() {
				h.other.process.paused = true
				h.after(h.upTo(650*time.Millisecond), h.other.process.resume)
			})
			return 0
		}))
	}
}
