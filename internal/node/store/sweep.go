package store

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// unusedFile waits for the readers that may still see it.
type unusedFile struct {
	id    fileID
	since era
}

func (s *Store) sweepUntilClosed(ctx context.Context) {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
			s.sweep()
		}
	}
}

// sweep removes the files that nothing refers to and nobody can still be reading.
func (s *Store) sweep() {
	s.sweeping.Lock()
	defer s.sweeping.Unlock()
	found, err := s.findUnused()
	if err != nil {
		slog.Warn("unused files stay until the next start", "error", s.health.judge(err))
	}
	s.unused = append(s.unused, found...)
	for oldest := s.users.oldest(); len(s.unused) > 0 && s.unused[0].since < oldest; s.unused = s.unused[1:] {
		s.fs.Remove(s.files.path(s.unused[0].id)) // else the next Open does
	}
}

// findUnused durably drops the owners whose keys no longer refer to their files.
func (s *Store) findUnused() (found []unusedFile, err error) {
	defer s.health.catch(&err)
	unused := s.files.takeSuspects()
	b := s.db.NewBatch()
	for c := range unused {
		if holds, err := s.holds(c); err != nil {
			return nil, err
		} else if holds {
			delete(unused, c)
		} else {
			b.Delete(c.id.key(), nil)
		}
	}
	if len(unused) == 0 {
		return nil, b.Close()
	}
	// This sync also covers the commits that replaced the values, which may have been visible before theirs.
	if err := s.chain.commit(s.db, b); err != nil {
		return nil, err
	}
	s.files.forget(unused)
	since := s.users.endEra()
	for c := range unused {
		found = append(found, unusedFile{c.id, since})
	}
	return found, nil
}

func (s *Store) holds(c fileOwner) (holds bool, err error) {
	stored, closer, err := s.db.Get(dataKey([]byte(c.key)))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	err = eachPart(stored, func(p part) error {
		holds = holds || p.file.id == c.id
		return nil
	})
	return holds, err
}
