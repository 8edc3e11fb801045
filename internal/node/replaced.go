package node

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"path/filepath"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
)

// A node may be replaced while its old process still runs. This file is what each of the two can find out about that.

var keyLocation = []byte("n/location")

// noteLocation marks the shards of a disk that last ran somewhere else. No replica may be open yet.
func (d *disk) noteLocation(config Config) error {
	dir, err := filepath.Abs(config.Dir)
	if err != nil {
		return err
	}
	here := fmt.Appendf(nil, "%s %s", cmp.Or(config.Self.Peer, config.Self.PeerListen), dir)
	last, err := d.Get(keyLocation)
	if err != nil || bytes.Equal(last, here) {
		return err
	}
	var batch kv.Batch
	if batch.Set(keyLocation, here); last == nil {
		return d.Commit(batch)
	}
	slog.Warn("this disk was last used somewhere else: make sure that no node runs there any more", "address_and_directory", string(last))
	return markShards(d.Store, batch, (*view.HardState).MarkRelocated)
}

func (n *Node) hearDisplaced(from *directory.Peer, message []byte) {
	from.HearDisplaced(message, func(shard mesh.Shard, status *replica.Status) {
		if h := n.replicas.Current(shard); h != nil && from.Site != n.site {
			h.Do(func(r *replica.Replica) { r.Displaced(from.Site, status) })
		}
	})
}

func (n *Node) describeDisplaced() []string {
	at := n.directory.DisplacedAt()
	if at == "" {
		return nil
	}
	return []string{fmt.Sprintf("%s listens to a later process that runs as %s: end this one, and keep its disk.", at, n.config.Self)}
}
