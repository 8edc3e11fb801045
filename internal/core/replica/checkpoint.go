package replica

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/checkpoint"
	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

func (r *Replica) installing() bool { return r.snapshots.Installing() }

// checkpoint begins one when it is due, or at once if another site is waiting for a snapshot.
func (r *Replica) checkpoint(tick bool) {
	ordered := r.checkpoints.Ordered()
	due := r.checkpoints.Needed() || tick && (r.checkpoints.Due() || r.cleaner.Due(r.snapshots.Receiving()))
	if r.checkpoints.Busy() || r.installing() || ordered == 0 && !due {
		return
	}
	around := checkpoint.Surroundings{Receiving: r.snapshots.Receiving(), Refers: r.refersTo}
	around.Cleaning = r.cleaner.Begin(r.state.Docs, around.Receiving)
	if ordered != 0 {
		around.View, around.Tail = r.view.Current().Proto(), r.tail()
	}
	write := r.checkpoints.Begin(around)
	// A checkpoint that got ahead of its view's record would sit beside another view's log.
	r.onceSynced(func() { r.startJob(job.Disk, write) })
}

// tail encodes the log that goes with a snapshot.
func (r *Replica) tail() []byte {
	tail := r.logs.Runs(r.checkpoints.Forgettable(), r.logs.Held(), shardlog.Unlimited)
	return encode(func(w *wire.Writer) { shardlog.WriteRuns(w, tail) })
}

// refersTo reports whether an entry that is still to be applied, or a speculative one, has the given payload.
func (r *Replica) refersTo(id chunk.ID) bool {
	refers := func(s slot) bool {
		payload, _ := s.Entry.Payload()
		return payload == id
	}
	for s := range mesh.Everyone.All() {
		if slices.ContainsFunc(r.unapplied(s), refers) {
			return true
		}
	}
	return r.speculation != nil && slices.ContainsFunc(r.speculation.slots, refers)
}

// recoverable is the entries whose effect could be had from this disk alone, also after a restart.
func (r *Replica) recoverable() mesh.Vector {
	if r.installing() || !r.state.Docs.HasAllTexts() {
		return mesh.Vector{}
	}
	return r.savedCommitted.Join(r.checkpoints.Saved()) // A log that gets no more entries never records its last commits.
}

// installSnapshot puts a snapshot on the disk once it is ready for that, and then starts from the disk, as after a restart.
func (r *Replica) installSnapshot() {
	if !r.snapshots.Receiving() {
		return
	}
	own := r.view.Current().Ballot
	mayEnter := func(next *view.View) bool {
		if r.isForeign(next) {
			return false
		}
		if r.view.Abandons(next) {
			r.view.HeardOf(next) // A replica that only asks for snapshots may learn of that view in no other way.
		}
		return r.mayAdopt(next)
	}
	quiet := len(r.unsynced) == 0 && r.logs.Written() == r.logs.Held()
	in := r.snapshots.Advance(checkpoint.Situation{View: own, MayEnter: mayEnter, Quiet: quiet})
	if in != nil {
		r.lastWrite++
		r.snapshots.Install(in, own, r.lastWrite, func() { r.resume(in) })
	}
}

func (r *Replica) isForeign(v *view.View) bool {
	return r.peers.IsForeign(service.Secret(v.Secret).ClusterID())
}

func (r *Replica) resume(in *checkpoint.Incoming) {
	for _, slot := range r.unapplied(r.config.Site) {
		r.service.Recall(slot.Entry)
	}
	if s := r.speculation; s != nil && !s.logged {
		s.abandon(r)
	}
	r.out.Jumped = true
	r.counters.SnapshotsInstalled++
	r.counters.InstalledSnapshotBytes = in.Size()
	r.fail(r.load(in.Donor, in.InUse()))
	if r.out.Err == nil {
		r.completeLogs()
	}
}
