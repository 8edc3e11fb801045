package reconciler

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

const (
	// reopenAfter is the first pause after a replica fails. It doubles while failures follow each other.
	reopenAfter    = 500 * time.Millisecond
	maxReopenAfter = 8 * time.Second
	// failingFor is how long a node whose disk has failed offers its shards to its neighbours.
	failingFor = 2 * maxReopenAfter
	// keepOldCopyFor is well within the five minutes for which erased text may stay on a disk.
	keepOldCopyFor = 3 * time.Minute
	// purgeEvery is how often erased documents are taken out of an old copy that must be kept for longer.
	purgeEvery = 30 * time.Second
)

// slot is one shard's place on this node. Only one replica, erasure or purge uses it at a time.
type slot[R Replica] struct {
	run    *run[R]
	erased <-chan error
	purged <-chan error
	meter  placement.Meter

	current       bool
	mayFound      bool
	putsOffPledge bool
	latest        view.Latest     // as the replica was last told
	predecessor   *directory.Peer // the node whose shard this learner is copying

	stored        view.State   // of the copy on the disk, while no replica runs on it
	strandedSince mesh.Instant // since when its shard's host has been unable to go on without it, or zero
	mayBeOld      bool         // it is being taken back from a node that may have worked on the shard

	blank    bool // when it last ran, its disk had never been part of a view
	fenced   bool
	damaged  bool
	givenUp  bool          // it holds edits that the other sites have given up, until it runs again or is set aside
	leftFor  view.Timeline // the trunk that is proven to have given them up, if any
	failures int
	refills  int // among those failures, for damage
	failedAt mesh.Instant
	purgedAt mesh.Instant
	wantedAt mesh.Instant // last, or when the node started
}

// run is a replica, from its opening to its end.
type run[R Replica] struct {
	replica R
	role    *Role
}

func (r *run[R]) get() (replica R) {
	if r != nil {
		replica = r.replica
	}
	return replica
}

// status is the last that the slot's replica posted.
func (s *slot[R]) status() (replica.Status, bool) {
	if s.run == nil {
		return replica.Status{}, false
	}
	return s.run.role.lastStatus()
}

// noteStored takes in what the slot's replica has on its disk.
func (s *slot[R]) noteStored() {
	if status, ok := s.status(); ok {
		status.State.Disk = cmp.Or(status.State.Disk, s.stored.Disk) // A learner shows none.
		s.stored, s.mayBeOld = status.State, s.isUnmarked()
	}
}

// isUnmarked reports whether a running replica must be opened again, to be told that its disk may be old.
func (s *slot[R]) isUnmarked() bool { return s.mayBeOld && s.run.role.arrival != view.MayBeOld }

// forgetGivenUp lets the blank replica that follows start without a pause.
func (s *slot[R]) forgetGivenUp() {
	if s.givenUp {
		s.givenUp, s.failures, s.refills = false, 0, 0
	}
}

func pauseAfter(failures int) time.Duration {
	return min(reopenAfter<<min(failures-1, 8), maxReopenAfter)
}

// mayRefill spaces out the refills of a damaged copy. The runs that failed while it waited for the other sites do not count.
// Even the first has a pause, in which sites that met the same bad record hear of each other's failure.
func (s *slot[R]) mayRefill(now mesh.Instant) bool {
	return s.damaged && now.Sub(s.failedAt) >= pauseAfter(s.refills+1)
}

// beginRefill lets the blank replica that follows start without another pause.
func (s *slot[R]) beginRefill() {
	s.refills++
	s.damaged, s.failures = false, s.refills
}

// learnersState is the hard state on the disk of this node's learner, if it runs one.
func (r *Reconciler[R]) learnersState(shard mesh.Shard) view.HardState {
	slot := &r.slots[shard]
	if slot.current {
		return view.HardState{}
	}
	status, _ := slot.status()
	return status.State.HardState
}

// reconcile takes one step towards what the table wants of a shard, and reports whether it opened a replica.
func (r *Reconciler[R]) reconcile(shard mesh.Shard, layout *directory.Layout, now mesh.Instant) (opened bool) {
	slot, mine := &r.slots[shard], layout.Mine.Has(shard)
	wanted := mine || r.planner.learning().Has(shard) || slot.mayBeOld
	slot.fenced = slot.fenced && mine // A learner replaces nobody.
	if wanted || slot.wantedAt == 0 {
		slot.wantedAt = now
	}
	if slot.erased != nil {
		r.checkErasure(shard)
		return false
	}
	if slot.purged != nil {
		r.checkPurge(shard)
		return false
	}
	if slot.run != nil {
		displaced := slot.current && !mine
		if !wanted || displaced || slot.isUnmarked() || slot.run.replica.Err() != nil {
			r.stop(shard)
			r.reap(shard, now)
		} else {
			r.instruct(shard, layout)
		}
		return false
	}
	switch {
	case r.outdated.Has(shard):
		r.discard(shard, layout, now)
	case !wanted:
		r.retireOldCopy(shard, layout, now)
	case slot.givenUp && r.othersWorkWithoutIt(shard, layout, now):
		r.erase(shard)
	case slot.mayRefill(now) && r.othersHoldIt(shard, layout, now):
		slot.beginRefill()
		r.erase(shard)
	case !r.mayOpen(shard, now):
	default:
		r.open(shard, mine)
		r.instruct(shard, layout)
		return true
	}
	return false
}

// retireOldCopy erases a copy that no replica wants. While that may be the last, it only has erased documents taken out of it.
func (r *Reconciler[R]) retireOldCopy(shard mesh.Shard, layout *directory.Layout, now mesh.Instant) {
	slot := &r.slots[shard]
	switch unusedFor := now.Sub(slot.wantedAt); {
	case !r.copies.Has(shard), r.IsKept(shard) && unusedFor <= keepOldCopyFor:
	case r.replaced(shard, layout, now, unusedFor):
		r.discard(shard, layout, now)
	case unusedFor > keepOldCopyFor && now.Sub(slot.purgedAt) >= purgeEvery:
		if host, heard := layout.Neighbour(shard).Report(shard, now); heard && host.State.ErasuresBind(&slot.stored) {
			slot.purged, slot.purgedAt = r.env.Purge(shard), now
		}
	}
}

func (r *Reconciler[R]) checkPurge(shard mesh.Shard) {
	select {
	case err := <-r.slots[shard].purged:
		r.slots[shard].purged = nil
		if err != nil {
			r.events.note(slog.LevelError, "erased text may still be in an old copy: trying again", shard, err)
		}
	default:
	}
}

// mayOpen spaces out a failing replica's runs. One that was fenced stays down for as long as its successor is heard.
func (r *Reconciler[R]) mayOpen(shard mesh.Shard, now mesh.Instant) bool {
	slot := &r.slots[shard]
	if slot.failures > 0 && now.Sub(slot.failedAt) < pauseAfter(slot.failures) {
		return false
	}
	return !slot.fenced || !r.planner.heardElsewhere(shard) && r.directory.DisplacedAt() == ""
}

// othersHoldIt reports whether every other member of a shard runs on a disk that has it, and one of them lacks no text or history.
// Without that, one bad record at all three sites would have each erase its copy.
func (r *Reconciler[R]) othersHoldIt(shard mesh.Shard, layout *directory.Layout, now mesh.Instant) bool {
	holders, members, full := mesh.SiteSetOf(r.site), mesh.SiteSet(0), false
	for site := range mesh.Everyone.Without(r.site).All() {
		if report, ok := layout.Hosts[site][shard].Report(shard, now); ok && report.State.Whole {
			holders, members, full = holders.With(site), members|report.Members, full || !report.HasGaps
		}
	}
	return full && members != 0 && members&^holders == 0
}

// othersWorkWithoutIt reports whether both other sites are active in one view, or share a timeline on which one has kept running. Two that have only restarted
// may be the ones whose disks were given up, and they must not find this site blank. They may if their history descends from this disk's,
// or in a full restore, where the operator has chosen their copies.
func (r *Reconciler[R]) othersWorkWithoutIt(shard mesh.Shard, layout *directory.Layout, now mesh.Instant) bool {
	one := mesh.Everyone.Without(r.site).First()
	a, heardA := layout.Hosts[one][shard].Report(shard, now)
	b, heardB := layout.Hosts[mesh.Third(r.site, one)][shard].Report(shard, now)
	together := a.Active && b.Active && a.View == b.View
	isFullRestore := a.State.Restored && b.State.Restored && r.slots[shard].stored.Restored
	descend := r.slots[shard].leftFor != 0 && r.slots[shard].leftFor == a.State.Trunk()
	awaitThisSite := a.State.SharesTrunk(&b.State) && (a.State.KeptRunning() || b.State.KeptRunning() || descend || isFullRestore)
	return heardA && heardB && (together || awaitThisSite && a.State.Whole && b.State.Whole) && r.othersHoldIt(shard, layout, now)
}

func (r *Reconciler[R]) open(shard mesh.Shard, mine bool) {
	role := &Role{directory: r.directory, shard: shard, arrival: r.arrival(shard, mine)}
	role.learner.Store(!mine)
	slot := &r.slots[shard]
	slot.run = &run[R]{r.env.Open(shard, role), role}
	slot.mayFound, slot.fenced, slot.damaged, slot.givenUp, slot.predecessor = false, false, false, false, nil
	slot.putsOffPledge, slot.latest, slot.leftFor = false, view.Latest{}, 0
	r.copies = r.copies.With(shard)
	r.lastCurrent[shard].Store(nil)
	r.learners[shard].Store(slot.run)
}

// instruct tells a running replica what has changed around it.
func (r *Reconciler[R]) instruct(shard mesh.Shard, layout *directory.Layout) {
	slot := &r.slots[shard]
	if latest := layout.Table.Forks[shard]; latest != slot.latest {
		slot.latest = latest
		slot.run.replica.Do(func(r *replica.Replica) { r.SetLatest(latest) })
	}
	if !layout.Mine.Has(shard) {
		slot.predecessor = layout.Neighbour(shard)
	} else if !slot.current {
		r.makeCurrent(shard)
	}
	if putOff := r.planner.mover.Rescuing.Has(shard); putOff != slot.putsOffPledge {
		slot.putsOffPledge = putOff
		slot.run.replica.Do(func(r *replica.Replica) { r.PutOffPledge(putOff) })
	}
	if mayFound := slot.current && r.planner.mayFound(shard, layout); mayFound != slot.mayFound {
		slot.mayFound = mayFound
		if mayFound && r.founding != nil {
			r.founding()
		}
		slot.run.replica.Do(func(r *replica.Replica) { r.MayFound(mayFound) })
	}
}

// makeCurrent makes a replica the one that speaks for this site.
func (r *Reconciler[R]) makeCurrent(shard mesh.Shard) {
	slot := &r.slots[shard]
	run := slot.run
	slot.current = true
	run.role.setCurrent(true)
	if run.role.Learner() {
		run.role.learner.Store(false)
		status, _ := run.role.lastStatus()
		r.env.Promote(shard, run.replica, status.Committed, slot.predecessor)
	}
	r.lastCurrent[shard].Store(run)
	r.current[shard].Store(run)
	r.learners[shard].Store(nil)
}

// stop tells a shard's replica, if there is one, to stop.
func (r *Reconciler[R]) stop(shard mesh.Shard) {
	slot := &r.slots[shard]
	if slot.run == nil {
		return
	}
	r.current[shard].Store(nil)
	r.learners[shard].Store(nil)
	slot.current = false
	slot.run.role.setCurrent(false)
	slot.run.replica.Stop()
}

// reap frees the slot of a stopped replica, once that has let go of the disk.
func (r *Reconciler[R]) reap(shard mesh.Shard, now mesh.Instant) {
	slot := &r.slots[shard]
	select {
	case <-slot.run.replica.Done():
	default:
		return
	}
	err := slot.run.replica.Err()
	slot.noteStored()
	slot.run = nil
	if errors.Is(err, loop.ErrStopped) {
		return
	}
	if now.Sub(slot.failedAt) > 4*maxReopenAfter {
		slot.failures, slot.refills = 0, 0
	}
	slot.failures, slot.failedAt = slot.failures+1, now
	switch {
	case errors.Is(err, replica.ErrFenced):
		slot.fenced = true
		r.events.note(slog.LevelWarn, "another process has taken this node's place", shard, nil)
	case errors.Is(err, replica.ErrAbandoned):
		abandoned, _ := errors.AsType[replica.AbandonedError](err)
		slot.givenUp, slot.leftFor = true, abandoned.LeftFor
		r.events.note(slog.LevelError, "data on disk is from another history: it will be set aside, once the other sites are seen to work without it", shard, err)
	case errors.Is(err, replica.ErrDamaged):
		slot.damaged = true
		r.events.note(slog.LevelError, "data on disk is damaged: it will be fetched again, once the other sites are seen to hold it", shard, err)
	case errors.Is(err, replica.ErrErasedAhead):
		slot.damaged = true
		r.events.note(slog.LevelInfo, "a copy will be fetched again, once the other sites are seen to hold it; it has no edit that they lack", shard, err)
	case errors.Is(err, loop.ErrPanic):
		r.events.note(slog.LevelError, "a replica met a bug, and will start again; the other shards carry on", shard, err)
	default:
		r.failingUntil.Store(int64(now.Add(failingFor)))
		r.events.note(slog.LevelError, "replicas failed, and will start again", shard, err)
	}
}

func (r *Reconciler[R]) erase(shard mesh.Shard) {
	r.lastCurrent[shard].Store(nil)
	if slot := &r.slots[shard]; slot.givenUp {
		slot.erased = r.env.SetAside(shard)
	} else {
		slot.erased = r.env.Erase(shard)
	}
}

func (r *Reconciler[R]) checkErasure(shard mesh.Shard) {
	select {
	case err := <-r.slots[shard].erased:
		r.slots[shard].erased = nil
		if err == nil {
			r.copies, r.outdated = r.copies.Without(shard), r.outdated.Without(shard)
			r.slots[shard].stored = view.State{}
			r.slots[shard].forgetGivenUp()
		}
	default:
	}
}
