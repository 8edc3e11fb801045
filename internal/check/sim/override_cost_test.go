package sim

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A site is lost for good amid faults under load, often just as another returns or restarts. The oracle fails any view that starts without a committed entry.
func TestAnOverrideThatIsCalledFreeLosesNothing(t *testing.T) {
	t.Parallel()
	var ofOneVoter, ofTwoSites, conditional, refused atomic.Int64
	count := eachSeed(t, *seeds/2, func(seed uint64, trace io.Writer) error {
		setup := drawSetup(seed + seed%2*sealSeeds)
		setup.AllShards, setup.Docs, setup.Tuning.RetireAfter = false, setup.Docs[:1], 2*time.Second
		w := NewWorld(seed, setup, trace)
		var gone mesh.Site
		var wentBack, isOverridden bool
		judge := func() {
			cost := w.costOfOverride()
			switch {
			case !w.waits():
				return
			case cost.Covering.Len() == 1:
				ofOneVoter.Add(1)
			case cost.Covering != 0:
				ofTwoSites.Add(1)
			case cost.Unproven != 0 && !wentBack:
				conditional.Add(1)
			default:
				refused.Add(1)
				return
			}
			for isOverridden = true; w.waits() && w.failure == nil; w.run(5 * time.Second) {
				for s := range mesh.Everyone.Without(gone).All() {
					w.overrideAt(w.sites[s].process, gone)
				}
				if w.now > 10*time.Minute {
					w.failf("stuck: the override ends no wait:%s", w.describe())
				}
			}
			w.sites[gone].bad, w.sites[gone].disk = true, newDisk()
			w.revive(gone)
		}
		audit := func() {
			if isOverridden {
				_ = w.play(seed, w.heal, func() { w.audit(true) })
			}
		}
		return w.play(seed, func() { w.chaos(3*time.Second, false) }, w.heal, func() { gone, wentBack = w.loseASiteForGood() }, judge, audit)
	})
	reached := []int64{ofOneVoter.Load(), ofTwoSites.Load(), conditional.Load(), refused.Load()}
	t.Log("free by one voter, free by two sites, conditional, and not tried:", reached)
	if count >= 50 && slices.Contains(reached, 0) {
		t.Error("a kind of cost was never reached:", reached)
	}
}

func (w *World) loseASiteForGood() (gone mesh.Site, wentBack bool) {
	gone = w.anySite()
	others := slices.Collect(mesh.Everyone.Without(gone).All())
	away, absence := pick(w, others...), pick(w, w.upTo(time.Second), 5*time.Second, 5*time.Second)
	w.backUp()
	w.cutBoth(mesh.SiteSetOf(away), mesh.Everyone.Without(away), absence)
	w.after(absence-200*time.Millisecond+w.upTo(1500*time.Millisecond), func() {
		w.tracef("%s is lost for good", siteName(gone))
		w.stop(gone)
		for _, s := range others {
			if w.chance(0.3) {
				w.reboots(w.sites[s], &wentBack)
			}
		}
	})
	w.chaosEnds = w.now + absence + 2*time.Second
	for w.now < w.chaosEnds && w.failure == nil {
		w.act()
		w.run(30 * time.Millisecond)
	}
	w.run(10 * time.Second)
	return gone, wentBack
}

func (w *World) reboots(s *site, wentBack *bool) {
	if w.stop(s.id); w.chance(0.6) {
		delete(w.seals, s.disk)
	}
	if !*wentBack && w.chance(0.4) {
		*wentBack = true
		w.spoil(s)
	}
	w.revive(s.id)
}

func (w *World) waits() bool {
	return slices.ContainsFunc(w.sites[:], func(s *site) bool { return s.process != nil && s.process.hosted[0].Condition().Waiting != "" })
}

func (w *World) costOfOverride() view.OverrideCost {
	var survivors [mesh.Sites]*view.Survivor
	for _, s := range w.sites {
		if s.process != nil {
			status := &s.process.hosted[0].status
			survivors[s.id] = &view.Survivor{State: status.State, Progress: status.Progress}
		}
	}
	return view.CostOfOverride(survivors, view.Latest{})
}
