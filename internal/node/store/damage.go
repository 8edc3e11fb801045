package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillmesh.dev/quillmesh/internal/kv"
)

// Damage to a large value's file costs that value alone: its reader gets [kv.ErrDamaged], and the store goes on.
// Pebble cannot go on beside damage to its own files. That is [ErrDamaged], and [Salvage] then keeps all that can still be read.

// OnDamagedValue has found called, on the reader's goroutine, whenever a large value cannot be read. It may keep the key.
func (s *Store) OnDamagedValue(found func(key []byte, size int)) { s.foundDamaged.Store(&found) }

func (s *Store) reportDamaged(key []byte, ref fileRef, err error) {
	s.health.Errorf("a large value is damaged, and will be fetched again from another site: %v", err)
	if found := s.foundDamaged.Load(); found != nil {
		(*found)(slices.Clone(key), int(ref.size))
	}
}

// Patrol reads about a page of rows, to find damage before they are needed. It passes over damaged large values,
// which are reported as for any reader. It returns the key to go on from, or nil at the end.
func (s *Store) Patrol(from []byte) (next []byte, err error) {
	era, err := s.users.enter()
	if err != nil {
		return nil, err
	}
	defer s.users.leave(era)
	var value []byte
	read := 0
	err = s.iterate(s.db, from, Everything.To, func(it *pebble.Iterator) (bool, error) {
		stored, err := it.ValueAndErr()
		if err == nil {
			value, err = s.expand(value[:0], it.Key()[1:], stored)
		}
		if errors.Is(err, kv.ErrDamaged) {
			err = nil
		}
		if read += len(it.Key()) + len(value); read >= pageBytes {
			next = keyAfter(it.Key()[1:])
		}
		return next == nil && err == nil, err
	})
	return next, err
}

// Salvage sets the closed store in dir aside, and puts in its place one with each of the parts that can be read whole.
// It returns where the old store is, and the indexes of the parts that were left out. Nothing is deleted.
func Salvage(dir string, parts []Span) (aside string, lost []int, err error) {
	staging := filepath.Join(dir, "restoring-salvage")
	if err := os.RemoveAll(staging); err != nil {
		return "", nil, err
	}
	defer os.RemoveAll(staging)
	if lost, err = salvageInto(staging, dir, parts); err != nil {
		return "", nil, err
	}
	if aside, err = SetAside(dir); err != nil {
		return "", nil, err
	}
	if err := os.Rename(rootIn(staging), rootIn(dir)); err != nil {
		return "", nil, err
	}
	return aside, lost, syncDir(vfs.Default, dir)
}

func salvageInto(staging, dir string, parts []Span) (lost []int, err error) {
	fresh, err := Open(staging)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, fresh.Close()) }()
	old, unreadable := openDamaged(dir)
	if unreadable == nil {
		defer old.db.Close()
	} else if !errors.Is(unreadable, ErrDamaged) {
		return nil, unreadable
	}
	for i, span := range parts {
		whole := false
		if unreadable == nil {
			if whole, err = fresh.takeOver(old, span); err != nil {
				return nil, err
			}
		}
		if !whole {
			lost = append(lost, i)
		}
	}
	return lost, nil
}

// openDamaged changes nothing, so it starts no compaction that would meet the damage. The caller closes only the db.
// It fails if the manifest or the WAL is damaged, since any row may then be out of date.
func openDamaged(dir string) (*Store, error) {
	s := newStore(vfs.Default, dir, "", exit)
	options := s.options()
	options.ReadOnly = true
	var err error
	if s.db, err = pebble.Open(filepath.Join(s.root, "db"), options); err != nil {
		return nil, s.health.judgeOpen(err)
	}
	if err := s.chain.load(s.db); err != nil {
		return nil, errors.Join(s.health.judgeOpen(err), s.db.Close())
	}
	return s, nil
}

// takeOver copies all of a span's rows from a damaged store, or none. Large values are linked, and not read.
func (s *Store) takeOver(old *Store, span Span) (whole bool, err error) {
	var failure error // of this store
	b := s.db.NewBatch()
	unreadable := old.iterate(old.db, span.From, span.To, func(it *pebble.Iterator) (bool, error) {
		stored, err := it.ValueAndErr()
		if err == nil {
			err = eachPart(stored, func(p part) error {
				failure = errors.Join(failure, s.linkFile(b, old, it.Key()[1:], p.file.id))
				return nil
			})
		}
		b.Set(it.Key(), stored, nil)
		if b.Len() >= pageBytes {
			failure = errors.Join(failure, s.chain.commit(s.db, b))
			b = s.db.NewBatch()
		}
		return err == nil && failure == nil, err
	})
	if unreadable != nil {
		slog.Error("a part of the damaged store cannot be read", "from", fmt.Sprintf("%q", span.From), "error", unreadable)
		b.DeleteRange(dataKey(span.From), dataKey(span.To), nil)
		addScrub(b, kv.Op{Key: span.From, Value: span.To})
	}
	return unreadable == nil, errors.Join(failure, syncDir(s.fs, s.files.dir), s.chain.commit(s.db, b))
}

// linkFile gives this store the other's file for a key, if there is one.
func (s *Store) linkFile(b *pebble.Batch, old *Store, key []byte, id fileID) error {
	if id == 0 {
		return nil
	}
	b.Set(id.key(), key, nil)
	err := vfs.LinkOrCopy(s.fs, old.files.path(id), s.files.path(id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // It is a damaged value here too.
	}
	return err
}
