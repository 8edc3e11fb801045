package sim

import (
	"errors"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// faults each do their harm, and arrange for it to end.
var faults = []func(*World){
	(*World).crash, (*World).crashAll, (*World).loseDisk, (*World).backUp, (*World).replace,
	(*World).pause, (*World).isolate, (*World).cutLink, (*World).cutOneWay, (*World).storm,
	(*World).slowDisk, (*World).skewClock, (*World).retire, (*World).move, (*World).moveBesideFault,
}

func (w *World) outage() time.Duration {
	return pick(w, w.spread(4*time.Second), w.upTo(4*time.Second))
}

func (w *World) stop(id mesh.Site) {
	if p := w.sites[id].process; p != nil {
		p.kill()
	}
}

func (w *World) revive(id mesh.Site) {
	if w.sites[id].process == nil {
		w.tracef("%s starts", siteName(id))
		w.start(id)
	}
}

// refill does what a node does with a copy that must be fetched again. It waits until the other sites hold the shard.
func (w *World) refill(s *site) {
	if s.process != nil {
		return // It has been started again, and will say so again.
	}
	if w.mayBreak(s.id) {
		s.bad, s.disk = true, newDisk()
	}
	w.revive(s.id)
}

// mayHaveErasedAhead does not take a replica's word that it may be refilled, since that destroys whatever only its disk has.
func (p *process) mayHaveErasedAhead() bool {
	clientsErase := len(p.w.matters) > 0 || slices.ContainsFunc(p.w.followed, func(d *followedDoc) bool { return d.erasing })
	return clientsErase && slices.ContainsFunc(p.hosted, func(h *hosted) bool { return h.status.State.HeardErased })
}

// restartIfFenced is the operator of the random runs, in which nothing else may stop a replica, unless it is right to ask to be refilled.
func (w *World) restartIfFenced(p *process, err error) {
	setsAside := errors.Is(err, replica.ErrAbandoned) && p.stopped.cannotKnowThatNothingWasLost()
	if setsAside || errors.Is(err, replica.ErrErasedAhead) && p.mayHaveErasedAhead() {
		if p.site.process == p {
			w.after(time.Second, func() { w.refill(p.site) })
		}
		return
	}
	if !errors.Is(err, replica.ErrFenced) {
		w.failf("%s stopped: %v", p.name(), err)
	}
	if p.site.process == p {
		w.after(time.Second, func() { w.revive(p.site.id) })
	}
}

func (w *World) crashSite(id mesh.Site) {
	w.tracef("%s crashes", siteName(id))
	w.stop(id)
	w.after(w.outage(), func() { w.revive(id) })
}

func (w *World) crash() { w.crashSite(w.anySite()) }

func (w *World) crashAll() {
	for s := range mesh.Everyone.All() {
		w.crashSite(s)
	}
}

// mayBreak keeps to the stated limit of one bad disk at a time. A disk is bad until its replica has
// recovered and backfilled. A zombie counts as one if it is pledged or was never registered.
func (w *World) mayBreak(id mesh.Site) bool {
	for other := range mesh.Everyone.Without(id).All() {
		s := w.sites[other]
		if s.bad || s.zombie != nil && s.zombie.dangerous {
			return false
		}
	}
	return w.founded
}

func (w *World) backUp() {
	s := w.sites[w.anySite()]
	s.backups = append(s.backups, s.disk.Clone())
}

// spoil gives a site whose process is gone an empty disk, or an old one.
func (w *World) spoil(s *site) {
	s.bad, s.disk = true, newDisk()
	if len(s.backups) > 0 && w.chance(0.6) {
		s.disk = pick(w, s.backups...).Clone()
	}
	w.tracef("%s gets a disk of %d rows", siteName(s.id), s.disk.Rows())
}

func (w *World) loseDisk() {
	if s := w.sites[w.anySite()]; w.mayBreak(s.id) {
		w.crashSite(s.id)
		w.spoil(s)
	}
}

// replace starts a new process while the old one lives on, and is still taken for its site by some.
func (w *World) replace() {
	s := w.sites[w.anySite()]
	old := s.process
	if old == nil || s.zombie != nil || !w.mayBreak(s.id) {
		return
	}
	w.tracef("%s is replaced, and lives on", siteName(s.id))
	old.linger()
	if w.spoil(s); w.chance(0.4) {
		s.disk = old.disk.Clone()
	}
	w.revive(s.id)
	var wander func()
	wander = func() {
		if !old.dead {
			old.deceives = mesh.SiteSet(w.rand.IntN(1 << mesh.Sites))
			old.blind = mesh.Everyone &^ old.deceives & mesh.SiteSet(w.rand.IntN(1<<mesh.Sites))
			w.after(w.upTo(3*time.Second), wander)
		}
	}
	wander()
	w.after(w.upTo(15*time.Second), old.kill)
}

// linger makes a zombie of a site's process.
func (p *process) linger() {
	p.site.process, p.site.zombie = nil, p
	p.dangerous = slices.ContainsFunc(p.hosted, func(h *hosted) bool { return h.status.State.Installed.IsZero() || h.status.State.Pledge != 0 })
}

func (w *World) pause() {
	if p := w.sites[w.anySite()].process; p != nil && !p.paused {
		w.tracef("%s pauses", siteName(p.site.id))
		p.paused = true
		w.after(w.outage(), p.resume)
	}
}

// cut blocks what each of from sends to each of to, for a while.
func (w *World) cut(from, to mesh.SiteSet, d time.Duration) {
	w.tracef("cut %03b to %03b for %v", from, to, d)
	w.block(from, to, 1)
	w.after(d, func() { w.block(from, to, -1) })
}

func (w *World) block(from, to mesh.SiteSet, n int) {
	for a := range from.All() {
		for b := range to.All() {
			w.cuts[a][b] += n
		}
	}
}

func (w *World) cutBoth(a, b mesh.SiteSet, d time.Duration) {
	w.cut(a, b, d)
	w.cut(b, a, d)
}

func (w *World) isolate() {
	s := w.anySite()
	w.cutBoth(mesh.SiteSetOf(s), mesh.Everyone.Without(s), 2*w.outage())
}

func (w *World) cutLink() {
	pair := mesh.Everyone.Without(w.anySite())
	w.cutBoth(mesh.SiteSetOf(pair.First()), pair.Without(pair.First()), 2*w.outage())
}

func (w *World) cutOneWay() {
	w.cut(mesh.SiteSet(1+w.rand.IntN(7)), mesh.SiteSet(1+w.rand.IntN(7)), w.outage())
}

func (w *World) storm() {
	w.loss, w.repeats, w.strays = pick(w, 0, 0.02, 0.3), pick(w, 0, 0.1), pick(w, 0, 0.02, 0.3)
	w.jitter = w.spread(500 * time.Millisecond)
	w.tracef("storm: loss %v, repeats %v, strays %v, jitter %v", w.loss, w.repeats, w.strays, w.jitter)
	w.after(2*w.outage(), func() { w.loss, w.repeats, w.strays, w.jitter = 0, 0, 0, 0 })
}

func (w *World) slowDisk() {
	s := w.sites[w.anySite()]
	s.syncTime = w.spread(3 * time.Second)
	w.tracef("%s syncs in %v", siteName(s.id), s.syncTime)
	w.after(w.outage(), func() { s.syncTime = time.Millisecond })
}

// skewClock sets one clock wrong. Only the first site's ever runs ahead, so that no day may open early.
func (w *World) skewClock() {
	s := w.sites[w.anySite()]
	skew := -w.spread(48 * time.Hour)
	if s.id == 0 && w.chance(0.5) {
		skew = -skew
	}
	w.setClock(s, skew)
	w.slowed = w.slowed || s.skew < 0
	w.tracef("%s's clock is off by %v", siteName(s.id), s.skew)
	w.after(2*w.outage(), func() { s.skew = 0 })
}

// skewTwoClocks moves two sites' clocks together, among few enough dates that the same ones open again and again.
func (w *World) skewTwoClocks() {
	skew := pick[time.Duration](w, -2, -1, 0, 0, 1, 2, 365) * w.setup.Period
	pair := mesh.Everyone.Without(w.anySite())
	w.tracef("the clocks of %03b are off by %v", pair, skew)
	w.slowed = w.slowed || skew != 0 // a fast clock is set back too, when it is put right
	for id := range pair.All() {
		w.setClock(w.sites[id], skew)
	}
}

// putClocksRight ends the faults of skewTwoClocks, and requires every site to be back on the true date in time.
func (w *World) putClocksRight() {
	for _, s := range w.sites {
		s.skew = 0
	}
	w.heal()
	today := func() pool.Date { return pool.DateAt(wallStart.Add(w.now), w.setup.Period) }
	wrong := func(s *site) bool { return s.process.Clock().Today.Date() != today() }
	if w.failure == nil && !w.runUntil(3*time.Second, func() bool { return !slices.ContainsFunc(w.sites[:], wrong) }) {
		w.failf("frozen: the clocks are right, and a site's day is not")
	}
}

func (w *World) retire() { w.retireAt(w.anySite()) }

func (w *World) retireAt(id mesh.Site) {
	if p := w.sites[id].process; p != nil {
		p.handle(func() {
			for _, h := range p.hosted {
				h.Retire()
			}
		})
	}
}
