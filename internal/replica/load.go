package replica

import (
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/wire"
)

// load takes the checkpoint and the log beyond it from the disk: at a start, and after a snapshot.
func (r *Replica) load() error {
	var epoch view.View
	r.state, r.docs, r.claims = r.blankState(), documents{}, claims{}
	err := errors.Join(
		r.loadRow(tableEpoch, "epoch", func(rd *wire.Reader) { epoch = view.ReadView(rd) }),
		r.loadRow(tableState, "checkpoint", r.state.read),
		r.loadRow(tableArchived, "archive", func(rd *wire.Reader) { r.archived = rd.Vector() }),
	)
	if err != nil {
		return err
	}
	if epoch.Ballot != r.view.Current().Ballot {
		r.enter(epoch)
	}
	for _, receipts := range r.state.receipts {
		for _, receipt := range receipts {
			r.claims.add(receipt)
		}
	}
	r.checkpointed = r.state.applied
	return r.loadLogs()
}

func (r *Replica) loadLogs() error {
	var failure error
	replay := shardlog.NewReplay(r.state.stable(), r.state.applied)
	r.logBytes = 0
	err := r.config.Disk.Scan(r.keys.of(tableLog), r.keys.end(tableLog), func(key, value []byte) bool {
		failure = r.replay(replay, lastNumber(key), slices.Clone(value))
		return failure == nil
	})
	if err = errors.Join(err, failure); err != nil {
		return err
	}
	if err := r.logs.Restore(replay, r.reloadEntry); err != nil {
		return damaged("log", err)
	}
	held := r.logs.Held()
	if !held.Includes(r.view.Current().Start) {
		return damaged("log", errors.New("it ends too soon"))
	}
	r.loaded = r.logs.Committed()
	r.sender.Rewind(held[r.config.Site])
	r.sender.Skip(held[r.config.Site])
	r.relog()
	return r.out.Err
}

// reloadEntry decodes an entry from the disk, unless the checkpoint has applied it.
func (r *Replica) reloadEntry(dot shardlog.Dot, data []byte) (*entry, error) {
	if dot.Seq <= r.state.applied[dot.Site] {
		return nil, nil
	}
	e, err := r.payloads.decode(dot.Site, data)
	if err == nil && e.kind == kindEdit {
		r.claim(e, dot.Site, dot.Seq)
	}
	return e, err
}

func (r *Replica) replay(replay *shardlog.Replay, n uint64, data []byte) error {
	rec, err := shardlog.DecodeRecord(data)
	if err == nil {
		err = r.unstubRecord(n, rec.Runs)
	}
	if err == nil {
		err = replay.Add(n, rec)
	}
	if err != nil {
		return damaged("log", err)
	}
	r.lastWrite, r.logBytes = max(r.lastWrite, n), r.logBytes+len(data)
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
