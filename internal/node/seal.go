package node

import (
	"errors"
	"log/slog"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/seal"
)

// takeSeal holds the disk against the seal that its last process left, and then keeps that seal. No replica may be open yet.
func (d *disk) takeSeal(dir string) (err error) {
	if d.seal, err = seal.Open(dir); err != nil {
		slog.Warn("this node cannot keep a seal, so after a restart it will need both other sites", "error", err)
		return nil
	}
	run, commit := d.Found()
	var marks kv.Batch
	var verdicts [mesh.Shards]seal.Verdict
	for shard := range placement.All.Each() {
		if verdicts[shard] = d.seal.Judge(shard, run, commit); verdicts[shard] == seal.Old {
			err = errors.Join(err, replica.Mark(&marks, d.Store, shard, d.seal.Last(shard).MarkOldCopy))
		}
	}
	switch {
	case slices.Contains(verdicts[:], seal.Old):
		slog.Warn("the seal shows that the disk is an old copy")
		err = errors.Join(err, d.Commit(marks))
	case verdicts[0] == seal.Current:
		slog.Info("the seal shows that the disk is current")
	case verdicts[0] == seal.PutBack:
		slog.Warn("the seal shows that the disk has been put back after a run on another")
	}
	if err != nil {
		return err
	}
	d.wasSealed = verdicts[0] != seal.Unknown
	return d.seal.Follow(d.Store)
}

func (n *Node) sealing(shard mesh.Shard) replica.Sealing {
	found, keep := n.disk.seal.Shard(shard)
	return replica.Sealing{Found: found, Keep: keep, ClockBehind: func() bool { return n.clock.gate.Behind(n.clock.Now(), n.clock.Wall()) }}
}
