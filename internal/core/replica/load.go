package replica

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/state"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// load takes the checkpoint and the log beyond it from the disk: at a start, and after a snapshot.
// After a snapshot it is told the donor, and which documents that was using.
func (r *Replica) load(donor mesh.SiteSet, inUse []string) error {
	saved, err := loadRow(r.config.Disk, r.tables.View, "view", new(pb.View), view.FromProto)
	if err != nil {
		return err
	}
	if saved.Ballot != r.view.Current().Ballot {
		r.enter(saved)
	}
	if err := r.loadState(); err != nil {
		return err
	}
	r.transfer.Refill(r.state.Docs, donor, inUse)
	return r.loadLogs()
}

func (r *Replica) loadState() error {
	saved, err := r.config.Disk.Get(r.tables.State)
	if err != nil {
		return err
	}
	tuning := &r.config.Tuning
	loaded, err := state.Open(state.Config{
		Checkpoint: saved, ClosedDays: r.tables.ClosedDays, Account: pool.NewAccount(r.config.Shard, r.config.Site, r.config.Limit),
		Docs: document.Config{
			Site: r.config.Site, Shard: r.config.Shard, Tables: r.tables.Docs, Tuning: tuning.Tuning, Node: r.config.Shared.documents,
			Start: r.addJob, Fail: r.fail, Listener: r.service.Listener(), Format: &r.config.Shared.Format,
		},
		Archive: dedup.Config{
			Shard: r.config.Shard, Tables: r.tables.archive, Peers: otherSites{r}, Start: r.startJob, Now: r.instant, Changed: r.service.Wake,
			BlockRecords: tuning.ArchiveRecords, ReplyBytes: tuning.FetchBytes, Retry: tuning.Retry, BulkRetry: tuning.BulkRetry / 2,
		},
	})
	if err != nil {
		return err
	}
	loaded.Docs.SetTime(r.documentTime())
	if r.state != nil {
		loaded.Docs.Inherit(r.state.Docs)
	}
	r.state = loaded
	r.service.SetState(loaded)
	return nil
}

func (r *Replica) loadLogs() error {
	var malformed error
	replay, bytes := shardlog.NewReplay(r.state.Floor(), r.state.Applied()), 0
	err := r.config.Disk.Scan(r.tables.Log, r.tables.Log.End(), func(key, value []byte) bool {
		var record shardlog.Record
		record, malformed = shardlog.DecodeRecord(slices.Clone(value))
		if malformed == nil {
			malformed = replay.Add(kv.LastNumber(key), record)
		}
		r.lastWrite, bytes = max(r.lastWrite, kv.LastNumber(key)), bytes+len(value)
		return malformed == nil
	})
	if err != nil {
		return err
	}
	if malformed == nil {
		malformed = r.logs.Restore(replay, r.reloadEntry)
	}
	held := r.logs.Held()
	if malformed == nil && !held.Includes(r.view.Current().Start) {
		malformed = errors.New("it ends too soon")
	}
	if malformed != nil {
		return kv.Damaged("log", malformed)
	}
	backing, err := r.config.Disk.Get(r.tables.backing)
	if err != nil {
		return err
	}
	if err := r.logs.RestoreBacking(backing); err != nil {
		return kv.Damaged("backing", err)
	}
	r.savedCommitted = r.logs.Committed()
	r.logs.Learn(r.state.Docs.ListedThrough())
	r.checkpoints.Loaded(r.state, bytes)
	r.sender.Rewind(held[r.config.Site])
	r.sender.Skip(held[r.config.Site])
	r.relog()
	return r.out.Err
}

// reloadEntry decodes an entry from the disk, unless the checkpoint has applied it.
func (r *Replica) reloadEntry(dot shardlog.Dot, data []byte) (*entry.Entry, error) {
	if dot.Seq <= r.state.Applied()[dot.Site] {
		return nil, nil
	}
	e, err := entry.Decode(dot.Site, data)
	if err != nil || !e.HasID() {
		return e, err
	}
	r.reserveID(e, dot.Site, dot.Seq)
	if id, isLarge := e.Payload(); isLarge {
		lacks, err := r.tables.Docs.Lacks(id)
		r.fail(err)
		if lacks && err == nil && !r.tables.Docs.Damage.Has(id) { // Damage is mended once the edit has been applied.
			return nil, errors.New("a large edit's patches are missing")
		}
	}
	return e, nil
}

// loadRow reads a table of one row. A row that is absent gives the zero value.
func loadRow[M proto.Message, T any](disk kv.Reader, t kv.Table, name string, m M, convert func(M) (T, error)) (value T, err error) {
	data, err := disk.Get(t)
	if data == nil {
		return value, err
	}
	err = proto.Unmarshal(data, m)
	if err == nil {
		value, err = convert(m)
	}
	if err != nil {
		return value, kv.Damaged(name, err)
	}
	return value, nil
}
