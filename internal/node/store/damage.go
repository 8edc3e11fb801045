package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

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
