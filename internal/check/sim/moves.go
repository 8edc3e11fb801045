package sim

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// move has a learner copy a site's shards, onto an empty disk or an old one, and then take over.
func (w *World) move() { w.moveThen(w.promote) }

// moveBesideFault strikes a site, the moving one included, within a moment of the handoff.
func (w *World) moveBesideFault() {
	w.moveThen(func(learner *process) {
		s := learner.site
		w.afterInChaos(w.spread(time.Second), func() { pick(w, (*World).crash, (*World).pause, (*World).isolate, (*World).cutLink)(w) })
		if old := s.process; old != nil {
			s.backups = append(s.backups, old.disk) // The old node may be given the shard again.
		}
		w.promote(learner)
	})
}

func (w *World) moveThen(takeOver func(learner *process)) {
	s := w.sites[w.anySite()]
	if s.learner != nil {
		return
	}
	w.launch(&s.learner, s, pick(w, append(slices.Clip(s.backups), newDisk())...).Clone())
	learner := s.learner
	w.tracef("%s starts on a disk of %d rows", learner.name(), learner.disk.Rows())
	var check func()
	check = func() {
		if s.learner == learner && learner.hasCopied() && w.mayBreak(s.id) {
			takeOver(learner)
		} else if s.learner == learner {
			learner.after(w.upTo(time.Second), check)
		}
	}
	check()
}

func (p *process) hasCopied() bool {
	return !slices.ContainsFunc(p.hosted, func(h *hosted) bool { return !h.status.CaughtUp || !h.Condition().Backfilled })
}

// promote puts a learner in its site's place, with whatever the process there leaves it.
func (w *World) promote(learner *process) {
	learner.hearFormatOf(learner.site.process)
	w.leave(learner.site)
	w.register(learner)
}

// leave stops a site's process for good. One that has crashed leaves nothing.
func (w *World) leave(s *site) {
	s.predecessors = [mesh.Shards]*replica.Predecessor{}
	if old := s.process; old != nil {
		old.kill()
		for _, h := range old.hosted {
			s.predecessors[h.shard] = h.Leave()
		}
	}
}

// register counts the learner's disk as a bad one until it is sound, as placement does: the handoff state may not be enough.
func (w *World) register(learner *process) {
	w.tracef("%s takes over", learner.name())
	w.Moves++
	s := learner.site
	s.process, s.learner, s.disk, s.bad = learner, nil, learner.disk, true
	for _, h := range learner.hosted {
		var handoffState []byte
		if predecessor := s.predecessors[h.shard]; predecessor != nil {
			handoffState = predecessor.HandOff(h.status.Committed)
		}
		h.Promote(handoffState)
		learner.after(0, func() { learner.step(h) })
	}
}
