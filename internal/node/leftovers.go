package node

import (
	"context"
	"hash/crc32"
	"log/slog"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/store"
)

// erasedSince asks for the names that a shard has erased, unless their checksum is known already.
type erasedSince struct {
	Shard mesh.Shard
	Known uint32
}

type erasedNames struct {
	Checksum     uint32 // never 0
	Names        []string
	MayBeGivenUp bool // the replica has been in no view since it started, so a restore may have undone these
}

func (n *Node) askErased(ctx context.Context, q erasedSince) (erasedNames, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return methodErased.OnShard(AtThisSite(ctx), n.Runtime, q.Shard, q)
}

// purgeOldCopy starts to take out of this node's copy of a shard what the shard's present host has erased. No replica may run on it meanwhile.
func (n *Node) purgeOldCopy(shard mesh.Shard) <-chan error {
	done := make(chan error, 1)
	go func() {
		erased, err := n.askErased(n.life, erasedSince{Shard: shard})
		if err == nil {
			err = replica.EraseStopped(n.disk, shard, erased.Names)
		}
		done <- err
	}()
	return done
}

func (n *Node) erasedHere(_ context.Context, q erasedSince) (erasedNames, error) {
	if _, err := n.Host(q.Shard); err != nil {
		return erasedNames{}, err
	}
	names, err := replica.Documents(n.disk, q.Shard).Tombstones.Names(n.disk)
	checksum := max(crc32.ChecksumIEEE([]byte(strings.Join(names, " "))), 1)
	if checksum == q.Known {
		names = nil
	}
	return erasedNames{checksum, names, n.directory.OwnStatus(q.Shard).State.Installed.IsZero()}, err
}

// leftoversWait is within the five minutes for which erased text may stay.
const leftoversWait = 4 * time.Minute

// emptyLeftovers deletes the copies of stores that lie beside this node's own, if any document has been erased: nobody can tell what they hold.
// It waits for both other sites to have full copies while there is time, and then for one. With none, they may be all that is left.
func (n *Node) emptyLeftovers(ctx context.Context) {
	began := time.Now()
	heldElsewhere := func(shard mesh.Shard) bool {
		return n.othersSupersedeLeftovers(shard) || time.Since(began) > leftoversWait && n.anotherSiteIsFull(shard)
	}
	defer n.overdueLeftovers.set(nil)
	for ticks := time.Tick(2 * time.Second); len(store.Leftovers(n.config.Dir)) > 0; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		shards := n.Status(ctx).Shards
		if leftoversMustGo(shards, heldElsewhere) {
			slog.Warn("deleting the stores that were set aside, because they may hold an erased document")
			if err := store.RemoveLeftovers(n.config.Dir); err != nil {
				slog.Error("erased text may still be in this node's files: trying again", "error", err)
			}
		}
		n.overdueLeftovers.set(overdueAmong(store.Leftovers(n.config.Dir), began, shards))
	}
}

// leftoversMustGo does not wait for this site's own refill, which can take longer than erased text may stay.
func leftoversMustGo(shards []ShardStatus, heldByOtherSites func(mesh.Shard) bool) bool {
	mayBeLastCopy := func(s ShardStatus) bool {
		return (!s.Backfilled || s.MovingTo != "") && !heldByOtherSites(mesh.Shard(s.Shard))
	}
	return slices.ContainsFunc(shards, func(s ShardStatus) bool { return s.Erasures }) && !slices.ContainsFunc(shards, mayBeLastCopy)
}

// othersSupersedeLeftovers reports whether both other sites are full copies, in views in which no earlier store of this node can have voted.
func (n *Node) othersSupersedeLeftovers(shard mesh.Shard) bool {
	own := n.directory.OwnStatus(shard).Incarnation
	holders := n.directory.Layout().FullCopies(shard, n.clock.Now(), func(theirs *replica.Status) bool {
		return theirs.Active && (!theirs.Members.Has(n.site) || theirs.State.Registrations[n.site].Incarnation == own)
	})
	return holders.With(n.site) == mesh.Everyone
}

func (n *Node) anotherSiteIsFull(shard mesh.Shard) bool {
	return n.directory.Layout().FullCopies(shard, n.clock.Now(), func(*replica.Status) bool { return true }).Without(n.site) != 0
}
