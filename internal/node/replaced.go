package node

import (
	"encoding/json"
	"fmt"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/location"
)

// A node may be replaced while its old process still runs. This file is what each of the two can find out about that.

// locate finds out where the node runs, and where its disk was when it was upgraded from release 0.3.
// That release left no record. It ran on these very files if its seal lay beside them, or if they are older than its last start.
func (d *disk) locate(config Config, found *contents) error {
	d.location = location.Of(config.Dir, config.Self.Peer, config.Self.PeerListen)
	record, err := d.Get(keyUpgradedAt)
	if err != nil || json.Unmarshal(record, &d.upgradedAt) == nil {
		return err
	}
	var lastStartMS uint64
	for shard := range found.states {
		lastStartMS = max(lastStartMS, found.states[shard].LastStartMS())
	}
	if d.wasSealed || location.HasFileFrom(config.Dir, time.UnixMilli(int64(lastStartMS))) {
		d.upgradedAt = d.location
	}
	record, _ = json.Marshal(d.upgradedAt)
	return d.save(keyUpgradedAt, record)
}

func (n *Node) hearDisplaced(from *directory.Peer, message []byte) {
	from.HearDisplaced(message, n.clock.Now(), func(shard mesh.Shard, status *replica.Status) {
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
