package node

import (
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/reconciler"
)

// givenUp keeps the shards whose history the other sites have given up, in a store of their own beside the node's.
// It may have the last copy of some edits, so only an operator deletes it.
type givenUp struct {
	waiting atomic.Uint64 // the shards that are to be copied next, all in one go

	mu    sync.Mutex
	dir   string
	holds placement.Set
	fresh placement.Set // those of them that have not been erased here since
}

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
		g.dir, g.holds = filepath.Join(parent, "given-up-"+time.Now().UTC().Format("20060102T150405.000")), 0
	}
	if g.holds == 0 {
		spans = append(spans, ownRecords)
	}
	if err := d.CopyTo(g.dir, spans); err != nil {
		slog.Error("cannot set aside shards whose history was given up: trying again", "shards", reconciler.Describe(shards), "error", err)
		return
	}
	g.holds, g.fresh = g.holds|shards, g.fresh|shards
	slog.Error("these shards hold edits that the other two sites have given up: keeping what may be the only copy, and fetching the shards again",
		"shards", reconciler.Describe(shards), "kept_in", g.dir)
}
