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
	w.after(500*time.Millisecond, func() { w.keepStandingAside(slow.process, false) })
	w.expectGuardedEdits(mesh.Everyone.Without(slow.id), base, 5*time.Second, time.Second)
	if w.failure != nil {
		t.Fatal(w.failure)
	}
}

// The time is virtual. A decides, and B is nominated just as its disk hangs. An appointment would follow an edit of B's that only the other two have synced.
func TestASiteWhoseDiskHasJustHungIsNotLeftToDecide(t *testing.T) {
	doc := docIn[0]
	w, base := newDecidingWorld(Setup{})
	a, b := w.sites[0].process, w.sites[1].process
	b.handle(func() { b.hosted[0].StandAside(false) })
	w.run(time.Second)
	b.handle(b.hosted[0].StepIn)
	b.site.syncTime = time.Hour
	w.submit(b, doc, w.composeOn(base, doc, w.newID(), 0).pending())
	w.run(500 * time.Millisecond)
	a.handle(func() { a.hosted[0].StandAside(false) })
	a.handle(a.hosted[0].StepIn)
	w.run(200 * time.Millisecond)
	w.keepStandingAside(b, true)
	w.expectGuardedEdits(mesh.Everyone.Without(b.site.id), base, 5*time.Second, time.Second)
	if w.failure != nil {
		t.Fatal(w.failure)
	}
}

func (w *World) keepStandingAside(p *process, turnAway bool) {
	p.handle(func() { p.hosted[0].StandAside(turnAway) })
	w.after(100*time.Millisecond, func() { w.keepStandingAside(p, turnAway) })
}
