package index

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Folder is the index's, in a node's data directory.
const Folder = "search"

func (x *Index) options() *pebble.Options {
	o := &pebble.Options{
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		// Pebble takes its memtables out of the cache.
		CacheSize:                   int64(4<<20 + x.memory),
		MemTableSize:                uint64(1<<20 + min(x.memory/4, 31<<20)),
		MemTableStopWritesThreshold: 2,
		L0CompactionThreshold:       8, // Every table of level 0 overlaps every term.
		L0StopWritesThreshold:       32,
		MaxOpenFiles:                128, // Clients need the descriptors.
		DisableTableStats:           true,
		Logger:                      quietLog{x},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = x.judge(err) },
			DataCorruption:  func(pebble.DataCorruptionInfo) { x.damaged.Store(true) },
		},
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return o
}

type quietLog struct{ index *Index }

func (quietLog) Infof(string, ...any)  {}
func (quietLog) Errorf(string, ...any) {}

// Fatalf must not return. Pebble calls it when it cannot write its manifest, and the node's own store ends the process for that too.
func (l quietLog) Fatalf(format string, args ...any) {
	slog.Error("the disk has failed under the index of words", "error", fmt.Sprintf(format, args...), "removing", os.RemoveAll(l.index.dir))
	os.Exit(1)
}

func (x *Index) open() error {
	x.inUse.Lock()
	defer x.inUse.Unlock()
	return x.openLocked()
}

func (x *Index) openLocked() error {
	if err := os.MkdirAll(x.dir, 0o700); err != nil {
		return err
	}
	db, err := pebble.Open(x.dir, x.options())
	if err == nil {
		x.db = db
	}
	return err
}

func (x *Index) closeLocked() (err error) {
	if x.db != nil {
		err, x.db = x.db.Close(), nil
	}
	return err
}

// Close keeps what has been written, unless ctx ends first.
func (x *Index) Close(ctx context.Context) error {
	err := x.Flush(ctx)
	x.inUse.Lock()
	defer x.inUse.Unlock()
	return errors.Join(err, x.closeLocked())
}

// Discard leaves an empty index with no files.
func (x *Index) Discard() error {
	x.inUse.Lock()
	defer x.inUse.Unlock()
	x.losses.Add(1)
	_ = x.closeLocked() // Whatever it could not write is not wanted.
	err := os.RemoveAll(x.dir)
	x.damaged.Store(err != nil)
	return err
}

// Flush makes what has been written outlast a crash.
func (x *Index) Flush(ctx context.Context) error {
	if x.db == nil || x.Err() != nil {
		return x.Err()
	}
	flushed, err := x.db.AsyncFlush()
	if err != nil {
		return err
	}
	for x.Err() == nil { // On a full disk Pebble tries for ever.
		select {
		case <-flushed:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
	}
	return x.Err()
}

// Scrub rewrites the shards from which anything has been removed.
func (x *Index) Scrub(ctx context.Context) error {
	var shards []mesh.Shard
	for shard := range mesh.Shard(mesh.Shards) {
		if mark, err := x.get(keyOf(shard, unclean, "")); err != nil {
			return err
		} else if mark != nil {
			shards = append(shards, shard)
		}
	}
	if len(shards) == 0 {
		return nil
	}
	// A deletion names its term too. The first pass may only move it to the last level, and the second merges something into that.
	if err := errors.Join(x.compact(ctx, shards), x.compact(ctx, shards)); ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		return x.judge(err)
	}
	if err := x.renewManifest(); err != nil {
		return err
	}
	return x.write(func(b *pebble.Batch) {
		for _, shard := range shards {
			b.Delete(keyOf(shard, unclean, ""), nil)
		}
	})
}

// nearShards apart or less, two are compacted together. A large table has about so many, and would else be rewritten for each.
const nearShards = 8

// compact first writes something that spans each shard and changes nothing, since Pebble rewrites a table only to merge another into it.
func (x *Index) compact(ctx context.Context, shards []mesh.Shard) error {
	err := x.write(func(b *pebble.Batch) {
		for _, shard := range shards {
			b.RangeKeyDelete([]byte{byte(shard)}, []byte{byte(shard) + 1}, nil)
		}
	})
	if err == nil {
		err = x.Flush(ctx)
	}
	for len(shards) > 0 && err == nil {
		n := 1
		for n < len(shards) && shards[n]-shards[n-1] <= nearShards {
			n++
		}
		err, shards = x.db.Compact(ctx, []byte{byte(shards[0])}, []byte{byte(shards[n-1]) + 1}, false), shards[n:]
	}
	return err
}

// renewManifest is needed because a manifest has the first and the last key of every table that it has ever listed. Opening begins a new one.
func (x *Index) renewManifest() (err error) {
	x.inUse.Lock()
	defer x.inUse.Unlock()
	defer func() { _ = x.judge(err) }() // before a reader can find it closed
	if err := x.closeLocked(); err != nil {
		return err
	}
	old, _ := filepath.Glob(filepath.Join(x.dir, "MANIFEST-*")) // The pattern is well formed.
	if err := x.openLocked(); err != nil {
		return err
	}
	for _, path := range old {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	return nil
}
