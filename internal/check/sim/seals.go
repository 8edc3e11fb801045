package sim

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A seal here belongs to one disk, and never to a copy of it. Package node/seal sees to that on a real machine, and has its own tests.
// In a run without seals, every crash is a reboot.

// sealSeeds, added to a seed of any kind, gives its machines seals.
const sealSeeds = 300_000_000

func hasSeals(seed uint64) bool { return seed%1e9/1e8 == sealSeeds/1e8 }

type seal [mesh.Shards]view.Seal

func (p *process) sealing(shard mesh.Shard) replica.Sealing {
	w := p.w
	if !w.setup.Seals {
		return replica.Sealing{}
	}
	if w.seals == nil {
		w.seals = map[*disk]*seal{}
	}
	if w.seals[p.disk] == nil {
		w.seals[p.disk] = new(seal)
	}
	kept := &w.seals[p.disk][shard]
	sealing := replica.Sealing{ClockBehind: func() bool { return p.gate.Behind(p.Now(), p.wall()) }}
	sealing.Keep = func(s *view.Seal) {
		if s == nil {
			*kept = view.Seal{}
		} else if !p.dead {
			*kept = *s
		}
	}
	if !p.tookSeal[shard] {
		sealing.Found, p.tookSeal[shard] = *kept, true
	}
	return sealing
}

var sealFaults = []func(*World){(*World).crash, (*World).reboot, (*World).crashBesideIsolation, (*World).returnToAMachine}

func (w *World) reboot() {
	s := w.sites[w.anySite()]
	w.crashSite(s.id)
	delete(w.seals, s.disk)
}

func (w *World) crashBesideIsolation() {
	w.isolate()
	w.afterInChaos(w.spread(time.Second), w.crash)
}

// returnToAMachine starts a site on a disk that it has left, by a move or a loss, with whatever seal is still there.
func (w *World) returnToAMachine() {
	old := pick(w, w.processes...)
	s := old.site
	inUse := slices.ContainsFunc(w.processes, func(p *process) bool { return p.disk == old.disk && !p.dead })
	if !inUse && old.disk != s.disk && w.mayBreak(s.id) {
		w.crashSite(s.id)
		w.tracef("%s goes back to a machine that it had left", siteName(s.id))
		s.bad, s.disk = true, old.disk
	}
}

// crashBesideAMissingSite loses a site under load, and a moment later kills one or both of the others, perhaps again and again. Those two must carry on.
func (w *World) crashBesideAMissingSite() {
	lost := mesh.SiteSetOf(w.anySite())
	pair := mesh.Everyone &^ lost
	w.chaosEnds = w.now + 3*time.Second
	for at := time.Duration(0); at < 3*time.Second; at += w.upTo(30 * time.Millisecond) {
		w.after(at, w.act)
	}
	w.run(w.upTo(time.Second))
	w.tracef("%s is lost", siteName(lost.First()))
	w.block(lost, pair, 1)
	w.block(pair, lost, 1)
	for range 1 + w.rand.IntN(3) {
		w.run(w.spread(4 * time.Second))
		for s := range pick(w, pair, pair.Without(w.anySite())).All() {
			w.crashSite(s)
		}
		w.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(w.sites[:], func(s *site) bool { return s.process == nil }) })
	}
	for s := range pair.All() {
		w.expectBack(w.sites[s].process)
	}
	w.expectProgress(pair)
	w.cuts = network{}.cuts
}
