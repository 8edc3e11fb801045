package replica

import (
	"cmp"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Remains returns the one row to keep of a shard that is too damaged to run. It says how far the logs reached: see view.Owed.
// It returns none if that cannot be read, and the shard is then blank.
func Remains(damaged kv.Damageable, shard mesh.Shard) (batch kv.Batch) {
	t := tablesOf(nil, shard)
	hard, err := loadRow(damaged, t.hardState, "hard state", new(pb.HardState), view.HardStateFromProto)
	if err != nil || !hard.Whole {
		return nil
	}
	last, err := loadRow(damaged, t.View, "view", new(pb.View), view.FromProto)
	if err != nil || last.Ballot.IsZero() {
		return nil
	}
	held, err := endOfLogs(damaged, &t)
	if err != nil {
		return nil
	}
	remains := hard.WithoutLogs(&last, held)
	batch.Set(t.hardState, pb.Encode(remains.Proto()))
	return batch
}

// endOfLogs reads only the last record, and the checkpoint, which may have taken the place of them all.
func endOfLogs(damaged kv.Damageable, t *tables) (mesh.Vector, error) {
	applied, unreadable := loadRow(damaged, t.State, "checkpoint", new(pb.Checkpoint), func(m *pb.Checkpoint) (mesh.Vector, error) {
		return pb.Vector(m.GetApplied()), nil
	})
	row, err := damaged.Last(t.Log, t.Log.End())
	if err = cmp.Or(err, unreadable); err != nil || row == nil {
		return applied, err
	}
	record, err := shardlog.DecodeRecord(row)
	return applied.Join(record.End()), err
}
