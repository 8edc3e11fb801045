package sim

import (
	"io"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A node has its replicas do this while its disk is slow. It must be harmless at any moment.
func TestTurningEditsAwayAndResigningBreakNoPromise(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/10, func(seed uint64, trace io.Writer) error {
		setup := drawSetup(seed)
		setup.AllShards, setup.Reviews = false, true
		w := NewWorld(seed, setup, trace)
		for at := time.Duration(0); at < 6*time.Second; at += w.upTo(300 * time.Millisecond) {
			w.after(at, func() {
				if p := w.sites[w.anySite()].process; p != nil {
					p.handle(func() {
						for _, h := range p.hosted {
							h.StandAside(true)
							w.after(w.upTo(time.Second), func() { p.handle(h.StepIn) })
						}
					})
				}
			})
		}
		return w.play(seed, func() { w.chaos(6*time.Second, false) }, w.heal, func() { w.audit(false) })
	})
}

// The time is virtual. B decides, and its node takes half a second to notice that its disk has hung.
func TestGuardedEditsWaitUnderASecondForADeciderWhoseDiskHangs(t *testing.T) {
	w, base := newDecidingWorld(Setup{})
	slow := w.sites[1]
	slow.syncTime = time.Minute
	var standAside func()
	standAside = func() {
		slow.process.handle(func() { slow.process.hosted[0].StandAside(false) })
		w.after(100*time.Millisecond, standAside)
	}
	w.after(500*time.Millisecond, standAside)
	w.expectGuardedEdits(mesh.Everyone.Without(slow.id), base, 5*time.Second, time.Second)
	if w.failure != nil {
		t.Fatal(w.failure)
	}
}
