package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A deleted value stays in Pebble's tables until a compaction happens to reach it, and in an old WAL until that is written over.
// A batch that asks for a scrub leaves a request beside its data, so that no crash can lose it. Each is removed once it has been carried out.

// scrubEvery lets the requests of many erasures share one flush and one compaction.
const scrubEvery = 3 * time.Second

func addScrub(b *pebble.Batch, op kv.Op) {
	var request wire.Writer
	request.Bytes(dataKey(op.Key))
	request.Bytes(dataKey(op.Value))
	b.Set(binary.BigEndian.AppendUint64([]byte{scrubSpace}, rand.Uint64()), request, nil)
}

func (s *Store) scrubUntilClosed(ctx context.Context) {
	for ticks := time.Tick(scrubEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if err := s.scrub(ctx); err != nil && ctx.Err() == nil {
			slog.Error("erased text may still be in this node's files: trying again", "error", s.health.judge(err))
		}
	}
}

// CloseScrubbed is Close, but first takes out of the files whatever has been scrubbed. The store must have no other user.
func (s *Store) CloseScrubbed(ctx context.Context) error {
	s.stop()
	s.workers.Wait()
	err := s.scrub(ctx)
	s.sweep()
	return errors.Join(err, s.Close())
}

// Scrubbing is how long a scrub has been under way or failing, or 0.
func (s *Store) Scrubbing() time.Duration {
	if since := s.scrubbingSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// scrub carries out the requests that have been committed. The files of large values are left to sweep.
func (s *Store) scrub(ctx context.Context) (err error) {
	defer s.health.catch(&err)
	if !s.scrubWanted.Swap(false) {
		return nil
	}
	s.scrubbingSince.CompareAndSwap(nil, new(time.Now()))
	defer func() {
		if err != nil {
			s.scrubWanted.Store(true)
		} else {
			s.scrubbingSince.Store(nil)
		}
	}()
	done := s.db.NewBatch()
	ranges, err := s.scrubRequests(done)
	if err != nil || len(ranges) == 0 {
		return err
	}
	if err := s.health.writable(); err != nil {
		return err
	}
	if err := s.users.await(ctx); err != nil { // A compaction keeps whatever a View can still see.
		return err
	}
	if err := s.overlap(ranges); err != nil {
		return err
	}
	if err := s.emptyOldLogs(ctx); err != nil {
		return err
	}
	for _, r := range ranges {
		if err := s.db.Compact(ctx, []byte(r.from), []byte(r.to), false); err != nil {
			return err
		}
	}
	return s.chain.commit(s.db, done)
}

// overlap writes something that spans each range and changes nothing: the deletion of its range keys, which the store
// never sets. Pebble rewrites a table of the last level only to merge another into it, and a compaction that ran while
// a View was open may have left a value there together with its deletion.
func (s *Store) overlap(ranges []keyRange) error {
	b := s.db.NewBatch()
	for _, r := range ranges {
		if err := b.RangeKeyDelete([]byte(r.from), []byte(r.to), nil); err != nil {
			return err
		}
	}
	return s.chain.commit(s.db, b)
}

// scrubRequests gives ranges that cover the requests, and adds the removal of each request to done.
func (s *Store) scrubRequests(done *pebble.Batch) ([]keyRange, error) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{scrubSpace}, UpperBound: []byte{scrubSpace + 1}})
	if err != nil {
		return nil, err
	}
	var ranges []keyRange
	for it.First(); it.Valid(); it.Next() {
		r := wire.NewReader(it.Value())
		ranges = append(ranges, keyRange{r.Text(), r.Text()})
		done.Delete(it.Key(), nil)
	}
	if err := it.Close(); err != nil {
		return nil, err
	}
	return joinRanges(ranges, s.bytesIn)
}

// emptyOldLogs has all that is in the WAL flushed, and empties the files that Pebble keeps in order to write over them.
func (s *Store) emptyOldLogs(ctx context.Context) error {
	dir := filepath.Join(s.root, "db")
	if err := s.logs.markOld(dir); err != nil {
		return err
	}
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-ctx.Done():
		return ctx.Err()
	}
	return errors.Join(s.logs.emptyOld(), syncDir(s.fs, dir))
}

// logFS is the file system as Pebble sees it. It keeps a WAL that holds scrubbed values from being used again,
// which would leave those values beyond the end of the new log.
type logFS struct {
	vfs.FS

	mu  sync.Mutex
	old map[string]bool // by path
}

func (fs *logFS) markOld(dir string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	names, err := fs.List(dir)
	fs.old = map[string]bool{}
	for _, name := range names {
		if filepath.Ext(name) == ".log" {
			fs.old[filepath.Join(dir, name)] = true
		}
	}
	return err
}

// emptyOld leaves a file under each name, since Pebble will rename it.
func (fs *logFS) emptyOld() error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for path := range fs.old {
		if err := fs.empty(path); err != nil {
			return err
		}
	}
	return nil
}

func (fs *logFS) empty(path string) error {
	f, err := fs.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	delete(fs.old, path)
	return f.Close()
}

func (fs *logFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.old[old] {
		if err := fs.empty(old); err != nil {
			return nil, err
		}
	}
	return fs.FS.ReuseForWrite(old, name, category)
}

func (fs *logFS) Remove(path string) error {
	fs.mu.Lock()
	delete(fs.old, path)
	fs.mu.Unlock()
	return fs.FS.Remove(path)
}

const (
	scrubWithin = 5 * time.Minute // by the contract
	// backupGrace is how long a backup may go on once a scrub has begun.
	backupGrace = scrubWithin - 90*time.Second
)

var errHoldsUpScrub = errors.New("the copy has kept erased text on this node's disk for as long as it may: take it again")

// BackupView is a View that may be read for a long time. A scrub waits for it, so its scans fail once it has kept erased text for too long.
func (s *Store) BackupView() kv.View {
	if s.Scrubbing() > scrubWithin {
		return s.View() // The scrub is failing by itself, and such a disk wants a backup most of all.
	}
	return &yieldingView{s.View(), s, s.scrubbingSince.Load()}
}

type yieldingView struct {
	kv.View
	store *Store
	since *time.Time // the start of the first scrub that it has met
}

func (v *yieldingView) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	v.since = cmp.Or(v.since, v.store.scrubbingSince.Load())
	if v.since != nil && time.Since(*v.since) > backupGrace {
		return errHoldsUpScrub
	}
	return v.View.Scan(from, to, visit)
}
