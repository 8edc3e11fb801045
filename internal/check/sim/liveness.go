package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// The limits of promise 6, less a little for what a real node adds.
const (
	staleAfter = 950 * time.Millisecond
	stallLimit = 2800 * time.Millisecond
)

// Liveness is one seed of promise 6, with the timeouts of a real node: one site or one link is in
// trouble, again and again, and the healthy sites must go on acknowledging and never be stale.
func Liveness(seed uint64, trace io.Writer) error {
	return beginLiveness(seed, trace).troubleRepeatedly(seed)
}

func (w *World) troubleRepeatedly(seed uint64) error {
	w.conflicts = pick(w, 0, 0.005, 0.05)

	victim, healthy := w.anySite(), mesh.Everyone
	trouble := func() time.Duration { return w.troubleLink(victim) }
	if seed%8 == 0 {
		healthy = healthy.Without(victim)
		trouble = func() time.Duration { return w.moveShard(victim) }
	} else if w.chance(0.75) {
		healthy = healthy.Without(victim)
		trouble = func() time.Duration { return pick(w, troubles...)(w, victim) }
	} else if w.chance(0.5) {
		w.troubleEnds(victim, &healthy, &trouble)
	}
	var again func()
	again = func() { w.afterInChaos(trouble()+w.upTo(2*time.Second), again) }
	w.afterInChaos(w.upTo(time.Second), again)

	w.tracef("%03b are healthy, and %v of the edits reuse an ID", healthy, w.conflicts)
	return w.endLiveness(seed, &healthy)
}

func beginLiveness(seed uint64, trace io.Writer) *World {
	draw := &World{rand: rand.New(rand.NewPCG(seed, 1))}
	w := NewWorld(seed, Setup{
		Docs: docIn[:1], Limit: mesh.Shards * pick[int64](draw, 1e9, 400), Period: 10 * time.Second, Tuning: replica.Standard,
	}, trace)
	w.found()
	w.run(time.Second)
	w.chaosEnds = w.now + 10*time.Second
	return w
}

func (w *World) endLiveness(seed uint64, healthy *mesh.SiteSet) error {
	if w.watchLiveness(healthy); w.failure != nil {
		return fmt.Errorf("seed %d: %w", seed, w.failure)
	}
	return nil
}

// LivenessOverHandoff is a liveness check in which one site hands its shard over just as another gets into trouble.
// The third must not notice, and the first must soon be back.
func LivenessOverHandoff(seed uint64, trace io.Writer) error {
	const (
		leaves = 2 * time.Second
		news   = 300 * time.Millisecond // until the other sites talk to the new node: a tick, and their longest round trip
	)
	w := beginLiveness(seed, trace)
	w.chaosEnds = w.now + leaves + 5*time.Second
	s := w.sites[w.anySite()]
	victim := (s.id + 1 + mesh.Site(w.rand.IntN(2))) % mesh.Sites
	healthy := mesh.Everyone.Without(victim).Without(s.id)
	w.launch(&s.learner, s, newDisk())
	learner := s.learner
	w.after(leaves, func() {
		w.leave(s)
		w.after(w.upTo(news), func() { w.register(learner) })
		w.after(stallLimit, func() { healthy = healthy.With(s.id) })
	})
	w.after(leaves-400*time.Millisecond+w.upTo(1400*time.Millisecond), func() { pick(w, troubles...)(w, victim) })
	return w.endLiveness(seed, &healthy)
}

// troubleEnds has a site drop out, and the link between the other two fail as it comes back.
func (w *World) troubleEnds(victim mesh.Site, healthy *mesh.SiteSet, trouble *func() time.Duration) {
	*healthy = healthy.Without(victim)
	*trouble = func() time.Duration {
		lasts := pick(w, troubles...)(w, victim)
		*healthy = 0
		w.after(lasts+w.upTo(time.Second), func() { w.cutAndRelay(mesh.Everyone.Without(victim), 8*time.Second) })
		w.after(lasts+3*time.Second, func() { *healthy = mesh.Everyone })
		return time.Hour
	}
}

// watchLiveness sends edits to every site until the chaos ends, and watches the healthy ones.
func (w *World) watchLiveness(healthy *mesh.SiteSet) {
	doc := w.setup.Docs[0]
	answer := w.call(w.sites[0].process, doc, &pendingRequest{request: &replica.Read{Doc: doc}})
	base := w.docs[doc].texts[answer.Version]
	acked := [mesh.Sites]time.Duration{w.now, w.now, w.now}
	applied := map[string]bool{}
	send := func(s mesh.Site, id string) {
		e := w.composeOn(base, doc, id, w.rand.Int64N(2)).pending()
		e.then = func(a replica.Answer) {
			if a.Err != nil {
				return
			}
			if applied[id] {
				w.failf("two contents of %s were acknowledged, though only one site is in trouble", id)
			}
			acked[s], applied[id] = w.now, true
		}
		w.submit(w.sites[s].process, doc, e)
	}
	for w.now < w.chaosEnds && w.failure == nil {
		at, id := w.anySite(), w.newID()
		if send(at, id); w.chance(w.conflicts) {
			send((at+1)%mesh.Sites, id)
		}
		w.run(w.upTo(16 * time.Millisecond))
		for s := range mesh.Everyone.All() {
			if !healthy.Has(s) {
				acked[s] = w.now
			} else if age := w.now - w.sites[s].process.hosted[0].textsAt; age > staleAfter {
				w.failf("stale: %s is healthy, and only as fresh as %v ago%s", siteName(s), age.Round(time.Millisecond), w.describe())
			} else if w.now-acked[s] > stallLimit {
				w.failf("stalled: %s is healthy, and has acknowledged nothing for %v%s", siteName(s), stallLimit, w.describe())
			}
		}
	}
}

// troubles each befall one site, and return how long they last.
var troubles = []func(*World, mesh.Site) time.Duration{
	func(w *World, s mesh.Site) time.Duration {
		w.stop(s)
		if w.chance(0.3) {
			w.spoil(w.sites[s])
		}
		return w.lasting(s, "crashes", func() { w.revive(s) })
	},
	func(w *World, s mesh.Site) time.Duration {
		p := w.sites[s].process
		p.paused = true
		return w.lasting(s, "pauses", p.resume)
	},
	func(w *World, s mesh.Site) time.Duration {
		w.sites[s].syncTime = w.upTo(2 * time.Second)
		return w.lasting(s, "has a slow disk", func() { w.sites[s].syncTime = time.Millisecond })
	},
	func(w *World, s mesh.Site) time.Duration {
		extra := w.upTo(1500 * time.Millisecond)
		for other := range mesh.Everyone.Without(s).All() {
			w.detours[s][other], w.detours[other][s] = extra, extra
		}
		return w.lasting(s, fmt.Sprint("has links slower by ", extra), func() { w.detours = network{}.detours })
	},
	func(w *World, s mesh.Site) time.Duration {
		d, site, others := w.outage(), mesh.SiteSetOf(s), mesh.Everyone.Without(s)
		ways := pick(w, 1, 2, 3, 3)
		if ways&1 != 0 {
			w.cut(site, others, d)
		}
		if ways&2 != 0 {
			w.cut(others, site, d)
		}
		return d
	},
}

func (w *World) lasting(s mesh.Site, what string, end func()) time.Duration {
	d := w.outage()
	w.tracef("%s %s for %v", siteName(s), what, d)
	w.after(d, end)
	return d
}

// moveShard moves a site's shard as nodes do: it has no process for a moment, while the news goes round.
func (w *World) moveShard(id mesh.Site) time.Duration {
	s := w.sites[id]
	w.launch(&s.learner, s, newDisk())
	learner := s.learner
	w.after(1500*time.Millisecond, func() {
		s.process.paused = true
		w.after(w.upTo(500*time.Millisecond), func() { w.promote(learner) })
	})
	return 3 * time.Second
}

// troubleLink cuts the link that does not touch a site.
func (w *World) troubleLink(spared mesh.Site) time.Duration {
	d := w.outage()
	w.cutAndRelay(mesh.Everyone.Without(spared), d)
	return d
}

// cutAndRelay cuts a link as its nodes see that: once they notice, what they send goes round by the third site.
func (w *World) cutAndRelay(pair mesh.SiteSet, d time.Duration) {
	a, third := pair.First(), (mesh.Everyone &^ pair).First()
	b, noticed := pair.Without(a).First(), min(d, pick(w, 10*time.Millisecond, 750*time.Millisecond))
	w.cutBoth(mesh.SiteSetOf(a), mesh.SiteSetOf(b), noticed)
	extra := standardDelay[a][third] + standardDelay[third][b] - standardDelay[a][b]
	w.detours[a][b], w.detours[b][a] = extra, extra
	w.after(d, func() { w.detours = network{}.detours })
}
