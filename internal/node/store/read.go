package store

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"quillmesh.dev/quillmesh/internal/kv"
)

// Get returns nil if the key is absent. The caller may keep the value.
func (s *Store) Get(key []byte) ([]byte, error) {
	era, err := s.users.enter()
	if err != nil {
		return nil, err
	}
	defer s.users.leave(era)
	return s.get(s.db, key)
}

// Scan visits the keys in [from, to) in order, until visit returns false.
// Key and value are valid only during the visit.
func (s *Store) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	era, err := s.users.enter()
	if err != nil {
		return err
	}
	defer s.users.leave(era)
	return s.scan(s.db, from, to, visit)
}

// ScanOnce is Scan for rows that will not be read again. It leaves none in the cache, which it empties, so it is for a start.
func (s *Store) ScanOnce(from, to []byte, visit func(key, value []byte) bool) error {
	era, err := s.users.enter()
	if err != nil {
		return err
	}
	defer s.users.leave(era)
	defer s.cache.Reserve(int(s.cache.MaxSize()))()
	return s.scan(s.db, from, to, visit)
}

// Keys is Scan without the values, which may be large.
func (s *Store) Keys(from, to []byte, visit func(key []byte) bool) error {
	era, err := s.users.enter()
	if err != nil {
		return err
	}
	defer s.users.leave(era)
	return s.keys(s.db, from, to, visit)
}

// Last returns the value of the last key in [from, to), or nil if there is none.
func (s *Store) Last(from, to []byte) (value []byte, err error) {
	era, err := s.users.enter()
	if err != nil {
		return nil, err
	}
	defer s.users.leave(era)
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: dataKey(from), UpperBound: dataKey(to)})
	if err != nil {
		return nil, s.health.judge(err)
	}
	if it.Last() {
		var stored []byte
		if stored, err = it.ValueAndErr(); err == nil {
			value, err = s.expand([]byte{}, it.Key()[1:], stored)
		}
	}
	return value, s.health.judge(errors.Join(err, it.Close()))
}

func (s *Store) keys(r pebble.Reader, from, to []byte, visit func(key []byte) bool) error {
	return s.iterate(r, from, to, func(it *pebble.Iterator) (bool, error) { return visit(it.Key()[1:]), nil })
}

func (s *Store) get(r pebble.Reader, key []byte) ([]byte, error) {
	stored, closer, err := r.Get(dataKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, s.health.judge(err)
	}
	defer closer.Close()
	value, err := s.expand(make([]byte, 0, len(stored)), key, stored)
	if err != nil {
		return nil, s.health.judge(err)
	}
	return value, nil
}

func (s *Store) scan(r pebble.Reader, from, to []byte, visit func(key, value []byte) bool) error {
	var value []byte
	return s.iterate(r, from, to, func(it *pebble.Iterator) (bool, error) {
		stored, err := it.ValueAndErr()
		if err == nil {
			value, err = s.expand(value[:0], it.Key()[1:], stored)
		}
		return err == nil && visit(it.Key()[1:], value), err
	})
}

func (s *Store) iterate(r pebble.Reader, from, to []byte, step func(*pebble.Iterator) (more bool, err error)) error {
	if string(from) >= string(to) {
		return nil
	}
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: dataKey(from), UpperBound: dataKey(to)})
	if err != nil {
		return s.health.judge(err)
	}
	for more := it.First(); more; more = more && it.Next() {
		more, err = step(it)
	}
	return s.health.judge(errors.Join(err, it.Close()))
}

// View keeps the present state readable, large values included, until it is closed.
func (s *Store) View() kv.View {
	era, err := s.users.enter()
	if err != nil {
		return closedView{}
	}
	return &view{store: s, snapshot: s.db.NewSnapshot(), era: era}
}

type view struct {
	store    *Store
	snapshot *pebble.Snapshot
	era      era
	closing  sync.Once
}

func (v *view) Get(key []byte) ([]byte, error) { return v.store.get(v.snapshot, key) }

func (v *view) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return v.store.scan(v.snapshot, from, to, visit)
}

func (v *view) Keys(from, to []byte, visit func(key []byte) bool) error {
	return v.store.keys(v.snapshot, from, to, visit)
}

func (v *view) Close() {
	v.closing.Do(func() {
		v.snapshot.Close()
		v.store.users.leave(v.era)
	})
}

type closedView struct{}

func (closedView) Get([]byte) ([]byte, error)                       { return nil, ErrClosed }
func (closedView) Scan(_, _ []byte, _ func(_, _ []byte) bool) error { return ErrClosed }
func (closedView) Keys(_, _ []byte, _ func([]byte) bool) error      { return ErrClosed }
func (closedView) Close()                                           {}
