package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/audit"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/reconciler"
	"quillmesh.dev/quillmesh/internal/node/store"
)

// ownRecords spans the keys of all that a node keeps apart from the shards.
var ownRecords = spanOf([]byte("n/"))

func spanOf(prefix []byte) store.Span { return store.Span{From: prefix, To: kv.After(prefix)} }

func spansOf(shards placement.Set) (spans []store.Span) {
	for shard := range shards.Each() {
		spans = append(spans, spanOf(replica.Prefix(shard)))
	}
	return spans
}

// openDisk replaces a damaged store with one that has every shard that can still be read: the other sites have the rest.
// Damage that readMore finds counts too.
func openDisk(config Config, readMore func(kv.Disk) error) (*disk, contents, error) {
	d, found, err := loadDisk(config, readMore)
	// If the first salvage is not enough, one of the node's own records is unsound, and every node has those. The audit log's are given up last.
	shards, records := slices.Clip(shardParts()), spanOf([]byte(audit.RecordsPrefix))
	for _, parts := range [][]store.Part{
		append(shards, store.Part{Span: ownRecords, Spare: records}), append(shards, store.Part{Span: records, Spare: records}), shards,
	} {
		if !errors.Is(err, store.ErrDamaged) && !errors.Is(err, kv.ErrDamaged) {
			break
		}
		if err := salvage(config.Dir, parts, err); err != nil {
			return nil, contents{}, err
		}
		d, found, err = loadDisk(config, readMore)
		found.salvaged = true
	}
	return d, found, err
}

func shardParts() (parts []store.Part) {
	for shard := range placement.All.Each() {
		remains := func(damaged kv.Damageable) kv.Batch { return replica.Remains(damaged, shard) }
		parts = append(parts, store.Part{Span: spanOf(replica.Prefix(shard)), Remains: remains})
	}
	return parts
}

// replaceable is most of a disk: the indexes of the shards' histories, which are made again, and their chunks and the audit log, which any site has.
func replaceable() []store.Replaceable {
	spans := []store.Replaceable{{Span: spanOf([]byte(audit.Prefix))}}
	for shard := range placement.All.Each() {
		docs := replica.Documents(nil, shard)
		spans = append(spans, store.Replaceable{Span: spanOf(docs.Index)}, store.Replaceable{
			Span: spanOf(docs.Data),
			Needed: func(others kv.Disk, visit func([]byte, int)) error {
				return replica.EachNeededChunk(others, shard, visit)
			},
		})
	}
	return spans
}

// salvage takes parts that begin with the shards, in order.
func salvage(dir string, parts []store.Part, damage error) error {
	aside, lost, err := store.Salvage(dir, parts, replaceable()...)
	if err != nil {
		return fmt.Errorf("%v; and what can still be read could not be copied: %w", damage, err)
	}
	var blank placement.Set
	for _, part := range lost {
		if part < mesh.Shards {
			blank = blank.With(mesh.Shard(part))
		}
	}
	slog.Error("the data on disk is damaged: keeping what can be read, and fetching the rest again from the other sites",
		"error", damage, "damaged_shards", reconciler.Describe(blank), "kept_in", aside)
	return nil
}

// noteDamagedValue tells the replica whose row it is.
func (n *Node) noteDamagedValue(key []byte, size int) {
	if shard, ok := replica.ShardOfKey(key); ok {
		if h := n.replicas.Running(shard); h != nil {
			h.Do(func(r *replica.Replica) { r.FoundDamaged(key, size) })
		}
	}
}

// The patrol reads about 4 MB a second.
const (
	patrolStep   = 250 * time.Millisecond
	patrolBegins = 2 * time.Minute // A start has enough to do.
	patrolRests  = 24 * time.Hour
)

// keepPatrolling reads the whole disk again and again, so that damage is mended while the other sites still have good copies.
func (n *Node) keepPatrolling(ctx context.Context) {
	var from []byte
	for pause := patrolBegins; ; {
		select {
		case <-time.After(pause):
		case <-n.patrolNow:
			n.patrolAtOnce(ctx)
			continue
		case <-ctx.Done():
			return
		}
		pause = patrolStep
		if !n.hearsAllMembers() {
			continue // Some damage restarts the node, which would stop writes while another site is away.
		}
		if from = n.patrol(from); from == nil {
			pause = patrolRests
		}
	}
}

// patrolOnceReady tells the replicas of the chunks that a salvage could not read.
func (n *Node) patrolOnceReady(ctx context.Context) {
	for ticks := time.Tick(patrolStep); !n.CaughtUp(); {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
	signal(n.patrolNow)
}

func (n *Node) patrolAtOnce(ctx context.Context) {
	for from := n.patrol(nil); from != nil && ctx.Err() == nil; {
		from = n.patrol(from)
	}
}

// patrol reads one page, and returns the key to go on from. That is nil at the end, and after an error.
func (n *Node) patrol(from []byte) []byte {
	next, err := n.disk.Patrol(from)
	if err != nil {
		slog.Error("cannot read all of this node's disk", "error", err)
	}
	return next
}

// hearsAllMembers reports whether every shard here works with both other sites.
func (n *Node) hearsAllMembers() bool {
	for shard := range n.directory.Layout().Mine.Each() {
		if status := n.directory.OwnStatus(shard); status.Members != mesh.Everyone || status.Hears.With(n.site) != mesh.Everyone {
			return false
		}
	}
	return true
}
