package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// The law of these tests: a site or a node that is half alive does no more harm than a dead one.

// siteAilments each last until the chaos ends. Death is among them, so that the same limits judge it.
var siteAilments = []func(*World, mesh.Site){(*World).stop, (*World).crashLoop, (*World).narrowLink, (*World).limpingSite}

// crashLoop ends each life when it has answered some probes, and has not had the time to rejoin.
func (w *World) crashLoop(s mesh.Site) {
	w.stop(s)
	w.afterInChaos(w.upTo(3*time.Second), func() {
		w.revive(s)
		w.afterInChaos(100*time.Millisecond+w.upTo(100*time.Millisecond), func() { w.crashLoop(s) })
	})
}

// narrowLink carries entries to a site more slowly than they are written. Small messages have their own connection, and pass.
func (w *World) narrowLink(s mesh.Site) {
	large := []string{"update", "speculative", "snapshot", "ahead", "chunks", "dedup"}
	each, freeAt := 300*time.Millisecond+w.upTo(time.Second), w.now
	w.tracef("%s gets one large message in %v", siteName(s), each)
	w.intercept = func(m message) bool {
		if m.to.Site != s || !slices.Contains(large, m.kind) || w.now >= w.chaosEnds {
			return false
		}
		freeAt = max(freeAt, w.now) + each
		w.afterInChaos(freeAt-w.now, func() { w.deliver(m) })
		return true
	}
}

func (w *World) limpingSite(s mesh.Site) {
	p := w.sites[s].process
	w.limp(p, p.resume)
}

// limp has a process run for a tenth of the time. Its pauses may or may not be long enough for it to be graded Down.
func (w *World) limp(p *process, resume func()) {
	cycle := 500*time.Millisecond + w.upTo(1200*time.Millisecond)
	w.tracef("%s runs for a tenth of each %v", p.name(), cycle)
	var again func()
	again = func() {
		p.paused = true
		w.after(cycle*9/10, resume)
		w.afterInChaos(cycle, again)
	}
	again()
}

// expectGuardedEdits has each of some sites make one guarded edit after another for a while. Each must be decided within a limit.
func (w *World) expectGuardedEdits(sites mesh.SiteSet, base *reading, lasting, limit time.Duration) {
	doc := w.setup.Docs[0]
	for end := w.now + lasting; w.now < end && w.failure == nil; {
		for s := range sites.All() {
			at, decided := w.sites[s].process, false
			p := w.newProposal(doc, base, review.IfUnchanged, review.Range{}, review.Range{})
			w.record(at, p, func() {
				verdict := w.verdictRequest(p, limit, review.Accepted, review.Outdated)
				verdict.then = func(a replica.Answer) { decided = a.Err == nil }
				w.submit(at, doc, verdict)
			})
			if !w.runUntil(limit, func() bool { return decided }) {
				w.failf("held up: a guarded edit at %s is not decided within %v%s", siteName(s), limit, w.describe())
			}
		}
	}
}

// besideAnAilingSite checks that the other two sites soon decide without it, that either can restart without it, and that it comes back.
func besideAnAilingSite(seed uint64, trace io.Writer) error {
	const (
		noticedAfter = 10 * time.Second // three starts of the slowest crash loop
		restartAfter = 20 * time.Second // by when a limping site has lost 15 s more than it has worked
		// A guarded edit takes four round trips of 240 ms if the site in the middle does not vote.
		undisturbed = 1200 * time.Millisecond
	)
	doc := docIn[0]
	w := NewWorld(seed, Setup{
		Docs: []string{doc}, Reviews: true, Seals: hasSeals(seed), Limit: mesh.Shards * 1e9, Period: time.Hour, Tuning: replica.Standard,
	}, trace)
	w.dearest = 1
	w.found()
	base := w.docs[doc].texts[w.call(w.sites[0].process, doc, &pendingRequest{request: &replica.Read{Doc: doc}}).Version]
	w.expectGuardedEdits(mesh.Everyone, base, 2*time.Second, time.Second)

	victim := w.anySite()
	healthy := mesh.Everyone.Without(victim)
	w.chaosEnds = w.now + restartAfter + 10*time.Second
	siteAilments[seed%uint64(len(siteAilments))](w, victim)
	w.expectGuardedEdits(healthy, base, noticedAfter, 4*time.Second)
	w.expectGuardedEdits(healthy, base, restartAfter-noticedAfter, undisturbed)

	restarted := pick(w, slices.Collect(healthy.All())...)
	w.stop(restarted)
	w.revive(restarted)
	if !w.runUntil(stallLimit, w.sites[restarted].process.sound) {
		w.failf("stuck: %s has restarted, and waits for %s%s", siteName(restarted), siteName(victim), w.describe())
	}
	w.expectProgress(healthy)

	w.run(w.chaosEnds - w.now)
	w.revive(victim)
	w.run(2 * time.Second)
	w.converge(10 * time.Second)
	if w.expectProgress(mesh.Everyone); w.failure != nil {
		return fmt.Errorf("seed %d: %w", seed, w.failure)
	}
	return nil
}

func TestHalfAliveSiteIsNoWorseThanDead(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/4, besideAnAilingSite)
}

func TestHalfAliveSealedSiteIsNoWorseThanDead(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/4, func(n uint64, trace io.Writer) error { return besideAnAilingSite(sealSeeds+n%sealSeeds, trace) })
}

// No one pause is long enough for a drop. While it stays a member, it keeps its tokens, and the others can forget no entry that it lacks.
func TestHalfAliveSiteIsDroppedThoughNoRequestWaitsForIt(t *testing.T) {
	t.Parallel()
	eachSeed(t, (*seeds+39)/40, func(seed uint64, trace io.Writer) error {
		w := NewWorld(seed, Setup{Docs: docIn[:1], Limit: mesh.Shards * 1e9, Period: time.Hour, Tuning: replica.Standard}, trace)
		w.found()
		w.run(time.Second)
		victim := w.anySite()
		other := w.sites[mesh.Everyone.Without(victim).First()].process
		w.chaosEnds = w.now + time.Minute
		w.limpingSite(victim)
		// That is twice as long as a dead one stays.
		if limit := 2 * replica.Standard.DropAfter; !w.runUntil(limit, func() bool { return !other.hosted[0].status.Members.Has(victim) }) {
			w.failf("kept: %s has limped for %v, and is still a member%s", siteName(victim), limit, w.describe())
		}
		if w.failure != nil {
			return fmt.Errorf("seed %d: %w", seed, w.failure)
		}
		return nil
	})
}

func TestBugASiteThatHasOnlyLimpedCannotStandInForALostOne(t *testing.T) {
	known.Bug(t, "K26", "stuck: two running sites")
	w := NewWorld(1, Setup{Docs: docIn[:1], Seals: true, Limit: mesh.Shards * 1e9, Period: time.Hour, Tuning: replica.Standard}, nil)
	w.found()
	limper := w.sites[2].process
	for range 20 {
		limper.resume()
		w.run(100 * time.Millisecond)
		limper.paused = true
		w.run(1500 * time.Millisecond)
	}
	w.stop(1)
	limper.resume()
	w.run(10 * time.Second)
	if a := w.call(limper, docIn[0], &pendingRequest{request: &replica.Read{Doc: docIn[0], Fresh: true}}); a.Err != nil {
		t.Errorf("stuck: two running sites answer %v", a.Err)
	}
}
