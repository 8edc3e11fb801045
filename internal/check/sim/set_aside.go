package sim

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// lineage is what truly happened in one shard's views, which no replica can know.
type lineage struct {
	promisedAt  map[view.Ballot]time.Duration // first, by anybody
	committed   map[view.Timeline]mesh.Vector // by anybody, on each timeline that has had an open view
	installed   [mesh.Sites]view.View         // the last at each site
	restartedAt [mesh.Sites]time.Duration     // when each last got another process
}

func (l *lineage) observe(h *hosted, now *replica.Status) {
	if l.promisedAt == nil {
		l.promisedAt, l.committed = map[view.Ballot]time.Duration{}, map[view.Timeline]mesh.Vector{}
	}
	if site := h.process.site; h.process == site.process && !h.wasCurrent {
		h.wasCurrent, l.restartedAt[site.id] = true, h.process.w.now
	}
	if _, seen := l.promisedAt[now.State.Promised]; !seen {
		l.promisedAt[now.State.Promised] = h.process.w.now
	}
	if now.Active && now.View != l.installed[h.process.site.id].Ballot {
		l.installed[h.process.site.id] = *h.View()
	}
	if timeline := h.View().Timeline; now.Open {
		l.committed[timeline] = l.committed[timeline].Join(now.Committed)
	}
}

// cannotKnowThatNothingWasLost is the one reason for which a replica of the random runs may stop as abandoned.
// Its site began a timeline on another disk, without entries that this one holds. Nobody took those for committed. But another
// site has restarted, perhaps on a copy from before it voted for them: see TestADiskCannotTellWhetherItsLastEditWasAcknowledged.
func (h *hosted) cannotKnowThatNothingWasLost() bool {
	p, own := h.process, h.View()
	truth := &p.w.lineages[h.shard]
	isOldDisk := p.site.bad || p != p.site.process
	anotherRestarted := false
	for s := range mesh.Everyone.Without(p.site.id).All() {
		anotherRestarted = anotherRestarted || truth.restartedAt[s] > truth.promisedAt[own.Ballot]
	}
	if !isOldDisk || !anotherRestarted || !h.status.State.Installed.IsZero() || h.status.State.DiskInstalled != own.Ballot {
		return false
	}
	if own.Ballot.Less(h.status.State.Voters.Since) {
		return false // It took part in the change that began the timeline.
	}
	for s := range mesh.Everyone.Without(p.site.id).All() {
		theirs := &truth.installed[s]
		kept, _ := theirs.KeptOf(own.Timeline)
		judged := slices.ContainsFunc(theirs.Forks, func(f view.Fork) bool { return f.From == own.Timeline && own.Ballot.Less(f.Base) })
		if theirs.Timeline != own.Timeline && !judged && truth.lostNothing(own, theirs) && !kept.Includes(h.status.Held) {
			return true
		}
	}
	return false
}

// lostNothing reports whether another history has all that was committed on the last of a view's timelines that ever opened.
func (l *lineage) lostNothing(own, theirs *view.View) bool {
	timelines := []view.Timeline{own.Timeline}
	for _, f := range slices.Backward(own.Forks) {
		timelines = append(timelines, f.From)
	}
	for _, timeline := range timelines {
		if committed, opened := l.committed[timeline]; opened {
			kept, left := theirs.KeptOf(timeline)
			return theirs.Timeline == timeline || left && kept.Includes(committed)
		}
	}
	return true
}
