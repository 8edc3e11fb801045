package replica

import (
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
	"quillmesh.dev/quillmesh/internal/wire"
)

// load takes the checkpoint and the log beyond it from the disk: at a start, and after a snapshot.
func (r *Replica) load() error {
	var epoch roster.Epoch
	r.state, r.docs, r.claims = r.blankState(), documents{}, claims{}
	err := errors.Join(
		r.loadRow(tableEpoch, "epoch", func(rd *wire.Reader) { epoch = roster.ReadEpoch(rd) }),
		r.loadRow(tableState, "checkpoint", r.state.read),
		r.loadRow(tableArchived, "archive", func(rd *wire.Reader) { r.archived = rd.Vector() }),
	)
	if err != nil {
		return err
	}
	if epoch.Ballot != r.epoch.Ballot {
		r.enter(epoch)
	}
	for _, receipts := range r.state.receipts {
		for _, receipt := range receipts {
			r.claims.add(receipt)
		}
	}
	r.checkpointed, r.committed = r.state.applied, r.state.applied
	return r.loadLogs()
}

func (r *Replica) loadLogs() error {
	var tail [mesh.Sites][][]byte // the entries beyond floor
	var failure error
	floor := r.state.stable()
	r.records, r.logBytes = nil, 0
	err := r.config.Disk.Scan(r.keys.of(tableLog), r.keys.end(tableLog), func(key, value []byte) bool {
		failure = r.replay(lastNumber(key), slices.Clone(value), floor, &tail)
		return failure == nil
	})
	if err = errors.Join(err, failure); err != nil {
		return err
	}

	r.logs = logs{}
	for s := range mesh.Everyone.All() {
		r.logs[s].trim(floor[s])
		applied := min(r.state.applied[s]-floor[s], uint64(len(tail[s])))
		for _, data := range tail[s][:applied] {
			r.logs[s].append(slot{data: data})
		}
		r.holdAll(s, tail[s][applied:])
	}
	r.written, r.durable, r.loaded = r.logs.held(), r.logs.held(), r.committed
	r.pushed = forAll(r.written[r.config.Site])
	if !r.written.Includes(r.epoch.Start.Join(r.committed)) {
		return damaged("log", errors.New("it ends too soon"))
	}
	r.relog()
	return r.out.Err
}

func (r *Replica) replay(n uint64, data []byte, floor mesh.Vector, tail *[mesh.Sites][][]byte) error {
	rec, err := decodeRecord(data)
	if err == nil {
		err = r.unstubRecord(n, rec.runs)
	}
	if err != nil {
		return damaged("log", err)
	}
	for s, from := range rec.from.Join(floor) {
		keep := from - floor[s]
		if keep > uint64(len(tail[s])) {
			return damaged("log", errors.New("a record is missing"))
		}
		tail[s] = tail[s][:keep]
	}
	held := rec.from
	for _, run := range rec.runs {
		skip := min(max(run.after, floor[run.site])-run.after, uint64(len(run.entries)))
		tail[run.site] = append(tail[run.site], run.entries[skip:]...)
		held[run.site] = run.end()
	}
	r.records = append(r.records, logEnd{n, held})
	r.lastWrite, r.committed, r.logBytes = max(r.lastWrite, n), r.committed.Join(rec.committed), r.logBytes+len(data)
	return nil
}

// loadRow reads a table of one row.
func (r *Replica) loadRow(t table, name string, read func(*wire.Reader)) error {
	data, err := r.config.Disk.Get(r.keys.of(t))
	if data == nil {
		return err
	}
	rd := wire.NewReader(data)
	if read(rd); rd.End() != nil {
		return damaged(name, rd.Err())
	}
	return nil
}
