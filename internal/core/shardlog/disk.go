package shardlog

import (
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// disk tracks how much of the logs is on disk. The caller numbers its writes, and they are synced in that order.
type disk struct {
	written  mesh.Vector
	durable  mesh.Vector
	unsynced []recordEnd
	records  []recordEnd // all that are on disk, or on their way
	backings []recordEnd // of the current view, on their way
}

// recordEnd is where the logs end after write n.
type recordEnd struct {
	n    uint64
	held mesh.Vector
}

// Record is what one write does to the logs: it cuts them to From, and then adds the runs.
// One record for a whole batch, and not a row for each entry, is the group commit.
type Record struct {
	From      mesh.Vector
	Committed mesh.Vector
	Runs      []Run
}

func (rec *Record) Encode() []byte {
	w := make(wire.Writer, 0, 64+Size(rec.Runs))
	w.Vector(rec.From)
	w.Vector(rec.Committed)
	WriteRuns(&w, rec.Runs)
	return w
}

// End is where the logs end after the record.
func (rec *Record) End() mesh.Vector {
	end := rec.From
	for _, run := range rec.Runs {
		end[run.Site] = run.End()
	}
	return end
}

// DecodeRecord returns a record that refers to data.
func DecodeRecord(data []byte) (Record, error) {
	r := wire.NewReader(data)
	rec := Record{r.Vector(), r.Vector(), ReadRuns(r)}
	return rec, r.End()
}

// Written is the entries that have been handed to the disk.
func (l *Logs[E]) Written() mesh.Vector { return l.disk.written }

// Durable is the entries that the disk has synced.
func (l *Logs[E]) Durable() mesh.Vector { return l.disk.durable }

// Write returns all that changed since the last record. The caller stores it as part of write n, and then calls Synced.
func (l *Logs[E]) Write(n uint64) Record {
	d, held := &l.disk, l.Held()
	rec := Record{d.written, l.votes.committed, l.Runs(d.written, held, Unlimited)}
	d.written = held
	d.unsynced = append(d.unsynced, recordEnd{n, held})
	d.records = append(d.records, recordEnd{n, held})
	return rec
}

// Synced says that the writes up to n are on disk.
func (l *Logs[E]) Synced(n uint64) {
	l.backingSynced(n)
	d := &l.disk
	for len(d.unsynced) > 0 && d.unsynced[0].n <= n {
		d.durable = d.durable.Join(d.unsynced[0].held)
		d.unsynced = d.unsynced[1:]
	}
}

// DropRecords finds the last record that left nothing in the logs but the given entries.
// The caller deletes it and all before it, in the batch that saves a checkpoint of those entries.
func (l *Logs[E]) DropRecords(checkpointed mesh.Vector) (through uint64, found bool) {
	for i, rec := range slices.Backward(l.disk.records) {
		if checkpointed.Includes(rec.held) {
			l.disk.records = slices.Clone(l.disk.records[i+1:])
			return rec.n, true
		}
	}
	return 0, false
}

// forgetBeyond notes that the logs were cut: what the disk holds past keep no longer counts.
// The ends of the records stay as they were, since a replay must still pass through the entries that were cut.
func (d *disk) forgetBeyond(keep mesh.Vector) {
	d.written = d.written.Meet(keep)
	d.durable = d.durable.Meet(keep)
	for i := range d.unsynced {
		d.unsynced[i].held = d.unsynced[i].held.Meet(keep)
	}
}

// Replay rebuilds the logs from their records: at a start, or after a snapshot has replaced the disk's contents.
type Replay struct {
	floor     mesh.Vector
	entries   [mesh.Sites][][]byte // beyond floor
	committed mesh.Vector
	records   []recordEnd
}

// NewReplay starts from a checkpoint that has applied some entries. Those up to floor are not kept in memory.
func NewReplay(floor, applied mesh.Vector) *Replay { return &Replay{floor: floor, committed: applied} }

// Add takes the record of write n. Call it in the order of the writes.
func (p *Replay) Add(n uint64, rec Record) error {
	for s, from := range rec.From.Join(p.floor) {
		keep := from - p.floor[s]
		if keep > uint64(len(p.entries[s])) {
			return errors.New("a record is missing")
		}
		p.entries[s] = p.entries[s][:keep]
	}
	for _, run := range rec.Runs {
		belowFloor := min(max(run.After, p.floor[run.Site])-run.After, uint64(len(run.Entries)))
		p.entries[run.Site] = append(p.entries[run.Site], run.Entries[belowFloor:]...)
	}
	p.records = append(p.records, recordEnd{n, rec.End()})
	p.committed = p.committed.Join(rec.Committed)
	return nil
}

// Restore replaces the logs with replayed ones, all durable, and calls decode for each entry in order.
// No write may be under way. The inbox and the votes stay.
func (l *Logs[E]) Restore(p *Replay, decode func(dot Dot, data []byte) (E, error)) error {
	if len(l.disk.unsynced) > 0 {
		panic("shardlog: the logs are restored while a write is under way")
	}
	for s := range mesh.Everyone.All() {
		l.logs[s] = log[E]{size: l.logs[s].size, trimmed: p.floor[s]}
		for _, data := range p.entries[s] {
			entry, err := decode(Dot{s, l.logs[s].held() + 1}, data)
			if err != nil {
				return err
			}
			l.logs[s].append(Slot[E]{data, entry})
		}
	}
	held := l.Held()
	l.disk = disk{written: held, durable: held, records: p.records}
	l.votes.committed, l.closedPrefix = p.committed, mesh.Vector{}
	if !held.Includes(p.committed) {
		return errors.New("it ends before its committed entries")
	}
	return nil
}
