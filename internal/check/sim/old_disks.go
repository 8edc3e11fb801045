package sim

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// OldDiskCoverage counts what the runs with old disks reached.
type OldDiskCoverage struct {
	GivenUpStopped, GivenUpOutranked, PairsWaited, PairsOverridden, PairsFoundOut, DamagedWentOn, DamagedWaited int
}

// RunWithOldDisks goes beyond one bad disk of the cluster's own history. After faults under load, every disk is restored,
// and later one comes back from the timeline that this gave up. Then two disks go bad at once, beside one that has everything;
// and again, beside one that has missed edits. At last two sites' logs are damaged.
func RunWithOldDisks(seed uint64, trace io.Writer) (reached OldDiskCoverage, err error) {
	setup := drawSetup(seed)
	setup.AllShards = false
	w := NewWorld(seed, setup, trace)

	// The same seed lives through the same Monday twice. Only the other world has a Tuesday, so this one's clients never saw it.
	other := NewWorld(seed, setup, nil)
	monday := func(w *World) { w.chaos(3*time.Second, false); w.heal(); w.chaos(w.upTo(time.Second), true) }
	err = other.play(seed, func() { monday(other) }, func() {
		other.rand = rand.New(rand.NewPCG(seed, 2))
		other.chaos(other.upTo(6*time.Second), false)
	}, other.heal)
	if err != nil {
		return reached, err
	}
	w.auditor = other.auditor // A disk of that world has takes of its gives.
	err = w.play(seed, func() { monday(w) }, func() { w.restoreAll(other.now) },
		func() { w.chaos(4*time.Second, false) }, w.heal,
		func() { w.returnFromGivenUpTimeline(other, &reached) }, w.heal,
		w.copyDuringARetirement, w.heal, func() { w.spoilTwo(&reached) }, w.heal,
		func() { w.spoilTwoUnheard(&reached) }, w.heal, func() { w.damageTwo(&reached) }, w.heal,
		func() { w.audit(true) })
	return reached, err
}

// restoreAll is a restore of copies that were taken just now. If it comes at once, the timeline that is given up may have the higher ballots.
func (w *World) restoreAll(tuesdayEnds time.Duration) {
	for s := range mesh.Everyone.All() {
		w.stop(s)
	}
	if w.chance(0.5) {
		w.run(tuesdayEnds - w.now)
	}
	for s := range mesh.Everyone.All() {
		w.revive(s)
	}
	w.heal()
}

// returnFromGivenUpTimeline starts one site on its disk of the other world. It may stop, and the other two must not notice.
func (w *World) returnFromGivenUpTimeline(other *World, reached *OldDiskCoverage) {
	s := w.sites[w.anySite()]
	if w.newest[w.shards[0]].Less(other.newest[w.shards[0]]) {
		reached.GivenUpOutranked++
	}
	w.tracef("%s gets a disk from the timeline that was given up", siteName(s.id))
	w.stop(s.id)
	s.disk, s.givenUp = other.sites[s.id].disk, true
	w.onStop = func(p *process, err error) {
		if p.site != s || !errors.Is(err, replica.ErrAbandoned) {
			w.failf("%s stopped: %v", p.name(), err)
		}
	}
	w.revive(s.id)
	w.expectProgress(mesh.Everyone.Without(s.id))
	if !w.runUntil(30*time.Second, func() bool { return s.process == nil || s.process.sound() }) {
		w.failf("stuck: %s neither stops nor comes back:%s", siteName(s.id), w.describe())
	}
	w.onStop, s.givenUp = w.restartIfFenced, false
	if s.process == nil {
		reached.GivenUpStopped++
		s.bad, s.disk = true, newDisk()
		w.revive(s.id)
	}
}

// copyDuringARetirement has A and B retire C, and copies their disks. Then C returns, and has its share of more edits.
func (w *World) copyDuringARetirement() {
	pair := mesh.SiteSetOf(0, 1)
	w.cutBoth(pair, mesh.SiteSetOf(2), 6*time.Second)
	w.run(2 * time.Second)
	for s := range pair.All() {
		w.retireAt(s)
	}
	w.run(3 * time.Second)
	for s := range pair.All() {
		w.sites[s].backups = append(w.sites[s].backups[:0], w.sites[s].disk.Clone())
	}
	w.heal()
	w.chaos(time.Second, true)
}

// spoilTwo gives A and B old or empty disks, perhaps while C is out of reach. All must wait for an override. C has every edit, so that loses none.
func (w *World) spoilTwo(reached *OldDiskCoverage) {
	pair, good := mesh.SiteSetOf(0, 1), w.sites[2]
	if w.chance(0.5) {
		reached.PairsWaited++
		w.cutBoth(pair, mesh.SiteSetOf(good.id), w.outage())
	}
	for s := range pair.All() {
		w.stop(s)
		w.spoil(w.sites[s])
		w.revive(s)
	}
	asksForOverride := func() bool { return good.process.waitsBecause(view.ErrLostDisks) }
	overridden := false
	for w.runUntil(30*time.Second, func() bool { return w.allSound() || asksForOverride() }) && !w.allSound() {
		overridden = true
		w.overrideAt(good.process, 0)
		w.run(5 * time.Second)
	}
	if reached.PairsOverridden++; !overridden {
		w.failf("lost: two disks that C can tell to be bad went on with no override")
	}
}

// spoilTwoUnheard has A and B take edits while C is cut off, and then gives them old or empty disks.
// All must wait until one of the two has its last disk back. If C restarts too, only the marks of a restore can tell them so.
func (w *World) spoilTwoUnheard(reached *OldDiskCoverage) {
	pair, third := mesh.SiteSetOf(0, 1), w.sites[2]
	copies := [...]*disk{w.sites[0].disk.Clone(), w.sites[1].disk.Clone()}
	w.expectProgress(mesh.Everyone)
	w.run(time.Second)

	const unheard = 5 * time.Second
	keepsRunning := w.setup.Tuning.RetireAfter < unheard && w.chance(0.7)
	if keepsRunning {
		w.cutBoth(pair, mesh.SiteSetOf(third.id), 4*unheard)
	} else {
		w.stop(third.id)
	}
	w.run(unheard)
	w.expectProgress(pair)
	last := [...]*disk{w.sites[0].disk, w.sites[1].disk}
	for id := range pair.All() {
		w.stop(id)
		s := w.sites[id]
		s.bad, s.disk = true, pick(w, copies[id], copies[id], newDisk())
		if !keepsRunning || w.chance(0.3) {
			w.markRestored(s)
		} else if s.disk == copies[id] {
			reached.PairsFoundOut++
		}
	}
	for id := range mesh.Everyone.All() {
		w.revive(id)
	}
	if !w.runUntil(time.Minute, func() bool { return third.process.waitsBecause(view.ErrLostDisks) }) {
		w.failf("lost: the third site does not wait for the disks that have what it missed:%s", w.describe())
	}
	w.run(w.upTo(2 * time.Second))
	back := pick(w, w.sites[0], w.sites[1])
	w.stop(back.id)
	back.disk = last[back.id]
	w.revive(back.id)
}

// damageTwo has a salvage leave out A's and B's logs, just after they have taken edits that C may have missed.
// The three may go on only if nothing is lost by that. If they wait, one of the two gets its disk back.
func (w *World) damageTwo(reached *OldDiskCoverage) {
	pair := mesh.SiteSetOf(0, 1)
	if w.chance(0.5) {
		w.cutBoth(pair, mesh.SiteSetOf(2), w.upTo(2*time.Second))
	}
	w.expectProgress(pair)
	w.run(w.spread(time.Second))
	for _, s := range w.sites[:2] {
		w.stop(s.id)
	}
	last := w.sites[0].disk
	for _, s := range w.sites[:2] {
		w.damageLogs(s)
		w.revive(s.id)
	}
	if w.runUntil(20*time.Second, w.allSound) {
		reached.DamagedWentOn++
		return
	}
	reached.DamagedWaited++
	w.stop(0)
	w.sites[0].disk = last
	w.revive(0)
}

// damageLogs gives a stopped site what a salvage keeps of its shards, if their logs cannot be read whole.
func (w *World) damageLogs(s *site) {
	damaged := damagedDisk{s.disk}
	s.bad, s.disk = true, newDisk()
	for _, shard := range w.shards {
		if err := s.disk.Commit(replica.Remains(damaged, shard)); err != nil {
			w.failf("%s cannot be salvaged: %v", siteName(s.id), err)
		}
	}
}

type damagedDisk struct{ *disk }

func (d damagedDisk) Last(from, to []byte) (last []byte, err error) {
	err = d.Scan(from, to, func(_, value []byte) bool {
		last = slices.Clone(value)
		return true
	})
	return last, err
}

// markRestored does to a stopped site's disk what `disk restore` does.
func (w *World) markRestored(s *site) {
	var batch kv.Batch
	var err error
	for _, shard := range w.shards {
		err = errors.Join(err, replica.Mark(&batch, s.disk, shard, (*view.HardState).MarkRestored))
	}
	if err = errors.Join(err, s.disk.Commit(batch)); err != nil {
		w.failf("%s cannot be restored: %v", siteName(s.id), err)
	}
}

func (w *World) overrideAt(p *process, gone mesh.Site) {
	w.tracef("%s is told to override", p.name())
	p.handle(func() {
		for _, h := range p.hosted {
			h.Override(gone)
		}
	})
}

func (p *process) waitsBecause(why error) bool {
	for _, h := range p.hosted {
		if h.Condition().Waiting == why.Error() {
			return true
		}
	}
	return false
}
