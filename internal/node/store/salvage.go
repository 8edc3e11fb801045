package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Replaceable is a span within one of Salvage's parts, whose rows that part can get again.
type Replaceable struct {
	Span
	// Needed visits the keys in the span that the part's other rows refer to, each with its value's size. If it is nil, they refer to none.
	Needed func(others kv.Disk, visit func(key []byte, size int)) error
}

// Part is a span that Salvage keeps whole, or not at all.
type Part struct {
	Span
	// Remains, unless it is nil, returns the rows to put in the place of a part that is left out.
	Remains func(damaged kv.Damageable) kv.Batch
	// Spare is a span within the part whose rows are each worth having alone, and are never changed or deleted.
	// Whatever else is left out, those that can be read are kept.
	Spare Span
}

// Salvage sets the closed store in dir aside, and puts in its place one with each of the parts that can be read whole.
// It returns where the old store is, and the indexes of the parts that were left out. Nothing is deleted.
//
// Damage in a replaceable span does not cost its part. Only the rows that are needed are then kept of that span,
// and each of those that cannot be read becomes a damaged large value. The spans must be in order.
func Salvage(dir string, parts []Part, replaceable ...Replaceable) (aside string, lost []int, err error) {
	return salvageOn(vfs.Default, dir, parts, replaceable)
}

func stagingIn(dir string) string { return filepath.Join(dir, "restoring-salvage") }

// salvagedIn is where a new store waits, once it is whole, for the old one to make way.
func salvagedIn(dir string) string { return filepath.Join(stagingIn(dir), "whole") }

func salvageOn(disk vfs.FS, dir string, parts []Part, replaceable []Replaceable) (aside string, lost []int, err error) {
	staging := stagingIn(dir)
	if err := disk.RemoveAll(staging); err != nil {
		return "", nil, err
	}
	if lost, err = salvageInto(disk, dir, parts, replaceable); err != nil {
		return "", nil, errors.Join(err, disk.RemoveAll(staging))
	}
	if err := errors.Join(disk.Rename(rootIn(staging), salvagedIn(dir)), syncDir(disk, staging)); err != nil {
		return "", nil, err
	}
	if aside, err = setAside(disk, dir); err != nil {
		return "", nil, err
	}
	return aside, lost, finishSalvage(disk, dir)
}

// finishSalvage puts a salvaged store in its place, if that is empty. Open calls it too, since a crash may have come first.
func finishSalvage(disk vfs.FS, dir string) error {
	if _, err := disk.Stat(rootIn(dir)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := disk.Rename(salvagedIn(dir), rootIn(dir)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := syncDir(disk, dir); err != nil {
		return err
	}
	return disk.RemoveAll(stagingIn(dir))
}

func salvageInto(disk vfs.FS, dir string, parts []Part, replaceable []Replaceable) (lost []int, err error) {
	fresh, err := openFormat(disk, stagingIn(dir), baseFormat, exit)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, fresh.Close()) }()
	old, unreadable := openDamaged(disk, dir)
	if unreadable == nil {
		defer old.db.Close()
	} else if !errors.Is(unreadable, ErrDamaged) {
		return nil, unreadable
	} else {
		old = newStore(disk, dir, "", exit) // for its files alone
	}
	if err := fresh.takeFormatOf(old); err != nil {
		return nil, err
	}
	c := &carrier{from: old, to: fresh, batch: fresh.db.NewBatch()}
	for i, part := range parts {
		if unreadable == nil && c.carryPart(part, replaceable) {
			continue
		}
		lost = append(lost, i)
		if unreadable != nil {
			c.carrySpare(part.Spare)
		} else if part.Remains != nil {
			c.commit()
			c.failure = errors.Join(c.failure, fresh.Commit(part.Remains(old)))
		}
	}
	c.commit()
	return lost, c.failure
}

// openDamaged changes nothing, so it starts no compaction that would meet the damage. The caller closes only the db.
// It fails if the manifest or the WAL is damaged, since any row may then be out of date.
func openDamaged(disk vfs.FS, dir string) (*Store, error) {
	s := newStore(disk, dir, "", exit)
	options := s.options()
	options.ReadOnly = true
	err := s.checkWAL()
	if err != nil {
		return nil, err
	}
	if s.db, err = pebble.Open(filepath.Join(s.root, "db"), options); err != nil {
		return nil, s.health.judgeOpen(err)
	}
	if err := s.chain.load(s.db); err != nil {
		return nil, errors.Join(s.health.judgeOpen(err), s.db.Close())
	}
	return s, nil
}

// CopyTo adds some spans, each as of one instant, to the store in dir. It makes that if need be.
func (s *Store) CopyTo(dir string, spans []Span) error {
	era, err := s.users.enter()
	if err != nil {
		return err
	}
	defer s.users.leave(era)
	other, err := Open(dir)
	if err != nil {
		return err
	}
	if err := other.takeFormatOf(s); err != nil {
		return errors.Join(err, other.Close())
	}
	c := &carrier{from: s, to: other, batch: other.db.NewBatch()}
	for _, span := range spans {
		err = errors.Join(err, c.carrySpan(span))
	}
	c.commit()
	return errors.Join(err, c.failure, other.Close())
}

// carrier copies rows from one store, which may be damaged, to another. Large values are linked, and not read.
type carrier struct {
	from, to *Store
	batch    *pebble.Batch
	failure  error // of the new store
}

// carryPart copies all of a part that cannot be replaced, or nothing but its spare rows.
func (c *carrier) carryPart(part Part, replaceable []Replaceable) (kept bool) {
	var damaged []Replaceable
	var err error
	next := part.From
	for _, r := range replaceable {
		if bytes.Compare(r.From, part.From) < 0 || bytes.Compare(r.To, part.To) > 0 {
			continue
		}
		err, next = errors.Join(err, c.carrySpan(Span{next, r.From})), r.To
		if c.carrySpan(r.Span) != nil {
			c.drop(r.Span)
			damaged = append(damaged, r)
		}
	}
	err = errors.Join(err, c.carrySpan(Span{next, part.To}))
	for _, r := range damaged {
		if err == nil && r.Needed != nil {
			c.commit()
			err = r.Needed(c.to, c.carryOrMark)
		}
	}
	if err != nil {
		slog.Error("a part of the damaged store cannot be read", "from", fmt.Sprintf("%q", part.From), "error", err)
		c.drop(part.Span)
	}
	if err != nil || len(damaged) > 0 {
		c.carrySpare(part.Spare)
	}
	return err == nil
}

// carrySpan stops at the first row that it cannot read.
func (c *carrier) carrySpan(span Span) (unreadable error) {
	return c.from.iterate(c.from.db, span.From, span.To, func(it *pebble.Iterator) (bool, error) {
		stored, err := it.ValueAndErr()
		if err == nil {
			err = c.put(it.Key()[1:], stored)
		}
		return err == nil && c.failure == nil, err
	})
}

func (c *carrier) carrySpare(span Span) {
	c.from.eachSpareRow(span, func(key, stored []byte) {
		if c.failure == nil && eachPart(stored, func(part) error { return nil }) == nil {
			c.put(key, stored)
		}
	})
}

// carryOrMark has a row that it cannot read refer to a file that is not there. To be absent would not tell anybody to fetch it.
func (c *carrier) carryOrMark(key []byte, size int) {
	stored, closer, err := c.from.db.Get(dataKey(key))
	if err == nil {
		err = c.put(key, stored)
		closer.Close()
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		var mark wire.Writer
		part{file: fileRef{id: newFileID(), size: uint64(size)}}.write(&mark)
		c.put(key, mark)
	}
}

func (c *carrier) put(key, stored []byte) (malformed error) {
	malformed = eachPart(stored, func(p part) error {
		if p.file.id != 0 {
			c.link(key, p.file.id)
		}
		return nil
	})
	c.batch.Set(dataKey(key), stored, nil)
	if c.batch.Len() >= pageBytes {
		c.commit()
	}
	return malformed
}

// link passes over a file that is missing, which makes a damaged value in the new store too.
func (c *carrier) link(key []byte, id fileID) {
	c.batch.Set(id.key(), key, nil)
	err := vfs.LinkOrCopy(c.to.fs, c.from.files.path(id), c.to.files.path(id))
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
		c.failure = errors.Join(c.failure, err)
	}
}

func (c *carrier) drop(span Span) {
	c.batch.DeleteRange(dataKey(span.From), dataKey(span.To), nil)
	addScrub(c.batch, kv.Op{Key: span.From, Value: span.To})
}

func (c *carrier) commit() {
	c.failure = errors.Join(c.failure, syncDir(c.to.fs, c.to.files.dir), c.to.chain.commit(c.to.db, c.batch))
	c.batch = c.to.db.NewBatch()
}
