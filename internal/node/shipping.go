package node

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/backup"
	"quillmesh.dev/quillmesh/internal/node/store"
)

func tapFor(config Config, opened *store.Store) *backup.Tap {
	if config.Backup == nil {
		return nil
	}
	return backup.NewTap(opened, config.Memory.Backup())
}

func (n *Node) startShipping() {
	if n.config.Backup == nil {
		return
	}
	n.shipper = backup.Start(*n.config.Backup, backup.Source{
		Tap: n.disk.tap, Site: n.Site(), Node: n.Name(), Format: n.Format, Hosted: n.hostedParts, Full: n.fullParts(),
		Sites:       []string{n.SiteName(0), n.SiteName(1), n.SiteName(2)},
		Pool:        backup.Pool{Limit: n.config.Cluster.PoolLimit, Period: n.config.Cluster.PoolPeriod},
		Cluster:     func() uint64 { return n.directory.Layout().Table.ClusterID },
		LastRestore: func() (string, bool) { known := n.policy.Complete(); return n.policy.LastRestore(), known },
		CannotRead:  func() { signal(n.patrolNow) }, Alone: n.alone, Standing: n.standing(), Budget: &n.budget.documents.Budget,
	})
}

// alone is 0 if no other site has ever answered this process, since nothing is then known of the one before it.
func (n *Node) alone() time.Duration {
	var last mesh.Instant
	for _, p := range n.directory.Peers() {
		if p.Site != n.site {
			last = max(last, p.HeardAt())
		}
	}
	if last == 0 {
		return 0
	}
	return n.clock.Now().Sub(last)
}

// standing gives a function that waits for no replica. A replica that has ended holds what it last did.
func (n *Node) standing() func(mesh.Shard) backup.Standing {
	var held [mesh.Shards]mesh.Vector
	var freshAt [mesh.Shards]mesh.Instant
	return func(shard mesh.Shard) backup.Standing {
		if h := n.replicas.Current(shard); h != nil {
			freshAt[shard] = max(freshAt[shard], h.FreshAt())
		}
		if status := n.directory.OwnStatus(shard); !status.State.View.IsZero() {
			held[shard] = status.Held
		}
		if freshAt[shard] == 0 {
			return backup.Standing{Staleness: math.MaxInt64, Held: held[shard]}
		}
		return backup.Standing{Staleness: n.clock.Now().Sub(freshAt[shard]), Held: held[shard]}
	}
}

func (n *Node) hostedParts() (parts backup.Parts) {
	for shard := range n.directory.Layout().Mine.Each() {
		parts[shard] = true
	}
	parts[backup.Own] = true
	return parts
}

// fullParts gives a function that waits for no replica. Once the node has ended, its copies are as full as they last were.
func (n *Node) fullParts() func() backup.Parts {
	var last backup.Parts
	return func() (parts backup.Parts) {
		for shard := range n.directory.Layout().Mine.Each() {
			parts[shard] = hasFullCopy(n.replicas.Current(shard)) || n.life.Err() != nil && last[shard]
		}
		parts[backup.Own] = n.policy.Complete() && n.hasRoomToFollow()
		last = parts
		return parts
	}
}

func (c collector) collectShipping(m meter) {
	if c.shipper == nil {
		return
	}
	m.gauge("backup_age_seconds", "How long ago the latest time is to which the store of backups restores the cluster, and this node's shards.", c.shipper.Age().Seconds(), "site", c.Site())
	m.gauge("backup_expiry_failing", "Whether expired backups could not be deleted.", one(c.shipper.ExpiryFailing()))
	m.counter("backup_shipped_bytes_total", "Bytes that the store of backups has taken.", c.shipper.ShippedBytes())
}

// RestoreShipped is RestoreDisk for what a site's nodes have shipped.
func RestoreShipped(ctx context.Context, dir string, from backup.Reader, plan *backup.Plan) error {
	if plan.LeftOut {
		return store.RestoreNothing(dir)
	}
	return store.RestoreBy(ctx, dir, func(to *store.Restoring) error { return from.Restore(ctx, plan, to) }, func(restored kv.Disk) error {
		if err := unclaim(restored); err != nil {
			return err
		}
		return markRestoredIn(dir)(restored)
	})
}

// unclaim takes the node's name off a disk, so that any node of its site may start on it.
func unclaim(restored kv.Disk) error {
	record, err := restored.Get(keyIdentity)
	if record == nil { // Only shards were restored.
		return err
	}
	var identity map[string]string
	if err := json.Unmarshal(record, &identity); err != nil {
		return fmt.Errorf("%w: the node's identity: %v", backup.ErrDamaged, err)
	}
	delete(identity, nodeFlag)
	record, _ = json.Marshal(identity)
	var batch kv.Batch
	batch.Set(keyIdentity, record)
	return restored.Commit(batch)
}
