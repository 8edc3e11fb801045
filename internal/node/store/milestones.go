package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// milestonesKept is more than the WAL files that can await a flush.
const milestonesKept = 128

// milestones show that a WAL file is missing. Pebble replays those that it finds, which leaves later
// commits without earlier ones: no old copy of the disk looks like that, and a replica cannot always tell.
//
// So the first commit after each new file carries the next number. A number is given out only
// when the one before is durable, and so no crash leaves a gap.
type milestones struct {
	due     atomic.Bool
	placing atomic.Bool // guards last
	last    uint64
}

func (m *milestones) load(db *pebble.DB) error {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{milestoneSpace}, UpperBound: []byte{milestoneSpace + 1}})
	if err != nil {
		return err
	}
	var found []uint64
	for it.First(); it.Valid(); it.Next() {
		n, _ := binary.Uvarint(it.Value())
		found = append(found, n)
	}
	if err := it.Close(); err != nil || found == nil {
		return err
	}
	m.last = slices.Max(found)
	if count := min(m.last, milestonesKept); uint64(len(found)) != count || slices.Min(found) != m.last-count+1 {
		return fmt.Errorf("%w: %w", ErrDamaged, errHole)
	}
	return nil
}

var errHole = errors.New("later commits are there without earlier ones, so a write-ahead log file was lost")

// commit adds a milestone to the batch if one is due, and commits it.
func (m *milestones) commit(b *pebble.Batch) error {
	if !m.due.Load() || !m.placing.CompareAndSwap(false, true) {
		return b.Commit(pebble.Sync)
	}
	defer m.placing.Store(false)
	m.due.Store(false)
	next := m.last + 1
	b.Set([]byte{milestoneSpace, byte(next % milestonesKept)}, binary.AppendUvarint(nil, next), nil)
	err := b.Commit(pebble.Sync)
	if err == nil {
		m.last = next
	}
	return err
}
