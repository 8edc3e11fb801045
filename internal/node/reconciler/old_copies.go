package reconciler

import (
	"cmp"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// An old copy is one whose shard has moved to a neighbour. It is erased only once all that it has acknowledged is proven to be
// on other disks of two sites. That a replica is well is no proof: it may be far behind. Until then the copy can take its shard back.

// superseding is the sites whose hosts have proved that they hold all that the copy here has acknowledged, with its texts and history.
// Those on another trunk are apart: they may have given up some of its edits, or be from a history that was given up itself.
func (r *Reconciler[R]) superseding(shard mesh.Shard, layout *directory.Layout, now mesh.Instant) (onItsTrunk, onAnother mesh.SiteSet) {
	stored := &r.slots[shard].stored
	all := layout.FullCopies(shard, now, func(theirs *replica.Status) bool { return theirs.State.Supersedes(stored) })
	onItsTrunk = all & layout.FullCopies(shard, now, func(theirs *replica.Status) bool { return theirs.State.SharesTrunk(stored) })
	return onItsTrunk, all &^ onItsTrunk
}

// isSuperseded reports whether the copy here may be erased. While a replica runs on it, nobody knows how far it will come.
func (r *Reconciler[R]) isSuperseded(shard mesh.Shard, layout *directory.Layout, now mesh.Instant) bool {
	onItsTrunk, onAnother := r.superseding(shard, layout, now)
	return r.slots[shard].run == nil && (onItsTrunk.Len() >= 2 || onAnother.Len() >= 2)
}

// replaced reports whether a copy that nobody wants is to be erased. For a while it also waits for this site's own new copy.
func (r *Reconciler[R]) replaced(shard mesh.Shard, layout *directory.Layout, now mesh.Instant, unusedFor time.Duration) bool {
	report, ok := layout.Neighbour(shard).Report(shard, now)
	return ok && (report.Sound || unusedFor > keepOldCopyFor) && r.isSuperseded(shard, layout, now)
}

// markOutdated marks the old copies among shards that this node has just found a use for. It starts those blank
// if it may, because a view change guards against a blank disk, and cannot always tell an old one from a good one.
func (r *Reconciler[R]) markOutdated(newlyUsed placement.Set, layout *directory.Layout, now mesh.Instant) {
	for shard := range (r.copies & newlyUsed).Each() {
		if r.isSuperseded(shard, layout, now) {
			r.outdated = r.outdated.With(shard)
		}
	}
}

// discard erases an old copy that is superseded. A new timeline may have given up some of its edits, so one from another is set aside,
// unless it has only what a backup has.
func (r *Reconciler[R]) discard(shard mesh.Shard, layout *directory.Layout, now mesh.Instant) {
	slot := &r.slots[shard]
	onItsTrunk, onAnother := r.superseding(shard, layout, now)
	slot.givenUp = slot.givenUp || onAnother != 0 && onItsTrunk.Len() < 2 && !slot.stored.DiskInstalled.IsZero() && !slot.stored.Restored
	r.erase(shard)
}

// surveyOldCopies tells the mover which are still needed, and which of those that are fit to run should take their shards back.
func (r *Reconciler[R]) surveyOldCopies(fit placement.Set, now mesh.Instant) {
	layout, inputs := r.directory.Layout(), &r.planner.inputs
	inputs.Needed, inputs.Stranded = 0, 0
	for shard := range (r.copies &^ layout.Mine).Each() {
		slot := &r.slots[shard]
		since := slot.strandedSince
		slot.mayBeOld, slot.strandedSince = false, 0
		if r.isSuperseded(shard, layout, now) {
			continue
		}
		inputs.Needed = inputs.Needed.With(shard)
		slot.noteStored()
		host, ok := layout.Neighbour(shard).Report(shard, now)
		if !ok || !fit.Has(shard) || r.mayJoin(shard, &host.Status, layout, now) || !r.isBetter(shard, &host.State, layout, now) {
			continue
		}
		// A replica that has just started hears nobody yet.
		if slot.strandedSince = cmp.Or(since, now); host.Asked.Sub(slot.strandedSince) >= replica.Standard.Silence {
			// A claim outlives this process, so a learner first puts the doubt on the disk.
			if slot.mayBeOld = !standsInFor(&host.State, &slot.stored, r.site); !slot.mayBeOld || slot.stored.IsMarkedOld() {
				inputs.Stranded = inputs.Stranded.With(shard)
			}
		}
	}
}

// mayJoin reports whether a shard's host has been in a view, or the other sites look able to take it into one.
func (r *Reconciler[R]) mayJoin(shard mesh.Shard, host *replica.Status, layout *directory.Layout, now mesh.Instant) bool {
	bothAble := true
	for site := range mesh.Everyone.Without(r.site).All() {
		report, ok := layout.Hosts[site][shard].Report(shard, now)
		if ok && layout.Covers(shard, &report.Status) {
			return true
		}
		bothAble = bothAble && (ok && report.Sound || !ok && host.Hears.Has(site))
	}
	return bothAble || !host.State.Installed.IsZero() || host.State.Disk == 0 // A successor names no disk until it has inherited.
}

// isBetter reports whether the copy here has been in a later view than the host's disk, of a history that goes on.
// So a shard is never taken back and forth.
func (r *Reconciler[R]) isBetter(shard mesh.Shard, host *view.State, layout *directory.Layout, now mesh.Instant) bool {
	own := &r.slots[shard].stored
	heard, restored, inUse := false, false, false
	for site := range mesh.Everyone.Without(r.site).All() {
		report, ok := layout.Hosts[site][shard].Report(shard, now)
		theirs := &report.State
		if heard = heard || ok; !ok || !theirs.Whole {
			continue
		}
		mayBeGivenUp := !theirs.SharesTrunk(own) && theirs.Promised.Less(own.DiskInstalled)
		if hostHasJoined := theirs.Disks[r.site] == host.Disk && own.DiskInstalled.Less(theirs.View); hostHasJoined || mayBeGivenUp {
			return false
		}
		restored, inUse = restored || theirs.Restored, inUse || !theirs.Restored
	}
	givenUpByARestore := host.Restored || restored && !inUse
	return heard && !givenUpByARestore && host.DiskInstalled.Less(own.DiskInstalled)
}

// standsInFor reports whether a host has never worked since it took a shard over, and knows of no other disk that may have since the given one.
func standsInFor(host, own *view.State, site mesh.Site) bool {
	registered := host.Registrations[site]
	anotherRegistered := registered.Disk != host.Disk && own.Promised.Less(registered.Since)
	anotherJoined := host.Disks[site] != own.Disk && own.DiskInstalled.Less(host.View)
	return (host.StandsIn || host.Whole) && !anotherRegistered && !anotherJoined
}

func (r *Reconciler[R]) arrival(shard mesh.Shard, mine bool) view.Arrival {
	switch {
	case r.slots[shard].mayBeOld:
		return view.MayBeOld
	case mine && r.planner.mover.Previous(shard) != "" && r.planner.replacesSite():
		return view.ReplacesSite
	case !mine || r.planner.mover.Previous(shard) != "":
		return view.TakesOver
	}
	return 0
}
