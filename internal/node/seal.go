package node

import (
	"log/slog"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/seal"
)

// takeSeal holds the disk against the seal that its last process left, and then keeps that seal. No replica may be open yet.
func (d *disk) takeSeal(dir string) (err error) {
	if d.seal, err = seal.Open(dir); err != nil {
		slog.Warn("this node cannot keep a seal, so after a restart it will need both other sites", "error", err)
		return nil
	}
	switch d.seal.Judge(d.Found()) {
	case seal.Current:
		slog.Info("the seal shows that the disk is current")
	case seal.Old:
		slog.Warn("the seal shows that the disk is an old copy")
		err = markShards(d.Store, nil, (*view.HardState).MarkOld)
	case seal.PutBack:
		slog.Warn("the seal shows that the disk has been put back after a run on another")
	}
	if err != nil {
		return err
	}
	return d.seal.Follow(d.Store)
}

func (n *Node) sealing(shard mesh.Shard) replica.Sealing {
	found, keep := n.disk.seal.Shard(shard)
	return replica.Sealing{Found: found, Keep: keep, ClockBehind: func() bool { return n.clock.gate.Behind(n.clock.Now(), n.clock.Wall()) }}
}
