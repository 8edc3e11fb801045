package node

import (
	"encoding/json"
	"fmt"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/location"
)

// A node may be replaced while its old process still runs. This file is what each of the two can find out about that.

// locate finds out where the node runs, and where its disk was when it was upgraded from release 0.3.
// Only the first start can tell that: sealed says that the disk's last process ran in this directory.
func (d *disk) locate(config Config, sealed bool) error {
	d.location = location.Of(config.Dir, config.Self.Peer, config.Self.PeerListen)
	record, err := d.Get(keyUpgradedAt)
	if err != nil || json.Unmarshal(record, &d.upgradedAt) == nil {
		return err
	}
	if sealed {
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
