package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// The law: a site is back within the contract's 3 s of each cut, and is not retired for the cuts before it was last taken back.
// So it goes on with either other site when the last cut ends. One that limps on as a member may be retired.
func TestHalfAliveSiteThatKeepsReturningIsNotRetired(t *testing.T) {
	t.Parallel()
	eachSeed(t, (*seeds+15)/16, func(seed uint64, trace io.Writer) error {
		doc := docIn[0]
		w := NewWorld(seed, Setup{Docs: []string{doc}, Reviews: true, Limit: mesh.Shards * 1e9, Period: time.Hour, Tuning: replica.Standard}, trace)
		w.dearest = 1
		w.found()
		base := w.docs[doc].texts[w.call(w.sites[0].process, doc, &pendingRequest{request: &replica.Read{Doc: doc}}).Version]
		victim := w.anySite()
		others := mesh.Everyone.Without(victim)
		cut := func(n int) {
			w.block(mesh.SiteSetOf(victim), others, n)
			w.block(others, mesh.SiteSetOf(victim), n)
		}
		takenBack := w.now
		for range 8 {
			if !w.sites[others.First()].process.hosted[0].status.Members.Has(victim) {
				takenBack = w.now
			}
			w.converge(3 * time.Second)
			w.run(w.upTo(time.Second))
			cut(1)
			w.expectGuardedEdits(others, base, 2*time.Second+w.upTo(2*time.Second), 4*time.Second)
			cut(-1)
		}
		running := mesh.Everyone
		if lost := pick(w, slices.Collect(others.All())...); w.now-takenBack < replica.Standard.RetireAfter {
			w.stop(lost)
			running = running.Without(lost)
		}
		w.run(3 * time.Second)
		if w.expectProgress(running); w.failure != nil {
			return fmt.Errorf("seed %d: %w", seed, w.failure)
		}
		return nil
	})
}

// Promise 6: however its last lives went, a node is ready within 3 s of its start.
func TestHalfAliveSiteThatGetsWellIsReadyInTime(t *testing.T) {
	t.Parallel()
	eachSeed(t, (*seeds+3)/4, func(seed uint64, trace io.Writer) error {
		w := NewWorld(seed, Setup{Docs: []string{docIn[0]}, Seals: seed%2 == 0, Limit: mesh.Shards * 1e9, Period: time.Hour, Tuning: replica.Standard}, trace)
		w.found()
		victim := w.anySite()
		for range 2 + w.rand.IntN(6) {
			w.run(w.upTo(2 * time.Second))
			w.stop(victim)
			w.run(w.upTo(2 * time.Second))
			w.revive(victim)
		}
		if !w.runUntil(3*time.Second, w.sites[victim].process.sound) {
			w.failf("slow: %s is not ready 3 s after its start%s", siteName(victim), w.describe())
		}
		if w.failure != nil {
			return fmt.Errorf("seed %d: %w", seed, w.failure)
		}
		return nil
	})
}

// Each life lasts just long enough to propose a view, and the next begins before the others would drop it.
func TestADeciderThatBeginsViewAfterViewAndWorksInNoneLosesItsRole(t *testing.T) {
	const decider = mesh.Site(1)
	for down := 700 * time.Millisecond; down <= 1200*time.Millisecond; down += 50 * time.Millisecond {
		w, base := newDecidingWorld(Setup{Seals: true})
		w.chaosEnds = w.now + time.Minute
		var crash func()
		crash = func() {
			w.stop(decider)
			w.afterInChaos(down, func() { w.revive(decider) })
			w.afterInChaos(down+190*time.Millisecond, crash)
		}
		crash()
		if w.expectGuardedEdits(mesh.Everyone.Without(decider), base, 10*time.Second, 4*time.Second); w.failure != nil {
			t.Errorf("down for %v: %v", down, w.failure)
		}
	}
}

// This seed found that case. Any change to the messages may move it.
func TestTheStartOfACrashLoopHoldsUpNoGuardedEdit(t *testing.T) {
	if err := besideAnAilingSite(sealSeeds+285, nil); err != nil {
		t.Error(err)
	}
}
