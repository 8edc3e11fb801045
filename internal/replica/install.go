package replica

import (
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// snapshotting is both ends of a snapshot's transfer.
type snapshotting struct {
	orders  []order            // as a donor
	ordered [mesh.Sites]uint64 // the nonce of each site's last order

	awaiting errand
	nonce    uint64
	reminded mesh.Moment
	attempts int
	arrived  *snapshot // and waits for the disk to be quiet
	// While a snapshot is being installed nothing else may change the logs, the state or the card.
	installing bool
}

func (r *Replica) wantSnapshot(donors mesh.Roster) {
	tuning := &r.config.Tuning
	// Patience grows, so that even a huge snapshot on a slow link gets through.
	if r.awaiting.donor&donors == 0 || !r.pending(r.awaiting, tuning.BulkRetry<<min(r.attempts/2, 5)) {
		r.awaiting = errand{mesh.RosterOf(r.health.Nearest(donors, r.awaiting.donor)), r.now()}
		r.nonce, r.reminded, r.attempts = r.random(), mesh.Moment{}, r.attempts+1
	}
	if r.since(r.reminded) >= tuning.Retry {
		r.reminded = r.now()
		r.send(Address{Site: r.awaiting.donor.First()}, encodeMessage(&snapshotWanted{r.nonce, r.peers.ClusterID(), r.checkpointed, r.state.applied}))
	}
}

func (m *snapshot) deliver(r *Replica, _ Address) {
	theirs := seal{secret: m.epoch.Secret}
	if r.installing || r.awaiting.donor == 0 || r.peers.IsForeign(theirs.lineage()) {
		return
	}
	r.awaiting = errand{}
	useful := m.epoch.Ballot != r.view.Current().Ballot || !r.logs.Held().Includes(m.applied)
	if useful && !m.epoch.Ballot.Less(r.view.Current().Ballot) && m.applied.Includes(r.state.applied) && r.checkpointed.Includes(m.since) &&
		(m.epoch.Ballot == r.view.Current().Ballot || r.mayAdopt(&m.epoch)) {
		r.arrived, r.installing, r.attempts = m, true, 0
	}
}

// install puts a snapshot on the disk in one batch, and then starts from the disk, as after a restart.
func (r *Replica) install() {
	m := r.arrived
	if m == nil || len(r.unsynced) > 0 || r.checkpointBusy || r.archiveBusy {
		return
	}
	r.arrived = nil
	r.lastWrite++

	var batch kv.Batch
	batch.Set(r.keys.of(tableEpoch), encode(m.epoch.Write))
	batch.Set(r.keys.of(tableState), m.state)
	for _, d := range m.docs {
		batch.Set(r.keys.named(tableDocs, d.name), d.row)
		batch.Set(r.keys.named(tableTexts, d.name), d.image)
	}
	batch.DeleteRange(r.keys.of(tableLog), r.keys.end(tableLog))
	batch.Set(r.keys.of(tableLog, r.lastWrite), r.tailWith(m).Encode())

	disk := r.config.Disk
	r.out.Jobs = append(r.out.Jobs, func() Result {
		return Result{disk.Commit(batch), func() { r.resume(m) }}
	})
}

// tailWith is the log beyond a snapshot. Within one epoch, entries held here must be kept:
// this site may have witnessed them. Across epochs, the snapshot's alone count.
func (r *Replica) tailWith(m *snapshot) *shardlog.Record {
	rec := &shardlog.Record{From: m.stable, Committed: r.logs.Committed()}
	for s := range mesh.Everyone.All() {
		longest := shardlog.Run{Site: s, After: m.stable[s]}
		for _, theirs := range m.tail {
			if theirs.Site == s && theirs.After == longest.After {
				longest = theirs
			}
		}
		if held := r.logs.Held()[s]; m.epoch.Ballot == r.view.Current().Ballot && held > longest.End() {
			longest.Entries = append(longest.Entries, r.logs.Run(s, longest.End(), held, shardlog.Unlimited).Entries...)
		}
		rec.Runs = append(rec.Runs, longest)
	}
	return rec
}

func (r *Replica) resume(m *snapshot) {
	for _, slot := range r.unapplied(r.config.Site) {
		r.recall(slot.Entry)
	}
	r.installing, r.stirred, r.out.Jumped = false, true, true
	r.counters.SnapshotsInstalled, r.counters.LastSnapshotBytes = r.counters.SnapshotsInstalled+1, m.size
	if d := r.draft; d != nil && !d.landed {
		d.disown(r)
	}
	if r.fail(r.load()); r.out.Err == nil {
		r.decodeAhead(m.docs)
		r.settleIn()
	}
}
