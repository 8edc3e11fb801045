package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/reconciler"
	"quillmesh.dev/quillmesh/internal/node/store"
)

// givenUp keeps the shards whose history the other sites have given up, in a store of their own beside the node's.
// It may have the last copy of some edits, so only an operator deletes it. Erased documents are taken out of it.
type givenUp struct {
	waiting atomic.Uint64 // the shards that are to be copied next, all in one go

	mu    sync.Mutex
	dir   string
	holds placement.Set
	fresh placement.Set // those of them that have not been erased here since

	// purged has, for each such store, the checksums of the erased names that were last taken out of its shards.
	purged map[string][mesh.Shards]uint32
}

const givenUpPrefix = "given-up-"

var errNotSetAside = errors.New("the shard could not be set aside")

// setAside starts to move a stopped replica's data out of the node's store.
func (n *Node) setAside(shard mesh.Shard) <-chan error {
	done := make(chan error, 1)
	n.givenUp.waiting.Or(uint64(placement.Set(0).With(shard)))
	go func() {
		if n.givenUp.keep(n.disk, n.config.Dir, shard) {
			done <- <-n.disk.erase(shard)
		} else {
			time.Sleep(time.Second) // It is tried again at once.
			done <- errNotSetAside
		}
	}()
	return done
}

// keep copies the shards that are waiting, and reports whether the given one is now safe to erase.
func (g *givenUp) keep(d *disk, parent string, shard mesh.Shard) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if shards := placement.Set(g.waiting.Swap(0)); shards != 0 {
		g.copy(d, parent, shards)
	}
	copied := g.fresh.Has(shard)
	g.fresh = g.fresh.Without(shard)
	return copied
}

func (g *givenUp) copy(d *disk, parent string, shards placement.Set) {
	spans := spansOf(shards)
	if g.dir == "" || g.holds&shards != 0 {
		g.dir, g.holds = filepath.Join(parent, givenUpPrefix+time.Now().UTC().Format("20060102T150405.000")), 0
	}
	if g.holds == 0 {
		spans = append(spans, ownRecords)
	}
	delete(g.purged, g.dir)
	if err := d.CopyTo(g.dir, spans); err != nil {
		slog.Error("cannot set aside shards whose history was given up: trying again", "shards", reconciler.Describe(shards), "error", err)
		return
	}
	g.holds, g.fresh = g.holds|shards, g.fresh|shards
	slog.Error("these shards may hold edits that the other two sites have given up: keeping what may be the only copy",
		"shards", reconciler.Describe(shards), "kept_in", g.dir)
}

// keepErasingGivenUp has this site's erasures reach the stores that were set aside, by this process or an earlier one.
// It opens one only when there is news, so that an operator can examine it.
func (n *Node) keepErasingGivenUp(ctx context.Context) {
	const every, afterFailure = 2 * time.Second, 30 * time.Second
	for pause := every; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		pause = every
		entries, _ := os.ReadDir(n.config.Dir)
		for _, e := range entries {
			if !e.IsDir() || !strings.HasPrefix(e.Name(), givenUpPrefix) {
				continue
			}
			dir := filepath.Join(n.config.Dir, e.Name())
			if err := n.givenUp.purge(ctx, dir, n.erasedSince(ctx, n.givenUp.checksums(dir))); err != nil && ctx.Err() == nil {
				slog.Error("erased text may still be in shards that were set aside: trying again", "kept_in", dir, "error", err)
				pause = afterFailure
			}
		}
	}
}

// erasedSince leaves out the shards that have no news, and those that cannot be asked just now.
func (n *Node) erasedSince(ctx context.Context, known [mesh.Shards]uint32) map[mesh.Shard]erasedNames {
	news := map[mesh.Shard]erasedNames{}
	for shard := range placement.All.Each() {
		if erased, err := n.askErased(ctx, erasedSince{shard, known[shard]}); err == nil && !erased.MayBeGivenUp && erased.Checksum != known[shard] {
			news[shard] = erased
		}
	}
	return news
}

func (g *givenUp) checksums(dir string) [mesh.Shards]uint32 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.purged[dir]
}

func (g *givenUp) purge(ctx context.Context, dir string, news map[mesh.Shard]erasedNames) error {
	if len(news) == 0 {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	aside, err := store.Open(dir)
	if err != nil {
		return err
	}
	checksums := g.purged[dir]
	for shard, erased := range news {
		err, checksums[shard] = errors.Join(err, replica.EraseStopped(aside, shard, erased.Names)), erased.Checksum
	}
	if err := errors.Join(err, aside.CloseScrubbed(ctx)); err != nil {
		return err
	}
	if g.purged == nil {
		g.purged = map[string][mesh.Shards]uint32{}
	}
	g.purged[dir] = checksums
	return nil
}
