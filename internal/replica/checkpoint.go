package replica

import (
	"io"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// checkpointing saves the applied state, so that the log before it can go.
type checkpointing struct {
	checkpointed     mesh.Vector
	checkpointBusy   bool
	checkpointWanted bool
	logBytes         int         // written since the last one began
	loaded           mesh.Vector // what was committed in the log that this replica started from
	horizonsChecked  mesh.Moment
}

// checkpoint freezes the state now, and leaves the slow part to a job.
func (r *Replica) checkpoint(tick bool) {
	if r.checkpointBusy || r.installing || len(r.orders) == 0 && !(tick && r.checkpointDue()) {
		return
	}
	if r.checkpointBusy, r.checkpointWanted = true, false; !r.replaying() {
		r.logBytes = 0
	}

	var batch kv.Batch
	encodeState := r.state.freeze()
	r.dropRecords(&batch)
	docs, images := r.docs.dirty, make([]image, len(r.docs.dirty))
	for i, d := range docs {
		batch.Set(r.keys.named(tableDocs, d.name), encode(func(w *wire.Writer) { d.writeRow(w, r.clock.Now) }))
		d.dirty, d.saving = false, true
		images[i] = image{text: d.text.Freeze(), streamed: len(r.orders) == 0 && d.text.Size() > r.config.Tuning.CheckpointBytes/4}
	}
	for _, o := range r.orders {
		if r.docs.dirtySize() > r.config.Tuning.CheckpointBytes/4 {
			r.out.Coming = append(r.out.Coming, o.to)
		}
	}
	r.docs.dirty = nil

	disk, keys, applied, fill := r.config.Disk, r.keys, r.state.applied, r.takeOrders()
	job := func() Result {
		batch.Set(keys.of(tableState), encodeState())
		for i, d := range docs {
			images[i].addTo(&batch, keys.named(tableTexts, d.name))
		}
		if err := disk.Commit(batch); err != nil {
			return Result{err: err}
		}
		deliver, err := fill()
		return Result{err, func() {
			size := 0
			for i, d := range docs {
				d.saving, size = false, size+images[i].size
			}
			r.checkpointed, r.checkpointBusy, r.counters.LastCheckpointBytes = applied, false, size
			r.counters.Checkpoints++
			deliver()
		}}
	}
	// A checkpoint that got ahead of its epoch's record would sit beside another epoch's log.
	r.onceSynced(func() { r.out.Jobs = append(r.out.Jobs, job) })
}

// image is a text on its way to the disk. A large one is streamed, unless a site is waiting for it.
type image struct {
	text     *text.Frozen
	streamed bool
	size     int
}

func (m *image) addTo(batch *kv.Batch, key []byte) {
	if !m.streamed {
		data := m.text.Encode()
		batch.Set(key, data)
		m.done(len(data))
		return
	}
	batch.Stream(key, func(w io.Writer) error {
		size, err := m.text.WriteTo(w)
		m.done(int(size))
		return err
	})
}

// done lets the leaves go while the disk is written.
func (m *image) done(size int) {
	m.text.Release()
	m.text, m.size = nil, size
}

// dropRecords deletes the log up to the last record that left nothing in it but stable entries.
func (r *Replica) dropRecords(batch *kv.Batch) {
	if n, found := r.logs.DropRecords(r.state.stable()); found {
		batch.DeleteRange(r.keys.of(tableLog), r.keys.of(tableLog, n+1))
		r.dropPayloads(batch, n)
	}
}

// checkpointDue weighs the log, which a restart replays, against the documents, which a checkpoint rewrites.
func (r *Replica) checkpointDue() bool {
	if r.checkpointWanted || r.logBytes < r.config.Tuning.CheckpointBytes || r.replaying() {
		return r.checkpointWanted
	}
	// A huge document is copied leaf by leaf while its checkpoint lasts, so it waits longer for the next.
	size := r.docs.dirtySize()
	return r.logBytes >= max(size/2, size-2*r.config.Tuning.CheckpointBytes)
}

// replaying reports whether a checkpoint now would leave some of the old log for the next start to replay again.
func (r *Replica) replaying() bool { return !r.state.applied.Includes(r.loaded) }

func (ds *documents) dirtySize() (size int) {
	for _, d := range ds.dirty {
		size += d.text.Size()
	}
	return size
}
